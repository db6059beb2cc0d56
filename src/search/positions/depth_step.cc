#include "search/positions/depth_step.h"

#include <algorithm>
#include <bit>
#include <functional>
#include <iterator>
#include <numeric>
#include <utility>

#include <fmt/core.h>

#include "base/errors.h"
#include "search/keys/duplicate_filter.h"
#include "search/keys/key_array.h"
#include "search/keys/key_buffer.h"
#include "search/keys/key_difference.h"
#include "search/keys/key_segments.h"
#include "search/keys/key_sorter.h"
#include "search/moves/neighbor_scanner.h"
#include "search/positions/block_plan.h"
#include "search/positions/bound_filter.h"
#include "search/positions/run_merge.h"
#include "search/runs/run_writer.h"
#include "search/runs/slice_reader.h"

namespace neroli {
namespace {

// Input keys of a block. journal/block-filter.md has the measurements of these sizes.
constexpr std::size_t kBlockWordCount = 48 << 10;
constexpr std::size_t kMaxFilterWordCount = 32
                                            << 10;  // Of both filters together, for two-word keys.
// A small task clears only a small filter.
constexpr std::size_t kSlotsPerKey = 8;
// The filter receives the known positions this far ahead of the expansion.
constexpr std::size_t kLookaheadKeyCount = 256;
// The granularity at which segments are interleaved.
constexpr std::size_t kLoadKeyCount = 64;
constexpr std::size_t kExpandKeyCount = 16;
// Cross-block successors per sort. Each sort adds a run per owner that later tasks must read.
constexpr std::size_t kRemoteWordLimit = 128 << 10;
// An upper estimate of all scratch memory per input word of a block.
constexpr std::size_t kScratchBytesPerWord = 128;
// The same per successor word of a batch, mostly in the generator. A pass can double the words of
// a full batch, and a buffer's growth can double them again.
constexpr std::size_t kScratchBytesPerSuccessorWord = 160;
// Above this many successors per position, a step writes many candidate runs that overlap.
constexpr std::uint64_t kMaxUnmergedSuccessorCount = 64;

// A successor that passes the filter costs more the wider it is.
std::size_t choose_filter_word_count(std::size_t key_word_count) {
  return key_word_count <= 2 ? kMaxFilterWordCount
                             : kMaxFilterWordCount / 2 * std::min<std::size_t>(key_word_count, 10);
}

// Candidates form clusters about as wide as their parents' intervals, with other tasks in between.
KeyWord compute_width(std::span<const PrefixInterval> intervals) {
  return intervals.empty() ? 0 : intervals.back().last - intervals.front().first;
}

class BlockStepper final : public DepthStepper {
 public:
  BlockStepper(std::shared_ptr<const PositionSpace> space, std::size_t scratch_byte_limit)
      : space_(std::move(space)),
        generator_(space_->create_move_generator()),
        key_word_count_(space_->get_key_word_count()),
        successor_word_limit_(scratch_byte_limit / kScratchBytesPerSuccessorWord),
        batch_size_(choose_batch_key_count(*space_, *generator_, successor_word_limit_) *
                    key_word_count_),
        block_key_count_(std::min(kBlockWordCount, scratch_byte_limit / kScratchBytesPerWord) /
                         key_word_count_),
        max_slot_count_(std::min(choose_filter_word_count(key_word_count_),
                                 scratch_byte_limit / kScratchBytesPerWord) /
                        key_word_count_ / (generator_->can_omit_successors() ? 2 : 1)),
        remote_word_limit_(std::min(kRemoteWordLimit, scratch_byte_limit / kScratchBytesPerWord)) {}

  StepOutput run_step(const StepInput& input) override {
    Task task(input, key_word_count_);
    older_reader_.open_slices(input.slices[kOlderRole]);
    previous_reader_.open_slices(input.slices[kPreviousRole]);
    accepted_reader_.open_slices(input.slices[kAcceptedRole]);
    candidate_reader_.open_slices(input.slices[kCandidateRole]);
    remote_keys_.clear();
    generator_->set_previous_depth(nullptr);
    generator_->set_successor_sink(successor_word_limit_,
                                   [&](std::span<KeyWord> keys) { add_successors(0, keys, task); });
    for (const KeyBlock& block : plan_key_blocks(input, block_key_count_, key_word_count_)) {
      input.throw_if_stopped();
      task.block = &block;
      complete_block(task);
      expand_block(task);
      drain_if_full(task);
    }
    write_candidates(sorter_.sort_unique_keys(remote_keys_.get_words()), task);
    task.admitted_writer.finish_runs();
    task.accepted_writer.finish_runs();
    task.goal_writer.finish_runs();
    merge_dense_candidates(task);
    count_positions(task);
    if (!task.output.smallest_goal && task.goal_successor) {
      task.output.smallest_goal = std::move(task.goal_successor);
      task.output.goal_delay = 1;
    }
    if (task.bound_filter)
      task.output.min_pruned_length = task.bound_filter->get_min_pruned_length();
    if (input.collect_sample) sample_successors(task.output);
    return std::move(task.output);
  }

 private:
  // The state of one run_step call.
  struct Task {
    Task(const StepInput& step_input, std::size_t key_word_count)
        : input(step_input),
          admitted_writer(create_writer(key_word_count, output.runs[kPreviousRole])),
          accepted_writer(create_writer(key_word_count, output.runs[kAcceptedRole])),
          candidate_writer(create_writer(key_word_count, output.runs[kCandidateRole],
                                         compute_width(input.intervals))),
          goal_writer(create_writer(key_word_count, output.runs[kGoalRole])) {
      if (input.bound != nullptr)
        bound_filter.emplace(*input.bound, key_word_count, input.depth + 1, input.move_limit);
    }

    // A bound costs more than a sort, so it gets the successors last, without duplicates.
    std::span<const KeyWord> prune_successors(std::span<KeyWord> keys) {
      return bound_filter ? bound_filter->filter_keys(keys) : keys;
    }

    // Another parent generates an omitted successor, and an inconsistent bound can have pruned it.
    [[nodiscard]] bool allows_omitted_successors() const {
      return input.bound == nullptr || input.bound->is_consistent();
    }

    RunWriter create_writer(std::size_t key_word_count, std::vector<OwnedRun>& runs,
                            KeyWord prefix_gap_limit = kMaxPrefix) const {
      return {key_word_count, {kRunPayloadSizeLimit, prefix_gap_limit}, *input.partition_map, runs};
    }

    void read_block(RunRole role, SliceReader& reader, DecodedKeys& keys) {
      output.read_digests[role] += reader.read_keys(block->interval, keys, block->end_key);
    }

    const StepInput& input;
    const KeyBlock* block = nullptr;
    StepOutput output;
    RunWriter admitted_writer;
    RunWriter accepted_writer;
    RunWriter candidate_writer;
    RunWriter goal_writer;
    std::optional<BoundFilter> bound_filter;
    std::optional<Key> goal_successor;
    // The runs of the output that drain_if_full has counted, and their size.
    std::size_t accepted_run_count = 0;
    std::size_t candidate_run_count = 0;
    std::uint64_t successor_byte_count = 0;
    std::uint64_t drained_position_count = 0;  // Of kPreviousRole.
    bool has_filter = false;
    bool has_previous_filter = false;
  };

  // Reads the block. Leaves its positions of depth d in current_segments_, and in known_segments_
  // every known position that can be one of their successors.
  void complete_block(Task& task) {
    task.read_block(kCandidateRole, candidate_reader_, candidates_);
    std::span<KeyWord> keys = candidates_.buffer.get_words();
    if (candidates_.segments.size() > 1) keys = sorter_.sort_unique_keys(keys);
    // Depth d - 2 borrows the memory of depth d - 1, which is then already in the cache.
    task.read_block(kOlderRole, older_reader_, previous_);
    keys = subtractor_.subtract_keys(keys, previous_.segments);
    task.read_block(kAcceptedRole, accepted_reader_, accepted_);
    keys = subtractor_.subtract_keys(keys, accepted_.segments);
    task.read_block(kPreviousRole, previous_reader_, previous_);
    // Parity keeps candidates out of depth d - 1, and successors out of depth d.
    if (!task.input.has_parity) keys = subtractor_.subtract_keys(keys, previous_.segments);
    task.admitted_writer.append_keys(keys);

    current_segments_ = accepted_.segments;
    if (!keys.empty()) current_segments_.emplace_back(keys);
    known_segments_ = previous_.segments;
    if (!task.input.has_parity) {
      std::ranges::copy(current_segments_, std::back_inserter(known_segments_));
    }
  }

  // Most successors are near their parent in key order. So depth d is expanded in nearly ascending
  // order, and the filter receives each known position shortly before its neighbors are expanded.
  void expand_block(Task& task) {
    if (current_segments_.empty()) return;
    if (!std::exchange(task.has_filter, true)) {
      reset_filter(filter_, current_segments_, task.input);
    }
    unloaded_segments_ = known_segments_;
    unloaded_previous_segments_.clear();
    if (generator_->can_omit_successors() && task.allows_omitted_successors() &&
        !previous_.segments.empty())
      share_previous_depth(task);
    next_keys_.clear();
    goal_keys_.clear();
    batch_keys_.clear();
    while (!current_segments_.empty()) {
      const auto find_bound = [&](std::size_t lookahead_key_count) {
        const std::size_t free_size = batch_size_ - batch_keys_.get_size();
        return find_least_key_at(current_segments_,
                                 free_size + (lookahead_key_count * key_word_count_),
                                 key_word_count_);
      };
      take_keys_below(unloaded_segments_, find_bound(kLookaheadKeyCount), kLoadKeyCount,
                      key_word_count_, [&](auto keys) { filter_.load_keys(keys); });
      take_keys_below(unloaded_previous_segments_, find_bound(kLookaheadKeyCount), kLoadKeyCount,
                      key_word_count_, [&](auto keys) { previous_filter_.load_keys(keys); });
      take_keys_below(current_segments_, find_bound(0), kExpandKeyCount, key_word_count_,
                      [&](auto keys) { add_parents(keys, task); });
    }
    if (batch_keys_.get_size() > 0) expand_batch(task);
    write_successors(find_new_successors(), task.accepted_writer, task);
    record_goals(task);
  }

  // The generator removes the successors in depth d - 1 itself, so that depth gets its own filter.
  void share_previous_depth(Task& task) {
    if (!std::exchange(task.has_previous_filter, true)) {
      reset_filter(previous_filter_, previous_.segments, task.input);
      generator_->set_previous_depth(&previous_filter_);
    }
    unloaded_previous_segments_ = previous_.segments;
    unloaded_segments_.erase(unloaded_segments_.begin(),
                             unloaded_segments_.begin() + std::ssize(previous_.segments));
  }

  // For the rest of the task, `filter` has only keys that are known, pruned or already in the
  // output.
  void reset_filter(DuplicateFilter& filter, const KeySegments& segments,
                    const StepInput& input) const {
    std::size_t key_count = 1;
    for (const auto* slices : {&input.slices[kAcceptedRole], &input.slices[kCandidateRole]}) {
      for (const RunSlice& slice : *slices) {
        for (const Chunk& chunk : slice.chunks) key_count += chunk.key_count;
      }
    }
    filter.reset_keys(segments.front().first(key_word_count_),
                      std::bit_floor(std::min(kSlotsPerKey * key_count, max_slot_count_)));
  }

  // Expands every full batch.
  void add_parents(std::span<const KeyWord> keys, Task& task) {
    while (!keys.empty()) {
      const auto part = keys.first(std::min(keys.size(), batch_size_ - batch_keys_.get_size()));
      keys = keys.subspan(part.size());
      batch_keys_.append_words(part);
      if (batch_keys_.get_size() == batch_size_) expand_batch(task);
    }
  }

  void expand_batch(Task& task) {
    // Implicit positions are found only by an expansion.
    const auto [successors, goal_keys, implicit_counts] =
        task.input.is_last_depth && space_->get_reduction() == nullptr
            ? MoveGenerator::Expansion{batch_keys_.get_words().first(0),
                                       generator_->find_goal_keys(batch_keys_.get_words())}
            : generator_->expand_keys(batch_keys_.get_words());
    const std::size_t parent_count = batch_keys_.get_size() / key_word_count_;
    if (task.input.hasher != nullptr)
      hash_positions(task.input.hashes_all_positions ? batch_keys_.get_words() : goal_keys,
                     task.input);
    batch_keys_.clear();
    goal_keys_.append_words(goal_keys);
    add_implicit_positions(implicit_counts, task);
    add_successors(parent_count, successors, task);
    // A key can stand for hundreds of goals.
    if (!implicit_counts.empty() && goal_keys_.get_size() > block_key_count_ * key_word_count_)
      record_goals(task);
  }

  // Implicit goals have keys of their own, but other implicit positions do not.
  void hash_positions(std::span<const KeyWord> keys, const StepInput& input) const {
    const Reduction* const reduction =
        input.hashes_all_positions ? space_->get_reduction() : nullptr;
    for (; !keys.empty(); keys = keys.subspan(key_word_count_)) {
      Position position = space_->decode_key(keys.first(key_word_count_));
      input.hasher->add_position(position);
      if (reduction == nullptr) continue;
      const CellIndex stored_anchor = position[reduction->piece_index];
      for (const ImplicitAnchor& implicit : reduction->anchors) {
        if (implicit.entrance != stored_anchor) continue;
        position[reduction->piece_index] = implicit.anchor;
        input.hasher->add_position(position);
      }
    }
  }

  static void add_implicit_positions(std::span<const std::uint64_t> counts, Task& task) {
    if (counts.empty()) return;
    std::vector<std::uint64_t>& totals = task.output.position_counts;
    totals.resize(std::max(totals.size(), counts.size()));
    std::ranges::transform(counts, totals, totals.begin(), std::plus());
    task.input.report_progress(
        task.input.ends_at_goal ? counts.front() : std::reduce(counts.begin(), counts.end()), {});
  }

  // `parent_count` positions have no further successors after these.
  void add_successors(std::size_t parent_count, std::span<KeyWord> successors, Task& task) {
    task.output.expanded_record_count += parent_count;
    task.output.successor_count += successors.size() / key_word_count_;
    KeyBuffer& keys = task.block->is_partial ? remote_keys_ : next_keys_;
    const std::size_t initial_size = keys.get_size();
    filter_.filter_keys(successors, keys);
    const std::span<KeyWord> new_keys = keys.get_words().subspan(initial_size);
    task.input.report_progress(parent_count,
                               task.input.ends_at_goal ? new_keys.first(0) : new_keys);
    if (!task.block->is_partial) {
      const auto inside_keys =
          partition_keys(new_keys, key_word_count_, task.block->interval, remote_keys_);
      next_keys_.truncate_words(initial_size + inside_keys.size());
    }
    if (remote_keys_.get_size() >= remote_word_limit_) {
      write_candidates(sorter_.sort_unique_keys(remote_keys_.get_words()), task);
      remote_keys_.clear();
    }
    if (next_keys_.get_size() >= 4 * block_key_count_ * key_word_count_) reduce_next_keys(task);
  }

  // The filter can pass any number of duplicates, and a block can have any number of new
  // successors.
  void reduce_next_keys(Task& task) {
    const auto keys = find_new_successors();
    const bool is_full = keys.size() > 3 * block_key_count_ * key_word_count_;
    if (is_full) write_candidates(keys, task);
    next_keys_.truncate_words(is_full ? 0 : keys.size());
  }

  std::span<KeyWord> find_new_successors() {
    return subtractor_.subtract_keys(sorter_.sort_unique_keys(next_keys_.get_words()),
                                     known_segments_);
  }

  void write_successors(std::span<KeyWord> keys, RunWriter& writer, Task& task) {
    if (task.input.tests_successors && task.input.find_smallest_goal &&
        space_->get_reduction() == nullptr)
      find_goal_successor(keys, task);
    writer.append_keys(task.prune_successors(keys));
  }

  // This can run within generator_->expand_keys, so it needs a generator of its own.
  void find_goal_successor(std::span<const KeyWord> keys, Task& task) {
    while (!keys.empty() && !task.goal_successor) {
      if (!goal_finder_) goal_finder_ = space_->create_move_generator();
      const auto batch = keys.first(std::min(keys.size(), batch_size_));
      keys = keys.subspan(batch.size());
      if (const auto goal_keys = goal_finder_->find_goal_keys(batch); !goal_keys.empty())
        task.goal_successor = space_->find_smallest_position(goal_keys.first(key_word_count_));
    }
  }

  void write_candidates(std::span<KeyWord> keys, Task& task) {
    write_successors(keys, task.candidate_writer, task);
    task.candidate_writer.finish_runs();
    drain_if_full(task);
  }

  // Every task of the next round would otherwise read a chunk of each run.
  void merge_dense_candidates(Task& task) const {
    StepOutput& output = task.output;
    if (output.successor_count <= kMaxUnmergedSuccessorCount * output.expanded_record_count) return;
    merge_owned_runs(output.runs[kCandidateRole], task.input, key_word_count_);
  }

  static void count_positions(Task& task) {
    StepOutput& output = task.output;
    std::uint64_t position_count =
        output.read_digests[kAcceptedRole].count + task.drained_position_count;
    for (const OwnedRun& owned : output.runs[kPreviousRole])
      position_count += owned.run.digest.count;
    if (position_count != output.expanded_record_count) {
      throw CorruptDataError(fmt::format("depth={}: expanded {} of {} positions", task.input.depth,
                                         output.expanded_record_count, position_count));
    }
    output.first_counted_depth = task.input.depth;
    if (output.position_counts.empty()) output.position_counts.push_back(0);
    output.position_counts.front() += position_count;
  }

  void sample_successors(StepOutput& output) const {
    const auto& runs =
        output.runs[output.runs[kAcceptedRole].empty() ? kCandidateRole : kAcceptedRole];
    if (runs.empty()) return;
    const Run& run = runs[runs.size() / 2].run;
    const Chunk& chunk = run.chunks[run.chunks.size() / 2];
    std::vector<KeyWord> keys;
    decode_slice(get_chunk_slice(run, chunk), key_word_count_, keys);
    const std::size_t sample_size = std::min<std::size_t>(kMaxSampleKeyCount, chunk.key_count);
    for (std::size_t index = 0; index < sample_size; ++index) {
      const std::size_t offset = index * chunk.key_count / sample_size * key_word_count_;
      std::ranges::copy(std::span(keys).subspan(offset, key_word_count_),
                        std::back_inserter(output.sample_keys));
    }
  }

  static void drain_positions(Task& task) {
    for (const OwnedRun& owned : task.output.runs[kPreviousRole])
      task.drained_position_count += owned.run.digest.count;
    for (const RunRole role : {kPreviousRole, kGoalRole}) {
      if (!task.output.runs[role].empty()) task.input.drain_runs(role, task.output.runs[role]);
    }
  }

  void drain_if_full(Task& task) const {
    const auto count_new_runs = [&](const std::vector<OwnedRun>& runs, std::size_t& run_count) {
      for (; run_count < runs.size(); ++run_count) {
        task.successor_byte_count += runs[run_count].run.get_byte_count();
      }
    };
    count_new_runs(task.output.runs[kAcceptedRole], task.accepted_run_count);
    count_new_runs(task.output.runs[kCandidateRole], task.candidate_run_count);
    if (task.input.drains_positions) drain_positions(task);
    if (task.successor_byte_count <= task.input.output_byte_limit) return;
    merge_dense_candidates(task);
    for (const RunRole role : {kCandidateRole, kAcceptedRole}) {
      task.input.drain_runs(role, task.output.runs[role]);
    }
    task.successor_byte_count = task.accepted_run_count = task.candidate_run_count = 0;
  }

  void record_goals(Task& task) {
    if (goal_keys_.get_size() == 0) return;
    task.output.goal_count += goal_keys_.get_size() / key_word_count_;
    if (task.input.collect_goals) {
      task.goal_writer.append_keys(sorter_.sort_unique_keys(goal_keys_.get_words()));
      // Implicit goals lie outside the block, so later ones can precede them.
      if (space_->get_reduction() != nullptr) task.goal_writer.finish_runs();
    }
    if (task.input.find_smallest_goal) select_smallest_goal(task.output);
    goal_keys_.clear();
  }

  void select_smallest_goal(StepOutput& output) {
    if (output.smallest_goal) goal_keys_.append_words(*output.smallest_goal);
    const Reduction* reduction = space_->get_reduction();
    if (reduction == nullptr) {
      output.smallest_goal = space_->find_smallest_position(goal_keys_.get_words());
      return;
    }
    std::pair<std::uint32_t, Position> smallest{UINT32_MAX, {}};
    for (auto keys = goal_keys_.get_words(); !keys.empty(); keys = keys.subspan(key_word_count_)) {
      const Position position = space_->decode_key(keys.first(key_word_count_));
      smallest = std::min(smallest, {reduction->get_delay(position), position});
    }
    output.goal_delay = smallest.first;
    output.smallest_goal = space_->encode_position(smallest.second);
  }

  std::shared_ptr<const PositionSpace> space_;
  std::unique_ptr<MoveGenerator> generator_;
  std::unique_ptr<MoveGenerator> goal_finder_;  // Created on demand.
  std::size_t key_word_count_;
  std::size_t successor_word_limit_;
  std::size_t batch_size_;  // In words.
  std::size_t block_key_count_;
  std::size_t max_slot_count_;
  std::size_t remote_word_limit_;
  SliceReader older_reader_{key_word_count_};
  SliceReader previous_reader_{key_word_count_};
  SliceReader accepted_reader_{key_word_count_};
  SliceReader candidate_reader_{key_word_count_};
  DuplicateFilter filter_{key_word_count_};
  DuplicateFilter previous_filter_{key_word_count_};
  KeySorter sorter_{key_word_count_};
  KeySubtractor subtractor_{key_word_count_};
  KeySegments current_segments_;
  KeySegments known_segments_;
  KeySegments unloaded_previous_segments_;
  KeySegments unloaded_segments_;
  DecodedKeys previous_;
  DecodedKeys accepted_;
  DecodedKeys candidates_;
  KeyBuffer batch_keys_;
  KeyBuffer next_keys_;
  KeyBuffer remote_keys_;
  KeyBuffer goal_keys_;
};

}  // namespace

std::unique_ptr<DepthStepper> create_depth_stepper(std::shared_ptr<const PositionSpace> space,
                                                   std::size_t scratch_byte_limit) {
  return std::make_unique<BlockStepper>(std::move(space), scratch_byte_limit);
}

}  // namespace neroli
