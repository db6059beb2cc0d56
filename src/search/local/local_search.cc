#include "search/local/local_search.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "search/positions/depth_step.h"
#include "search/positions/run_merge.h"

namespace neroli {
namespace {

constexpr std::size_t kLocalScratchBytes = std::size_t{2} << 20;
// Memory is reserved whenever a step has written this much.
constexpr std::uint64_t kLimitCheckBytes = std::uint64_t{256} << 10;

}  // namespace

LocalSearch::LocalSearch(std::shared_ptr<const PositionSpace> space, LocalSearchLimits limits)
    : space_(std::move(space)),
      limits_(std::move(limits)),
      stepper_(create_depth_stepper(space_, kLocalScratchBytes)),
      input_{.intervals = {PrefixInterval{}},
             .collect_goals = true,
             .output_byte_limit = kLimitCheckBytes,
             .drains_positions = true} {
  input_.has_parity = space_->is_bipartite();
  runs_[kAcceptedRole].push_back(
      {.run = encode_run(space_->get_start_key(), space_->get_key_word_count())});
}

std::uint64_t LocalSearch::restart_from_goals() {
  // A step holds a decoded chunk of each run.
  constexpr std::size_t kMaxUnmergedRunCount = 64;
  std::size_t merged_run_count = 0;
  while (complete_next_depth()) {
    goal_run_bytes_ += count_run_bytes(runs_[kGoalRole]);
    move_runs(runs_[kGoalRole], goal_runs_);
    if (goal_runs_.size() < (2 * merged_run_count) + kMaxUnmergedRunCount) continue;
    goal_run_bytes_ = merge_candidate_runs(goal_runs_);
    merged_run_count = goal_runs_.size();
  }
  if (state_ != LocalSearchState::kComplete || goal_runs_.empty()) return position_count_;
  input_.has_parity &= goal_runs_.size() == 1 && goal_runs_.front().run.digest.count == 1;
  runs_ = {};
  move_runs(goal_runs_, runs_[kCandidateRole]);
  state_ = LocalSearchState::kRunning;
  depth_count_ = goal_run_bytes_ = 0;
  return std::exchange(position_count_, 0);
}

bool LocalSearch::complete_next_depth() {
  // visit_keys can have omitted positions of the last depth.
  if (limits_.stop_token.stop_requested()) state_ = LocalSearchState::kStopped;
  if (state_ != LocalSearchState::kRunning) return false;
  StepOutput output;
  try {
    output = run_step();
  } catch (const TaskStoppedError&) {
    if (state_ == LocalSearchState::kRunning) state_ = LocalSearchState::kStopped;
    return false;
  }
  advance_roles(runs_, std::move(output.runs));
  if (!update_reservation()) return false;
  ++depth_count_;
  if (output.expanded_record_count == 0) state_ = LocalSearchState::kComplete;
  return state_ == LocalSearchState::kRunning;
}

StepOutput LocalSearch::run_step() {
  RoleRuns drained_runs;
  input_.depth = depth_count_;
  input_.partition_map = &partition_map_;
  std::uint64_t candidate_bytes = 0;
  std::uint64_t merged_bytes = 0;
  input_.drain_runs = [&](RunRole role, std::vector<OwnedRun>& runs) {
    const std::uint64_t byte_count = count_run_bytes(runs);
    if (!reserve_bytes(byte_count)) throw TaskStoppedError();
    move_runs(runs, drained_runs[role]);
    if (role != kCandidateRole) return;
    candidate_bytes += byte_count;
    if (candidate_bytes >= std::max(limits_.merge_threshold_bytes, 2 * merged_bytes))
      candidate_bytes = merged_bytes = merge_candidate_runs(drained_runs[role]);
    if (state_ != LocalSearchState::kRunning) throw TaskStoppedError();
  };
  input_.report_progress = [this](std::uint64_t position_count, std::span<const KeyWord>) {
    position_count_ += position_count;
    if (position_count_ > limits_.max_positions) state_ = LocalSearchState::kPositionLimit;
    if (limits_.stop_token.stop_requested()) state_ = LocalSearchState::kStopped;
    if (state_ != LocalSearchState::kRunning) throw TaskStoppedError();
  };
  assign_input_slices(runs_, input_);
  StepOutput output = stepper_->run_step(input_);
  for (const RunRole role : kRunRoles) move_runs(drained_runs[role], output.runs[role]);
  return output;
}

std::uint64_t LocalSearch::merge_candidate_runs(std::vector<OwnedRun>& runs) {
  const std::uint64_t input_bytes = count_run_bytes(runs);
  const std::uint64_t other_bytes = reservation_.get_byte_count() - input_bytes;
  // The output is at most as large as the input.
  if (!reserve_bytes(input_bytes +
                     (runs.size() * get_slice_scratch_size(space_->get_key_word_count()))))
    return input_bytes;
  try {
    merge_owned_runs(runs, {.partition_map = &partition_map_, .stop_token = limits_.stop_token},
                     space_->get_key_word_count());
  } catch (const TaskStoppedError&) {
    state_ = LocalSearchState::kStopped;
  }
  std::uint64_t key_count = 0;
  for (const OwnedRun& owned : runs) key_count += owned.run.digest.count;
  // The keys are distinct and reachable.
  if (key_count > limits_.max_positions) state_ = LocalSearchState::kPositionLimit;
  const std::uint64_t byte_count = count_run_bytes(runs);
  reservation_.set_byte_count(other_bytes + byte_count);
  return byte_count;
}

bool LocalSearch::reserve_bytes(std::uint64_t byte_count) {
  if (limits_.memory_accountant.extend_reservation(reservation_, byte_count, limits_.stop_token))
    return true;
  state_ = LocalSearchState::kMemoryLimit;
  return false;
}

bool LocalSearch::update_reservation() {
  const std::size_t slice_bytes = get_slice_scratch_size(space_->get_key_word_count());
  std::uint64_t byte_count = kLocalScratchBytes + goal_run_bytes_;
  for (const auto& runs : runs_) byte_count += count_run_bytes(runs) + (runs.size() * slice_bytes);
  if (byte_count > reservation_.get_byte_count())
    return reserve_bytes(byte_count - reservation_.get_byte_count());
  reservation_.set_byte_count(byte_count);
  return true;
}

std::vector<KeyWord> LocalSearch::decode_role(RunRole role) const {
  std::vector<KeyWord> keys;
  for (const auto& [owner, run] : runs_[role]) {
    decode_slice({run.chunks, run.payload}, space_->get_key_word_count(), keys);
  }
  return keys;
}

std::vector<KeyWord> LocalSearch::list_keys() const { return decode_role(kPreviousRole); }

std::vector<KeyWord> LocalSearch::list_deepest_keys() const { return decode_role(kOlderRole); }

void LocalSearch::visit_keys(RunRole role,
                             const std::function<void(std::span<const KeyWord>)>& visit) const {
  const std::size_t key_word_count = space_->get_key_word_count();
  std::vector<KeyWord> keys;
  for (const auto& [owner, run] : runs_[role]) {
    for (const Chunk& chunk : run.chunks) {
      if (limits_.stop_token.stop_requested()) return;
      keys.clear();
      decode_slice(get_chunk_slice(run, chunk), key_word_count, keys);
      visit(keys);
    }
  }
}

void LocalSearch::visit_positions(RunRole role,
                                  const std::function<void(const Position&)>& visit) const {
  visit_keys(role, [&](std::span<const KeyWord> keys) {
    for (const std::size_t size = space_->get_key_word_count(); !keys.empty();
         keys = keys.subspan(size))
      visit(space_->decode_key(keys.first(size)));
  });
}

std::optional<std::uint64_t> find_goal_depth(LocalSearch& search, std::uint64_t max_depth) {
  while (search.complete_next_depth()) {
    if (search.has_goal()) return search.get_depth();
    if (search.get_depth() == max_depth) break;
  }
  return std::nullopt;
}

}  // namespace neroli
