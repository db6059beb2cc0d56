#include "search/matrices/matrix_stepper.h"
#include <algorithm>
#include <bit>
#include <optional>
#include <utility>
#include "search/matrices/candidate_sorter.h"
#include "search/matrices/matrix_kernel.h"
#include "search/runs/record_run.h"

namespace neroli {

namespace {

// Successors per sort. The sort stays in the second-level cache.
constexpr std::size_t kMaxSortedSuccessorCount = 48 << 10;
constexpr std::array kMatrixInputRoles{kOlderRole, kPreviousRole, kCandidateRole};

class MatrixStepper final : public DepthStepper {
 public:
  MatrixStepper(const MatrixPlan& plan, TableCache& cache, const PositionSpace& space,
                std::size_t /*scratch_byte_limit*/)
      : plan_(plan),
        cache_(cache),
        space_(space),
        builder_(plan),
        sorter_(plan.blocks_by_band.size() * kMatricesPerBand) {}

  StepOutput run_step(const StepInput& input) override {
    Task task(input);
    RoleArray<std::span<const RecordView>> unread_records;
    for (const RunRole role : kMatrixInputRoles) {
      task.output.read_digests[role] =
          list_records(input.slices[role], input.intervals, records_[role]);
      unread_records[role] = records_[role];
    }
    while (!input.stop_token.stop_requested() && take_band(unread_records)) {
      visit_band(task);
      if (successors_.size >= kMaxSortedSuccessorCount) write_successors(task);
      if (task.undrained_bytes > input.output_byte_limit) drain_output(task);
    }
    write_successors(task);
    for (RecordWriter* writer : {&task.depth_writer, &task.goal_writer}) writer->finish_runs();
    for (RecordWriter& writer : task.column_writers) writer.finish_runs();
    if (task.smallest_goal) task.output.smallest_goal = space_.encode_position(*task.smallest_goal);
    return std::move(task.output);
  }

 private:
  // The state of one run_step call.
  struct Task {
    explicit Task(const StepInput& step_input) : input(step_input) {
      output.first_counted_depth = input.depth;
      output.position_counts = {0};
    }
    RecordWriter create_writer(RunRole role) { return {*input.partition_map, output.runs[role]}; }

    const StepInput& input;
    StepOutput output;
    RecordWriter depth_writer = create_writer(kPreviousRole);
    RecordWriter goal_writer = create_writer(kGoalRole);
    RecordWriter sorted_writer = create_writer(kCandidateRole);
    // By the parity of the columns, because only the targets of one parity ascend.
    std::array<RecordWriter, 2> column_writers{create_writer(kCandidateRole),
                                               create_writer(kCandidateRole)};
    std::uint64_t undrained_bytes = 0;
    std::optional<Position> smallest_goal;
    std::uint32_t block_index = 0;
    std::shared_ptr<const BlockTables> tables;  // Of that block.
  };

  // Moves the records of the next band that has any work to band_records_, if there is one.
  bool take_band(RoleArray<std::span<const RecordView>>& unread_records) {
    KeyWord prefix = kMaxPrefix;
    for (const RunRole role : {kPreviousRole, kCandidateRole}) {
      if (!unread_records[role].empty()) prefix = std::min(prefix, unread_records[role][0].prefix);
    }
    if (prefix == kMaxPrefix) return false;
    block_index_ = plan_.find_block(prefix);
    first_matrix_ = prefix - (prefix % kMatricesPerBand);
    for (const RunRole role : kMatrixInputRoles) {
      std::span<const RecordView>& records = unread_records[role];
      const auto take_records_below = [&](KeyWord end_prefix) {
        const auto end = std::ranges::find_if(
            records, [&](const RecordView& record) { return record.prefix >= end_prefix; });
        return std::span(std::exchange(records, {end, records.end()}).begin(), end);
      };
      take_records_below(first_matrix_);
      for (MatrixIndex index = 0; index < kMatricesPerBand; ++index)
        band_records_[role][index] = take_records_below(first_matrix_ + index + 1);
    }
    return true;
  }

  void visit_band(Task& task) {
    if (!task.tables || task.block_index != block_index_) {
      task.block_index = block_index_;
      task.tables = cache_.get_tables(block_index_, task.input.depth, builder_);
    }
    for (MatrixIndex index = 0; index < kMatricesPerBand; ++index) {
      const MatrixIndex parent_index = index ^ (plan_.move_parity * kOddRowsBit);
      if (band_records_[kPreviousRole][parent_index].empty() &&
          band_records_[kCandidateRole][index].empty())
        continue;
      describe_visit(*task.tables, index, parent_index);
      const CompletedMatrix matrix = complete_matrix(visit_, scratch_);
      if (matrix.position_count == 0) continue;
      record_positions(matrix, task);
      expand_matrix(task);
    }
  }

  void describe_visit(const BlockTables& tables, MatrixIndex index, MatrixIndex parent_index) {
    const MatrixBlock& block = plan_.blocks[block_index_];
    const ByParity& row_counts = tables.row_counts;
    visit_.tables = &tables;
    visit_.layout = block.layout;
    visit_.matrix = first_matrix_ + index;
    visit_.row_count = row_counts[index / kOddRowsBit];
    visit_.first_column = (first_matrix_ - block.first_matrix) / kMatricesPerBand
                          << block.layout.band_shift;
    visit_.move_parity = plan_.move_parity;
    const auto add_records = [&](RunRole role, MatrixIndex source,
                                 std::vector<PanelRecord>& records) {
      for (const RecordView& record : band_records_[role][source]) {
        records.emplace_back(record.payload,
                             row_counts[source / kOddRowsBit] * block.layout.panel_count);
      }
    };
    visit_.parents.clear();
    add_records(kPreviousRole, parent_index, visit_.parents);
    visit_.known.clear();
    add_records(kOlderRole, index, visit_.known);
    if (index != parent_index) add_records(kPreviousRole, index, visit_.known);
    visit_.candidates.clear();
    for (const RecordView& record : band_records_[kCandidateRole][index])
      visit_.candidates.push_back(get_record_words(record.payload));
  }

  void record_positions(const CompletedMatrix& matrix, Task& task) {
    task.depth_writer.append_record(visit_.matrix, matrix.record);
    task.undrained_bytes += matrix.record.size();
    task.output.position_counts[0] += matrix.position_count;
    ++task.output.expanded_record_count;
    const bool takes_sample =
        task.input.collect_sample && task.output.expanded_record_count <= kMaxSampleKeyCount;
    if (!takes_sample && visit_.tables->goals.empty()) return;
    const PanelRecord record(matrix.record, kMaxLineCount);
    if (takes_sample) {
      const std::uint32_t header = record.headers[0];
      const std::uint32_t address = (header & -kPanelBitCount) + (32 * std::countr_zero(header)) +
                                    std::countr_zero(record.words[0]);
      std::ranges::copy(space_.encode_position(plan_.decode_position({visit_.matrix, address})),
                        std::back_inserter(task.output.sample_keys));
    }
    if (!visit_.tables->goals.empty()) record_goals(record, task);
  }

  void record_goals(const PanelRecord& record, Task& task) {
    const bool lists_goals = task.input.collect_goals || task.input.find_smallest_goal;
    goal_addresses_.clear();
    task.output.goal_count += count_goals(visit_, record, lists_goals ? &goal_addresses_ : nullptr);
    if (goal_addresses_.empty()) return;
    if (task.input.collect_goals) {
      task.goal_writer.append_record(visit_.matrix, get_record_payload(goal_addresses_));
      task.undrained_bytes += std::span(goal_addresses_).size_bytes();
    }
    if (!task.input.find_smallest_goal) return;
    for (const std::uint32_t address : goal_addresses_) {
      Position position = plan_.decode_position({visit_.matrix, address});
      if (!task.smallest_goal || position < *task.smallest_goal)
        task.smallest_goal = std::move(position);
    }
  }

  void expand_matrix(Task& task) {
    append_crossing_successors(visit_, scratch_, successors_);
    if (visit_.layout.band_shift < kLineBitCount) {
      append_column_successors(visit_, scratch_, successors_);
    } else if (const RecordWords addresses = list_column_successors(visit_, scratch_);
               !addresses.empty()) {
      task.column_writers[visit_.matrix % 2].append_record(visit_.matrix ^ plan_.move_parity,
                                                           get_record_payload(addresses));
      count_successors(addresses.size(), task);
    }
  }

  static void count_successors(std::size_t count, Task& task) {
    task.output.successor_count += count;
    task.undrained_bytes += count * sizeof(std::uint32_t);
  }

  void write_successors(Task& task) {
    count_successors(successors_.size, task);
    sorter_.write_records(successors_, task.sorted_writer);
  }

  static void drain_output(Task& task) {
    for (const RunRole role : {kPreviousRole, kCandidateRole, kGoalRole})
      task.input.drain_runs(role, task.output.runs[role]);
    task.undrained_bytes = 0;
  }

  const MatrixPlan& plan_;
  TableCache& cache_;
  const PositionSpace& space_;
  BlockBuilder builder_;
  CandidateSorter sorter_;
  MatrixScratch scratch_;
  MatrixBitList successors_;
  RoleArray<std::vector<RecordView>> records_;
  std::vector<std::uint32_t> goal_addresses_;

  // The rest describes the current band.
  std::uint32_t block_index_ = 0;
  MatrixIndex first_matrix_ = 0;
  RoleArray<std::array<std::span<const RecordView>, kMatricesPerBand>> band_records_;
  MatrixVisit visit_;
};

}  // namespace

std::unique_ptr<DepthStepper> create_matrix_stepper(const MatrixPlan& plan, TableCache& cache,
                                                    const PositionSpace& space,
                                                    std::size_t scratch_byte_limit) {
  return std::make_unique<MatrixStepper>(plan, cache, space, scratch_byte_limit);
}

}  // namespace neroli
