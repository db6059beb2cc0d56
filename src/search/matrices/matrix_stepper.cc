#include "search/matrices/matrix_stepper.h"

#include <fmt/core.h>
#include <malloc.h>

#include <algorithm>
#include <bit>
#include <functional>
#include <optional>
#include <utility>

#include "base/errors.h"
#include "search/matrices/matrix_kernel.h"
#include "search/matrices/record_hasher.h"
#include "search/runs/record_run.h"

namespace neroli {

namespace {

// Grouping more successors by matrix gives fewer records, and runs that fewer tasks read.
constexpr std::size_t kMaxSuccessorBytes = 1 << 20;
// The visit of another band with this many successors would evict them from the cache.
constexpr std::size_t kLargeBandSuccessorBytes = 192 << 10;
constexpr std::array kMatrixInputRoles{kOlderRole, kCandidateRole, kPreviousRole};

class MatrixStepper final : public DepthStepper {
 public:
  MatrixStepper(const MatrixPlan& plan, TableCache& cache, const PositionSpace& space,
                const MemoryAccountant& accountant, std::size_t scratch_byte_limit)
      : plan_(plan),
        cache_(cache),
        space_(space),
        accountant_(accountant),
        excess_memory_(accountant.charge_bytes(0)),
        scratch_byte_limit_(scratch_byte_limit),
        builder_(plan, cache.get_pool(),
                 std::max(accountant.get_capacity_bytes() + scratch_byte_limit, kMinBuilderBytes),
                 [this](std::size_t byte_count) {
                   // No matrix is visited during a build, so the kernel's memory is unused.
                   if (byte_count > scratch_byte_limit_) scratch_ = {};
                   charge_excess_memory(byte_count);
                 }) {}

  StepOutput run_step(const StepInput& input) override {
    const bool shrinks_records =
        input.shrinks_sent_records && input.partition_map->owners.size() > 1;
    // An inner move displaces a sole empty cell, so a parent never has the same crossing.
    builder_.set_pruning(shrinks_records && plan_.board.get_empty_count() > 1);
    if (input.prepares_tables) prepare_tables(input);
    Task task(input);
    pass_on_older_depth(task);
    successors_.set_overflow_handler(scratch_byte_limit_ / 4, [this, &task] {
      // The scratch memory holds the visited matrix.
      sample_successors(task);
      write_successors(task, nullptr);
      drain_excess_output(task);
    });
    const SuccessorBuffer::BatchMerger merger =
        std::bind_front(&MatrixStepper::merge_batches, this);
    if (shrinks_records && !input.intervals.empty()) {
      const PartitionMap& map = *input.partition_map;
      task.is_sent = [&map, owner = map.find_owner(input.intervals.front().first)](BandIndex band) {
        return map.find_owner(band) != owner;
      };
    }
    RoleArray<std::span<const RecordView>> unread_records;
    for (const RunRole role : kMatrixInputRoles) {
      list_record_views(input.slices[role], input.intervals, records_[role]);
      unread_records[role] = records_[role];
    }
    cache_.prefetch_tables(records_[kPreviousRole]);
    for (Band band = take_band(unread_records, task); band.index != kMaxPrefix;) {
      if (!band.tables) band.tables = cache_.get_tables(band.index, input.depth, builder_);
      Band next_band = take_band(unread_records, task);
      plan_prefetches(next_band);
      const std::uint64_t earlier_count = task.output.position_counts[0];
      const std::size_t earlier_bytes = successors_.get_byte_count();
      task.output.prefix_work.push_back(
          {.prefix = band.index,
           .nanoseconds = estimate_nanoseconds(band),
           .record_bytes = count_bytes(band, kOlderRole) + count_bytes(band, kPreviousRole)});
      visit_band(band, task);
      sample_successors(task);
      input.report_progress(task.output.position_counts[0] - earlier_count, {});
      band = std::move(next_band);
      if (successors_.get_byte_count() >=
          std::min({kMaxSuccessorBytes, earlier_bytes + kLargeBandSuccessorBytes,
                    scratch_byte_limit_ / 10}))
        write_successors(task, merger);
      drain_excess_output(task);
    }
    write_successors(task, merger);
    for (RecordWriter* writer : {&task.row_writer, &task.goal_writer}) writer->finish_runs();
    if (task.smallest_goal) task.output.smallest_goal = space_.encode_position(*task.smallest_goal);
    task.output.table_nanoseconds = builder_.take_work_nanoseconds();
    return std::move(task.output);
  }

  [[nodiscard]] std::uint64_t get_excess_bytes() const override {
    return excess_memory_.get_byte_count();
  }

 private:
  // The overhead of a thread and its scratch memory cover about this much.
  static constexpr std::uint64_t kMinBuilderBytes = 16 << 20;

  // The state of one run_step call.
  struct Task {
    explicit Task(const StepInput& step_input) : input(step_input) {
      output.first_counted_depth = input.depth;
      output.position_counts = {0};
    }
    RecordWriter create_writer(RunRole role) {
      return {*input.partition_map, output.runs[role], input.payload_pool};
    }

    const StepInput& input;
    StepOutput output;
    RecordWriter row_writer = create_writer(kPreviousRole);
    RecordWriter goal_writer = create_writer(kGoalRole);
    RecordWriter candidate_writer = create_writer(kCandidateRole);
    SuccessorBuffer::BandPredicate is_sent;  // Empty unless sent records are to be shrunk.
    CandidateSampler sampler{input.depth};
    std::uint64_t undrained_bytes = 0;
    std::optional<Position> smallest_goal;
  };

  struct Band {
    KeyWord index = kMaxPrefix;
    std::shared_ptr<const BandTables> tables;
    RoleArray<std::span<const RecordView>> records;
  };

  static std::uint64_t count_bytes(const Band& band, RunRole role) {
    std::uint64_t byte_count = 0;
    for (const RecordView& record : band.records[role]) byte_count += record.payload.size();
    return byte_count;
  }

  // The coefficients are fitted to the visits of five trays. A band receives about as many
  // candidates as it sends.
  static std::uint64_t estimate_nanoseconds(const Band& band) {
    constexpr std::uint64_t kVisitNanoseconds = 10'000;
    std::uint64_t size = 0;
    for (const auto [even_count, odd_count] : band.tables->line_counts)
      size += even_count + odd_count;
    for (const RunRole role : kMatrixInputRoles) size += count_bytes(band, role);
    return kVisitNanoseconds + (size * 5 / 4);
  }

  // Pruning takes two transpositions, which only the bytes of many sent products repay.
  static bool should_prune(const BandTables& tables, const Task& task) {
    constexpr std::size_t kMaxTargetsPerSentTarget = 4;
    if (!task.is_sent || tables.commuting_moves == std::array<ByParity, 2>{}) return false;
    const std::size_t sent_count =
        std::ranges::count_if(tables.target_bands, std::cref(task.is_sent));
    return kMaxTargetsPerSentTarget * sent_count >= tables.target_bands.size();
  }

  void prepare_tables(const StepInput& input) {
    for (const auto& [first, last] : input.intervals) {
      for (KeyWord band = first; band <= last && band < plan_.band_count; ++band) {
        input.throw_if_stopped();
        cache_.prepare_tables(band, builder_);
      }
    }
  }

  static void add_read_digests(RunRole role, std::span<const RecordView> records, Task& task) {
    for (const RecordView& record : records)
      task.output.read_digests[role] += compute_record_digest(record);
  }

  // The private records are the previous depth of bands whose candidates are already the complete
  // depth. As parents, they would lead back to the older depth, which such a band lacks.
  void pass_on_older_depth(Task& task) {
    std::vector<RecordView>& records = records_[kPrivateRole];
    task.output.read_digests[kPrivateRole] =
        list_records(task.input.slices[kPrivateRole], task.input.intervals, records);
    RecordWriter writer = task.create_writer(kOlderRole);
    for (const auto& [prefix, payload] : records) writer.append_record(prefix, payload);
    writer.finish_runs();
  }

  // Returns the next band that has any work, with its tables if they are cached.
  Band take_band(RoleArray<std::span<const RecordView>>& unread_records, Task& task) {
    Band band;
    for (const RunRole role : {kPreviousRole, kCandidateRole}) {
      if (!unread_records[role].empty())
        band.index = std::min(band.index, unread_records[role][0].prefix);
    }
    for (const RunRole role : kMatrixInputRoles) {
      std::span<const RecordView>& records = unread_records[role];
      const auto first = std::ranges::find_if(
          records, [&](const RecordView& record) { return record.prefix >= band.index; });
      const auto end = std::find_if(first, records.end(), [&](const RecordView& record) {
        return record.prefix > band.index;
      });
      band.records[role] = {first, end};
      add_read_digests(role, {records.begin(), first}, task);
      records = {end, records.end()};
    }
    if (band.index == kMaxPrefix) return band;
    band.tables = cache_.find_tables(band.index, task.input.depth);
    return band;
  }

  void plan_prefetches(const Band& band) {
    // A thin depth reads little of the tables.
    constexpr std::size_t kMaxTableBytesPerRecordByte = 32;
    // A larger record would leave the cache before its visit, and the processor prefetches it.
    constexpr std::size_t kMaxRecordBytes = 16 << 10;
    scratch_.prefetches.clear();
    const std::size_t parent_bytes = count_bytes(band, kPreviousRole);
    for (const RunRole role : kMatrixInputRoles) {
      for (const RecordView& record : band.records[role]) {
        __builtin_prefetch(record.payload.data());
        __builtin_prefetch(record.payload.data() + record.payload.size() - 1);
        if (record.payload.size() > 128 && record.payload.size() < kMaxRecordBytes)
          scratch_.prefetches.add_range(std::as_bytes(std::span(record.payload)));
      }
    }
    if (!band.tables) return;
    const auto prefetch_words = [&](std::span<const std::uint32_t> words) {
      if (!words.empty() && words.size_bytes() < kMaxTableBytesPerRecordByte * parent_bytes)
        scratch_.prefetches.add_range(std::as_bytes(words));
    };
    prefetch_words(std::span(band.tables->words).first(band.tables->shuffles));
    for (const auto& arrays : band.tables->neighbors) {
      for (const SharedWords& array : arrays) prefetch_words(array.get_words());
    }
  }

  // Throws CorruptDataError for a matrix without lines, which has no tables either.
  static MatrixIndex find_matrix(const Band& band, std::string_view payload) {
    const MatrixIndex index = read_index_in_band(payload);
    for (const Side side : kSides) {
      if (band.tables->line_counts[side][get_side_parity(index, side)] == 0)
        throw CorruptDataError(fmt::format("band={} has no matrix={}", band.index, index));
    }
    return index;
  }

  void distribute_records(const Band& band, Task& task) {
    for (MatrixVisit& visit : visits_) {
      for (auto* records :
           {&visit.parents[kPrefixSide], &visit.parents[kSuffixSide], &visit.previous})
        records->clear();
      for (auto* records : {&visit.older, &visit.candidates, &visit.arrivals}) records->clear();
    }
    for (const RecordView& record : band.records[kOlderRole])
      visits_[find_matrix(band, record.payload)].older.push_back(record);
    for (const RecordView& record : band.records[kCandidateRole]) {
      MatrixVisit& visit = visits_[find_matrix(band, record.payload)];
      (has_arrival_flag(record.payload) ? visit.arrivals : visit.candidates).push_back(record);
    }
    // A conversion can leave more records than a band has matrices.
    previous_buffers_.resize(
        std::max<std::size_t>(band.records[kPreviousRole].size(), kMatricesPerBand));
    auto buffer = previous_buffers_.begin();
    const PanelRange range = band.tables->layout.get_range(band.tables->layout.stored_side);
    for (const auto& [prefix, payload] : band.records[kPreviousRole]) {
      task.output.read_digests[kPreviousRole] += compute_record_digest({prefix, payload});
      const MatrixIndex index = find_matrix(band, payload);
      const PanelRecord record = unpack_record(payload, *buffer++, range);
      visits_[index].previous.push_back(record);
      for (const Side side : kSides)
        visits_[index ^ (plan_.move_parity * get_parity_bit(side))].parents[side].push_back(record);
    }
  }

  // send_crossings reads all windows, however thin the depth is, and prefetches those after these.
  static void prefetch_windows(const MatrixVisit& visit) {
    for (const Side side : kSides) {
      const ProductSet& set = get_product_set(visit, side);
      const std::uint32_t parity = get_side_parity(visit.matrix, side);
      const auto* const windows = visit.tables->get_array<LineWindow>(set.windows[parity]);
      for (std::size_t index = 0;
           index < std::min(set.window_counts[parity], kPrefetchedWindowCount); index += 8)
        __builtin_prefetch(windows + index, 0, 2);
    }
  }

  void visit_band(const Band& band, Task& task) {
    distribute_records(band, task);
    const bool is_pruned = should_prune(*band.tables, task);
    MatrixIndex matrix = band.index * kMatricesPerBand;
    for (MatrixVisit& visit : visits_) {
      visit.matrix = matrix++;
      if (visit.parents[kPrefixSide].empty() && visit.parents[kSuffixSide].empty() &&
          visit.candidates.empty() && visit.arrivals.empty()) {
        add_read_digests(kOlderRole, visit.older, task);
        continue;
      }
      visit.read_digests = &task.output.read_digests;
      visit.tables = band.tables.get();
      visit.layout = band.tables->layout;
      visit.move_parity = plan_.move_parity;
      visit.has_exclusive_moves = !plan_.exclusive_moves.empty();
      visit.is_pruned = is_pruned;
      prefetch_windows(visit);
      const CompletedMatrix completed = complete_matrix(visit, scratch_);
      if (completed.position_count == 0) continue;
      record_positions(visit, completed, task);
      send_crossings(visit, completed, scratch_, successors_);
      clear_matrix(visit, scratch_);
    }
  }

  void write_record(RecordWriter& writer, MatrixIndex matrix, const PanelRecord& record,
                    Task& task) {
    const std::string_view payload = pack_record(matrix, record, scratch_.lists[2]);
    writer.append_record(matrix / kMatricesPerBand, payload);
    task.undrained_bytes += payload.size();
  }

  void record_positions(const MatrixVisit& visit, const CompletedMatrix& completed, Task& task) {
    const PanelRecord& record = completed.rows;
    write_record(task.row_writer, visit.matrix, record, task);
    task.output.position_counts[0] += completed.position_count;
    if (++task.output.expanded_record_count <= kMaxSampleKeyCount && task.input.collect_sample) {
      const std::uint32_t header = record.headers[0];
      const std::uint32_t address = (header / kHeaderUnit * kPanelBitCount) +
                                    (32 * std::countr_zero(header)) +
                                    std::countr_zero(record.words[0]);
      std::ranges::copy(space_.encode_position(plan_.decode_position({visit.matrix, address})),
                        std::back_inserter(task.output.sample_keys));
    }
    task.output.goal_count += completed.goal_count;
    ComponentHasher* const hasher = task.input.hasher;
    if (task.input.hashes_all_positions) record_hasher_.hash_record(visit.matrix, record, *hasher);
    const bool hashes_goals = hasher != nullptr && !task.input.hashes_all_positions;
    if (completed.goal_count == 0 ||
        !(task.input.collect_goals || task.input.find_smallest_goal || hashes_goals))
      return;
    const PanelRecord goals = select_goals(visit, record, scratch_);
    if (hashes_goals) record_hasher_.hash_record(visit.matrix, goals, *hasher);
    if (task.input.collect_goals) write_record(task.goal_writer, visit.matrix, goals, task);
    if (task.input.find_smallest_goal)
      keep_smallest_position(plan_, visit.matrix, goals, task.smallest_goal);
  }

  // Merging saves a fifth of the bytes. That repays a pass over the matrix only if they are sent.
  std::optional<PanelRecord> merge_batches(MatrixIndex matrix, std::span<const PanelRecord> batches,
                                           std::size_t panel_count) {
    constexpr std::size_t kMinPanelCount = 64;
    constexpr std::size_t kMaxAreaPerPanel = 64;
    if (panel_count < kMinPanelCount) return std::nullopt;
    const MatrixLayout layout = plan_.find_band(matrix / kMatricesPerBand).get_layout();
    if (layout.get_end_index(kSuffixSide) > kMaxAreaPerPanel * panel_count) return std::nullopt;
    return merge_records(layout, batches, scratch_);
  }

  // Adds the latest successors to the work of the visited band.
  void sample_successors(Task& task) {
    if (!task.input.samples_candidates) return;
    PrefixWork& work = task.output.prefix_work.back();
    successors_.visit_new_batches([&](KeyWord band, std::uint64_t byte_count) {
      CandidateSample batch{byte_count};
      batch.target_prefixes.fill(band);
      task.sampler.merge_sample(work.candidates, batch);
    });
  }

  void write_successors(Task& task, const SuccessorBuffer::BatchMerger& merger) {
    task.output.successor_count += successors_.get_panel_count();
    task.undrained_bytes += successors_.write_records(task.candidate_writer, task.is_sent, merger);
    charge_excess_memory();
  }

  // The largest block so far decides the scratch memory.
  void charge_excess_memory(std::size_t builder_bytes = 0) {
    std::size_t byte_count = scratch_.get_byte_count() + successors_.get_capacity_bytes() +
                             std::max(builder_bytes, builder_.estimate_byte_count());
    for (const RecordBuffer& buffer : previous_buffers_) byte_count += buffer.get_byte_count();
    if (byte_count <= scratch_byte_limit_ + excess_memory_.get_byte_count()) return;
    excess_memory_.set_byte_count(byte_count - scratch_byte_limit_);
    const bool is_full = accountant_.get_available_bytes(MemoryClass::kEvictable) == 0;
    accountant_.restore_headroom();
    // Large arrays cannot reuse the pages of evicted tables, and grow before the node's next check.
    if (is_full && byte_count > trimmed_bytes_ + (trimmed_bytes_ / 8)) {
      trimmed_bytes_ = byte_count;
      malloc_trim(0);
    }
  }

  static void drain_excess_output(Task& task) {
    if (task.undrained_bytes <= task.input.output_byte_limit) return;
    for (const RunRole role : kStepOutputRoles) task.input.drain_runs(role, task.output.runs[role]);
    task.undrained_bytes = 0;
  }

  const MatrixPlan& plan_;
  TableCache& cache_;
  const PositionSpace& space_;
  MemoryAccountant accountant_;
  MemoryReservation excess_memory_;
  std::size_t scratch_byte_limit_;
  std::size_t trimmed_bytes_ = 0;  // The scratch memory at the last malloc_trim.
  BandBuilder builder_;
  MatrixScratch scratch_;
  RecordHasher record_hasher_{plan_};
  SuccessorBuffer successors_;
  RoleArray<std::vector<RecordView>> records_;
  std::vector<RecordBuffer> previous_buffers_;  // Of the current band.
  std::array<MatrixVisit, kMatricesPerBand> visits_;
};

}  // namespace

std::unique_ptr<DepthStepper> create_matrix_stepper(const MatrixPlan& plan, TableCache& cache,
                                                    const PositionSpace& space,
                                                    const MemoryAccountant& accountant,
                                                    std::size_t scratch_byte_limit) {
  return std::make_unique<MatrixStepper>(plan, cache, space, accountant, scratch_byte_limit);
}

}  // namespace neroli
