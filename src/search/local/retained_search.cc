#include "search/local/retained_search.h"

#include <algorithm>
#include <atomic>
#include <future>
#include <iterator>
#include <numeric>
#include <utility>

#include "search/bounds/shared_work.h"
#include "search/keys/key_sorter.h"

namespace neroli {
namespace {

constexpr std::size_t kScratchBytes = std::size_t{8} << 20;
constexpr std::uint64_t kTaskInputBytes = std::uint64_t{256} << 10;
constexpr std::uint64_t kTaskOutputBytes = std::uint64_t{4} << 20;
constexpr std::size_t kMaxTasksPerThread = 8;
constexpr std::size_t kMinKeysPerLookup = 4096;

std::vector<KeyWord> merge_parts(const std::vector<std::vector<KeyWord>>& parts,
                                 std::size_t key_word_count) {
  std::vector<KeyWord> keys;
  for (const std::vector<KeyWord>& part : parts) keys.insert(keys.end(), part.begin(), part.end());
  keys.resize(sort_unique_keys(keys, key_word_count).size());
  return keys;
}

}  // namespace

RetainedSearch::RetainedSearch(const Puzzle& puzzle, std::shared_ptr<const PositionSpace> space,
                               MemoryAccountant accountant, const ParallelContext& threads,
                               RepresentationKind kind)
    : space_(std::move(space)),
      accountant_(std::move(accountant)),
      threads_(threads),
      catalog_(puzzle, space_, accountant_, create_table_budget(accountant_)),
      may_change_representation_(kind == RepresentationKind::kAuto) {
  const RepresentationChoice choice = catalog_.choose_first(kind, UINT64_MAX, 1, {});
  start_search(choice == kWeightedPositions ? RepresentationChoice() : choice);
}

// The completed depths keep their representation, and run_step skips them.
void RetainedSearch::start_search(RepresentationChoice choice) {
  idle_steppers_.clear();
  choice_ = choice;
  representation_ = &catalog_.get_representation(choice, {});
  histogram_.clear();
  runs_ = {};
  runs_[kCandidateRole] =
      representation_->encode_keys(kCandidateRole, space_->get_start_key(), partition_map_);
}

void RetainedSearch::charge_runs(std::span<const OwnedRun> runs) {
  memory_.set_byte_count(memory_.get_byte_count() + count_run_bytes(runs));
  accountant_.restore_headroom();
  if (accountant_.get_reserved_bytes() > accountant_.get_capacity_bytes())
    throw SearchMemoryError();
}

std::vector<PrefixInterval> RetainedSearch::divide_prefixes() const {
  std::vector<std::pair<KeyWord, std::uint32_t>> chunk_sizes;
  std::uint64_t byte_count = 0;
  for (const RunRole role : {kPreviousRole, kAcceptedRole, kCandidateRole}) {
    byte_count += count_run_bytes(runs_[role]);
    for (const auto& [owner, run] : runs_[role]) {
      for (const Chunk& chunk : run.chunks)
        chunk_sizes.emplace_back(chunk.first_prefix, chunk.payload_size);
    }
  }
  std::ranges::sort(chunk_sizes);
  const std::uint64_t task_bytes =
      std::max(kTaskInputBytes, byte_count / (kMaxTasksPerThread * threads_.thread_count));
  std::vector<PrefixInterval> intervals(1);
  byte_count = 0;
  for (const auto& [prefix, size] : chunk_sizes) {
    if (byte_count >= task_bytes && prefix > intervals.back().first) {
      intervals.back().last = prefix - 1;
      intervals.push_back({prefix, kMaxPrefix});
      byte_count = 0;
    }
    byte_count += size + sizeof(Chunk);
  }
  return intervals;
}

StepOutput RetainedSearch::run_task(PrefixInterval interval) {
  StepInput input{.depth = histogram_.size(),
                  .intervals = {interval},
                  .partition_map = &partition_map_,
                  .has_parity = space_->is_bipartite(),
                  .find_smallest_goal = !goal_depth_,
                  .output_byte_limit = kTaskOutputBytes};
  input.drain_runs = [this](RunRole role, std::vector<OwnedRun>& runs) {
    const std::scoped_lock lock(mutex_);
    charge_runs(runs);
    move_runs(runs, output_runs_[role]);
  };
  assign_input_slices(runs_, input);
  std::unique_ptr<DepthStepper> stepper;
  if (const std::scoped_lock lock(mutex_); !idle_steppers_.empty()) {
    stepper = std::move(idle_steppers_.back());
    idle_steppers_.pop_back();
  }
  if (!stepper) stepper = representation_->create_stepper(kScratchBytes);
  StepOutput output = stepper->run_step(input);
  for (const RunRole role : kRunRoles) input.drain_runs(role, output.runs[role]);
  const std::scoped_lock lock(mutex_);
  idle_steppers_.push_back(std::move(stepper));
  return output;
}

bool RetainedSearch::run_step() {
  const std::vector<PrefixInterval> intervals = divide_prefixes();
  std::vector<StepOutput> outputs(intervals.size());
  output_runs_ = {};
  threads_.run_parts(intervals.size(),
                     [&](std::size_t index) { outputs[index] = run_task(intervals[index]); });
  advance_roles(runs_, std::move(output_runs_));
  bool has_records = false;
  std::uint64_t position_count = 0;
  for (const StepOutput& output : outputs) {
    has_records |= output.expanded_record_count + output.pending_record_count > 0;
    position_count += output.expanded_record_count;
    if (output.smallest_goal) goal_depth_ = histogram_.size();
  }
  if (!has_records) return false;
  histogram_.push_back(position_count);
  if (histogram_.size() > layers_.size()) {
    layers_.push_back({representation_, runs_[kPreviousRole]});
    layer_bytes_ += count_run_bytes(layers_.back().runs);
  }
  memory_.set_byte_count(layer_bytes_);
  for (const std::vector<OwnedRun>& runs : runs_) charge_runs(runs);
  return true;
}

// A change to matrices repeats the first depths, which are a small part of such a search.
bool RetainedSearch::complete_next_depth() {
  for (const std::size_t depth_count = layers_.size(); layers_.size() == depth_count;) {
    try {
      const std::uint64_t position_count = std::reduce(histogram_.begin(), histogram_.end());
      if (may_change_representation_ && choice_ == RepresentationChoice() &&
          catalog_.is_choice_due(histogram_, position_count)) {
        const RepresentationChoice choice =
            catalog_.choose_next(histogram_, UINT64_MAX, 1, /*awaits_goal=*/false, {});
        if (choice != choice_) start_search(choice);
      }
      if (!run_step()) return false;
    } catch (const RepresentationError&) {
      if (!std::exchange(may_change_representation_, false)) throw;
      start_search({});
    }
  }
  return true;
}

std::vector<KeyWord> RetainedSearch::list_goal_keys(std::uint64_t depth) {
  const Layer& layer = layers_.at(depth);
  std::vector<std::vector<KeyWord>> parts(layer.runs.size());
  std::atomic<std::uint64_t> byte_count = 0;
  threads_.run_parts(parts.size(), [&](std::size_t index) {
    layer.representation->visit_goal_keys(
        layer.runs[index].run, depth, [&](std::span<const KeyWord> keys) {
          parts[index].insert(parts[index].end(), keys.begin(), keys.end());
          // Merging and sorting take them twice more.
          byte_count += 3 * keys.size_bytes();
          if (byte_count > accountant_.get_capacity_bytes()) throw SearchMemoryError();
        });
  });
  return merge_parts(parts, space_->get_key_word_count());
}

std::vector<KeyWord> RetainedSearch::find_keys(std::span<const KeyWord> keys, std::uint64_t depth) {
  const Layer& layer = layers_.at(depth);
  const RunSource visit_runs = [&](const RunFilter& filter, const RunVisitor& visit) {
    for (const auto& [owner, run] : layer.runs) {
      if (filter({run.chunks.front().first_prefix, run.chunks.back().last_prefix})) visit(run);
    }
  };
  const std::size_t word_count = space_->get_key_word_count();
  const std::size_t key_count = keys.size() / word_count;
  std::vector<std::vector<KeyWord>> parts(
      std::min(threads_.thread_count, 1 + (key_count / kMinKeysPerLookup)));
  threads_.run_parts(parts.size(), [&](std::size_t index) {
    const std::size_t first = key_count * index / parts.size();
    const std::size_t end = key_count * (index + 1) / parts.size();
    parts[index] = layer.representation->find_keys(
        keys.subspan(first * word_count, (end - first) * word_count), depth, visit_runs);
  });
  return merge_parts(parts, word_count);
}

void run_with_threads(std::size_t thread_count,
                      const std::function<void(const ParallelContext&)>& work) {
  SharedWork shared_work;
  std::vector<std::future<void>> threads(thread_count);
  for (std::future<void>& thread : threads)
    thread = std::async(std::launch::async, [&] { shared_work.run_once(work, thread_count, {}); });
  threads.front().get();
}

}  // namespace neroli
