#include "search/labels/label_stepper.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <optional>
#include <utility>

#include "base/stop_scope.h"
#include "search/labels/candidate_writer.h"
#include "search/labels/label_expander.h"
#include "search/labels/record_retirer.h"

namespace neroli::labels {
namespace {

// Removes the records of `prefix` from the front of the ascending `records`.
std::span<const RecordView> take_bucket(std::span<const RecordView>& records, KeyWord prefix) {
  std::size_t count = 0;
  while (count < records.size() && records[count].prefix == prefix) ++count;
  return std::exchange(records, records.subspan(count)).first(count);
}

// The same, for a role in which a bucket has at most one record.
std::string_view take_only_payload(std::span<const RecordView>& records, KeyWord prefix) {
  const std::span<const RecordView> bucket = take_bucket(records, prefix);
  if (bucket.size() > 1) {
    throw CorruptDataError(
        fmt::format("prefix={:x} has {} records, expected 1", prefix, bucket.size()));
  }
  return bucket.empty() ? std::string_view() : bucket.front().payload;
}

// The state of one step that does not depend on an automaton.
struct LabelTask {
  explicit LabelTask(const StepInput& step_input)
      : input(step_input),
        label_writer(*input.partition_map, output.runs[kPreviousRole]),
        tombstone_writer(*input.partition_map, output.runs[kPrivateRole]) {}

  const StepInput& input;
  RoleArray<std::span<const RecordView>> records;  // Those that are not yet processed.
  StepOutput output;
  RecordWriter label_writer;
  RecordWriter tombstone_writer;
  std::optional<Position> smallest_goal;
  std::size_t unreported_label_count = 0;
  std::uint64_t min_uncounted_positions = 0;
  std::uint64_t reported_position_count = 0;
  std::size_t undrained_bytes = 0;
};

// Processes buckets with one automaton.
template <typename Label>
class BucketProcessor {
 public:
  BucketProcessor(const LabelContext& context, ColumnAutomaton& automaton,
                  std::size_t scratch_byte_limit)
      : space_(context.space),
        automaton_(automaton),
        max_freed_diameter_(context.row_moves.max_freed_diameter),
        scratch_byte_limit_(scratch_byte_limit),
        accountant_(context.accountant),
        excess_memory_(context.accountant.charge_bytes(0)),
        decoder_(automaton_),
        encoder_(automaton_),
        joiner_(automaton_),
        retirer_(automaton_, table_, tombstones_),
        expander_(create_label_expander<Label>(context.row_moves, automaton_)),
        candidate_writer_(automaton_) {}

  // Returns false if buckets remain, because the automaton is nearly full.
  bool process_buckets(LabelTask& task) {
    retirer_.begin_step(task.input, task.output, [this, &task] { flush_large_output(task); });
    remote_candidates_.clear();
    while (const std::optional<KeyWord> prefix = find_first_prefix(task.records)) {
      load_bucket(task, *prefix, task.records);
      finish_bucket(task, *prefix);
      if (automaton_.is_nearly_full()) break;
    }
    flush_output(task, 0);
    report_progress(task);
    task.output.position_counts = retirer_.get_histogram();
    task.output.first_counted_depth = retirer_.get_first_counted_depth();
    task.output.goal_count = retirer_.get_goal_count();
    return !find_first_prefix(task.records);
  }

  [[nodiscard]] std::uint64_t get_excess_bytes() const { return excess_memory_.get_byte_count(); }

 private:
  static constexpr std::size_t kMaxUnsentBytes = std::size_t{1} << 20;
  static constexpr std::size_t kLabelsPerReport = 32768;
  // Beside a label, its candidate and its copy in a payload: the table, the filter and the views.
  static constexpr std::size_t kScratchBytesPerLabel = (3 * sizeof(Label)) + 200;

  using Task = LabelTask;

  static std::optional<KeyWord> find_first_prefix(
      const RoleArray<std::span<const RecordView>>& records) {
    std::optional<KeyWord> prefix;
    for (const RunRole role : {kPreviousRole, kCandidateRole, kPrivateRole}) {
      if (!records[role].empty()) update_minimum(prefix, records[role].front().prefix);
    }
    return prefix;
  }

  void load_bucket(Task& task, KeyWord prefix, RoleArray<std::span<const RecordView>>& records) {
    table_.labels.clear();
    table_.candidates.clear();
    const std::string_view labels = take_only_payload(records[kPreviousRole], prefix);
    reserve_bucket_memory(labels.size() / sizeof(Label));
    if (!labels.empty()) decoder_.decode_labels(labels, table_.labels);
    encoder_.reset_dictionary(labels.empty() ? StateDictionary() : decoder_.get_dictionary());
    loaded_label_count_ = table_.labels.size();
    bool is_indexed = false;
    const auto join_candidates = [&] {
      std::exchange(is_indexed, true) ? table_.link_labels() : table_.index_labels();
      joiner_.join_candidates(&table_);
    };
    // With their duplicates, the candidates can be many times as large as the bucket.
    for (const RecordView& record : take_bucket(records[kCandidateRole], prefix)) {
      if (table_.candidates.size() >
          std::max(table_.labels.size(), scratch_byte_limit_ / 2 / kScratchBytesPerLabel)) {
        join_candidates();
        reserve_bucket_memory(table_.labels.size());
      }
      decoder_.decode_labels(record.payload, table_.candidates);
    }
    const std::string_view tombstones = take_only_payload(records[kPrivateRole], prefix);
    tombstones_.load_keys(tombstones);
    task.undrained_bytes += tombstones.size();
    join_candidates();
    reserve_bucket_memory(table_.labels.size());
  }

  void finish_bucket(Task& task, KeyWord prefix) {
    // A query needs every record that has a position of the step's depth. Otherwise a record can
    // retire as soon as one label dominates all candidates of the next step.
    const int max_final_depth = task.input.is_depth_queried ? -1 : 1;
    table_.classify_labels(task.input.depth, max_final_depth);
    // Earlier steps have compared the other labels with the tombstones.
    tombstones_.remove_labels(table_, get_span(table_.unexpanded_indices));
    if (task.input.is_depth_queried) {
      retirer_.retire_final_records(max_final_depth);
      retirer_.retire_exhausted_bucket();
      if (task.input.find_smallest_goal) find_smallest_goal(task);
      expand_labels(task);
    } else {
      expand_labels(task);
      retirer_.retire_final_records(max_final_depth);
    }
    if (task.input.has_position_limit && task.input.ends_at_goal) {
      task.min_uncounted_positions =
          add_counts(task.min_uncounted_positions, retirer_.count_reached_positions());
      task.output.uncounted_position_count = task.min_uncounted_positions;
    } else if (task.input.has_position_limit) {
      bound_uncounted_positions(task);
    }
    reserve_bucket_memory(table_.labels.size());
    task.unreported_label_count += table_.labels.size();
    write_bucket(task, prefix);
    flush_output(task, std::min(kMaxUnsentBytes, scratch_byte_limit_ / 8) / sizeof(Label));
    if (task.unreported_label_count > kLabelsPerReport) report_progress(task);
  }

  void reserve_bucket_memory(std::size_t label_count) {
    const std::size_t scratch_bytes = label_count * kScratchBytesPerLabel;
    if (scratch_bytes <= scratch_byte_limit_ / 2) return;
    enforce_limit("bytes of one bucket at this --memory", scratch_bytes,
                  accountant_.get_capacity_bytes() + scratch_byte_limit_,
                  RepresentationLimit::kMemory);
    if (scratch_bytes <= (scratch_byte_limit_ / 2) + excess_memory_.get_byte_count()) return;
    excess_memory_.set_byte_count(scratch_bytes);
    accountant_.restore_headroom();
  }

  // The last labels of different chains belong to different records.
  void bound_uncounted_positions(Task& task) const {
    for (std::size_t index = 0; index < table_.labels.size(); ++index) {
      if (table_.is_removed[index] || table_.next_indices[index] != kNoLabel) continue;
      // A new label can belong to a counted record: only the next step checks the tombstones.
      if (table_.labels[index].get_relative_depth(task.input.depth) > 0) continue;
      task.min_uncounted_positions = add_counts(
          task.min_uncounted_positions, count_positions(automaton_, table_.labels[index].states));
    }
  }

  // No goal position has a smaller depth than the step's, so one label proves a goal's depth.
  void find_smallest_goal(Task& task) const {
    for (std::size_t index = 0; index < table_.labels.size(); ++index) {
      const Label& label = table_.labels[index];
      for (GoalMask goals = match_goals(automaton_, label); goals != 0; goals &= goals - 1) {
        StopScope::check_stop();
        const GoalMask term = goals & -goals;
        if (!table_.is_removed[index] &&
            compute_goal_depth(automaton_, label.get_view(task.input.depth), term) == 0) {
          update_minimum(task.smallest_goal,
                         find_nearest_position(automaton_, label.key, label.states.data(), term));
        }
      }
    }
  }

  void expand_labels(Task& task) {
    std::array<Label, kExpansionGroupSize> group;
    std::size_t group_size = 0;
    for (const LabelIndex index : get_span(table_.unexpanded_indices)) {
      const Label& label = table_.labels[index];
      group[group_size] = label;
      const bool is_removed = table_.is_removed[index];
      group_size += (label.get_relative_depth(task.input.depth) == 0) & !is_removed;
      if (group_size == group.size())
        expand_group(task, {group.data(), std::exchange(group_size, 0)});
    }
    if (group_size > 0) expand_group(task, {group.data(), group_size});
    joiner_.join_candidates(&table_);
  }

  void expand_group(Task& task, std::span<const Label> group) {
    constexpr std::size_t kMinJoinedCount = 64;
    StepOutput& output = task.output;
    const auto count_candidates = [&] {
      return table_.candidates.size() + remote_candidates_.size();
    };
    const std::size_t earlier_count = count_candidates();
    expander_->expand_labels(group, table_.candidates, remote_candidates_);
    output.expanded_record_count += group.size();
    output.successor_count += count_candidates() - earlier_count;
    if (table_.candidates.size() >= kMinJoinedCount) joiner_.join_candidates(&table_);
    task.input.throw_if_stopped();
    reserve_bucket_memory(table_.labels.size());
    flush_large_output(task);
    if (task.input.collect_sample && output.sample_keys.empty()) {
      output.sample_keys = space_.encode_position(
          find_nearest_position(automaton_, group[0].key, group[0].states.data(), 0));
    }
  }

  void write_bucket(Task& task, KeyWord prefix) {
    tombstones_.write_keys(prefix, task.input.depth, max_freed_diameter_, task.tombstone_writer);
    for (std::size_t index = loaded_label_count_; index < table_.labels.size(); ++index) {
      if (!table_.is_removed[index]) encoder_.add_states(table_.labels[index].states);
    }
    const std::span<const Label> labels = compact_labels(task);
    if (!labels.empty()) encoder_.write_labels(prefix, labels, task.label_writer);
    task.undrained_bytes += labels.size_bytes();
  }

  // Returns the labels that are not removed, and invalidates the table.
  std::span<const Label> compact_labels(Task& task) {
    const std::span<Label> labels(table_.labels.data(), table_.labels.size());
    const bool* const is_removed = table_.is_removed.data();
    const std::uint64_t depth = task.input.depth;
    std::size_t count = 0;
    int min_depth = 1;
    for (std::size_t index = 0; index < labels.size(); ++index) {
      min_depth = std::min(min_depth, labels[index].get_relative_depth(depth));
      labels[count] = labels[index];
      count += !is_removed[index];
    }
    StepOutput& output = task.output;
    output.pending_record_count += count;
    if (count > 0) {
      output.unfinished_depth_count =
          std::max<std::uint64_t>(output.unfinished_depth_count, 1 - min_depth);
    }
    return labels.first(count);
  }

  void flush_output(Task& task, std::size_t max_unsent_count) {
    const auto flush_labels = [&](Buffer<Label>& labels, RunRole role) {
      if (labels.size() <= max_unsent_count) return;
      task.undrained_bytes += labels.size() * sizeof(Label);
      candidate_writer_.write_labels(labels, *task.input.partition_map, task.output.runs[role]);
    };
    flush_labels(remote_candidates_, kCandidateRole);
    flush_labels(retirer_.get_goal_labels(), kGoalRole);
    if (task.undrained_bytes <= task.input.output_byte_limit) return;
    for (const RunRole role : kStepOutputRoles) task.input.drain_runs(role, task.output.runs[role]);
    task.undrained_bytes = 0;
  }

  // One label can have thousands of candidates and 64 goal labels, so a bucket can fill the
  // buffers.
  void flush_large_output(Task& task) {
    const std::size_t max_count = scratch_byte_limit_ / 4 / sizeof(Label);
    if (std::max(remote_candidates_.size(), retirer_.get_goal_labels().size()) > max_count)
      flush_output(task, max_count);
  }

  void report_progress(Task& task) const {
    const std::vector<std::uint64_t>& histogram = retirer_.get_histogram();
    const std::uint64_t count = std::accumulate(histogram.begin(), histogram.end(),
                                                task.min_uncounted_positions, add_counts);
    task.unreported_label_count = 0;
    task.input.report_progress(count - std::exchange(task.reported_position_count, count), {});
  }

  const PositionSpace& space_;
  ColumnAutomaton& automaton_;
  int max_freed_diameter_;
  std::size_t scratch_byte_limit_;
  MemoryAccountant accountant_;
  MemoryReservation excess_memory_;
  LabelDecoder decoder_;
  LabelEncoder encoder_;
  LabelTable<Label> table_;
  std::size_t loaded_label_count_ = 0;  // The encoder already has the states of these labels.
  LabelJoiner joiner_;
  TombstoneList<Label> tombstones_;
  RecordRetirer<Label> retirer_;
  std::unique_ptr<LabelExpander<Label>> expander_;
  Buffer<Label> remote_candidates_;
  CandidateWriter<Label> candidate_writer_;
};

template <typename Label>
class LabelStepper final : public DepthStepper {
 public:
  LabelStepper(const LabelContext& context, std::size_t scratch_byte_limit)
      : context_(context), scratch_byte_limit_(scratch_byte_limit) {}

  StepOutput run_step(const StepInput& input) override {
    const StopScope stop_scope(input.stop_token);
    LabelTask task(input);
    for (const RunRole role : kStepInputRoles) {
      task.output.read_digests[role] =
          list_records(input.slices[role], input.intervals, input_records_[role]);
      task.records[role] = input_records_[role];
    }
    while (!process_buckets(task)) {
    }
    task.label_writer.finish_runs();
    task.tombstone_writer.finish_runs();
    if (task.smallest_goal)
      task.output.smallest_goal = context_.space.encode_position(*task.smallest_goal);
    return std::move(task.output);
  }

  [[nodiscard]] std::uint64_t get_excess_bytes() const override {
    return processor_ ? processor_->get_excess_bytes() : 0;
  }

 private:
  bool process_buckets(LabelTask& task) {
    const std::shared_ptr<ColumnAutomaton> automaton = context_.automata.get_automaton();
    if (automaton != automaton_.lock()) {
      processor_.emplace(context_, *automaton, scratch_byte_limit_);
      automaton_ = automaton;
    }
    return processor_->process_buckets(task);
  }

  LabelContext context_;
  std::size_t scratch_byte_limit_;
  RoleArray<std::vector<RecordView>> input_records_;
  std::weak_ptr<ColumnAutomaton> automaton_;  // Of processor_. An idle stepper does not retain it.
  std::optional<BucketProcessor<Label>> processor_;
};

}  // namespace

template <typename Label>
std::unique_ptr<DepthStepper> create_label_stepper(const LabelContext& context,
                                                   std::size_t scratch_byte_limit) {
  return std::make_unique<LabelStepper<Label>>(context, scratch_byte_limit);
}

template std::unique_ptr<DepthStepper> create_label_stepper<NarrowLabel>(const LabelContext&,
                                                                         std::size_t);
template std::unique_ptr<DepthStepper> create_label_stepper<MediumLabel>(const LabelContext&,
                                                                         std::size_t);
template std::unique_ptr<DepthStepper> create_label_stepper<WideLabel>(const LabelContext&,
                                                                       std::size_t);

}  // namespace neroli::labels
