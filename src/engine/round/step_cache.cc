#include "engine/round/step_cache.h"

#include <algorithm>
#include <unordered_set>
#include <utility>

#include "base/probe.h"

namespace neroli {
namespace {

std::unordered_set<const StoredRun*> collect_addresses(const RunList& runs) {
  std::unordered_set<const StoredRun*> addresses;
  for (const auto& run : runs) addresses.insert(run.get());
  return addresses;
}

bool has_chunk_in(const Run& index, const IntervalSet& intervals) {
  return std::ranges::any_of(index.chunks, [&](const Chunk& chunk) {
    const PrefixInterval bounds{chunk.first_prefix, chunk.last_prefix};
    return have_overlap({&bounds, 1}, intervals);
  });
}

}  // namespace

bool is_step_cached(const wire::SearchState& state, std::uint64_t step) {
  constexpr std::uint64_t kCachedStepCount = 4;
  return !state.is_replay() && state.members_size() > 1 && state.resumed_step() > 0 &&
         step < state.resumed_step() + kCachedStepCount &&
         get_sum(state.counters(), kRecoveryCounter) > 1;
}

void StepResults::add_task(const StepTask& task, const TaskResult& result) {
  intervals.insert(intervals.end(), task.intervals.begin(), task.intervals.end());
  intervals = merge_intervals(std::move(intervals));
  const auto add_runs = [this](RunRole role, const RunList& runs) {
    output[role].insert(output[role].end(), runs.begin(), runs.end());
  };
  for (const RunRole role : kRunRoles) {
    add_runs(role, result.local_runs[role]);
    add_runs(role, result.sent_runs[role]);
  }
  for (const MigrationTask& deferred : result.deferred_tasks)
    add_runs(deferred.role, deferred.runs);
  merge_summary(summary, result.summary);
}

// A replay takes each prefix from one source, so no further run has a prefix of the earlier input.
// Equal positions would not suffice, because recomputed candidates have other digests.
bool StepCache::has_same_input(const RunTable& runs) const {
  return std::ranges::all_of(kRunRoles, [&](RunRole role) {
    const auto addresses = collect_addresses(runs[role]);
    return std::ranges::all_of(input_[role], [&](const std::weak_ptr<StoredRun>& run) {
      return addresses.contains(run.lock().get());
    });
  });
}

// Only this node's cut makes these runs candidates. A task on seeds writes the same depth and
// equivalent products, and passes the private runs on as the older depth.
bool StepCache::adopt_seeds(const RunTable& runs) {
  const RunList& seeds = results_.output[kPreviousRole];
  const auto seed_addresses = collect_addresses(seeds);
  std::size_t seed_count = 0;
  for (const RunRole role : kStepInputRoles) {
    for (const auto& run : runs[role]) {
      if (role == kCandidateRole && seed_addresses.contains(run.get())) {
        ++seed_count;
      } else if (role != kPrivateRole && has_chunk_in(*run->get_index(), results_.intervals)) {
        return false;  // A task has finished after the cut.
      }
    }
  }
  if (seeds.empty() || seed_count < seeds.size()) return false;
  const IntervalSet other_intervals = subtract_intervals(IntervalSet(1), results_.intervals);
  RunList older_runs;
  KeyDigest older_digest;
  for (const auto& run : runs[kPrivateRole]) {
    const std::shared_ptr<const Run> index = run->get_index();
    if (!has_chunk_in(*index, results_.intervals)) continue;
    if (has_chunk_in(*index, other_intervals)) return false;
    older_runs.push_back(run);
    older_digest += run->get_digest();
  }
  record_probe("engine.cache_adopts_seeds");
  results_.output[kOlderRole] = std::move(older_runs);
  SumList& written_digests = *results_.summary.mutable_written_digests();
  clear_digest(written_digests, kOlderRole);
  add_digest(written_digests, kOlderRole, older_digest);
  SumList& read_digests = *results_.summary.mutable_read_digests();
  read_digests.Clear();
  add_digest(read_digests, kCandidateRole, get_digest(written_digests, kPreviousRole));
  add_digest(read_digests, kPrivateRole, older_digest);
  return true;
}

StepResults StepCache::begin_step(const LogEntry& snapshot, bool has_lookahead) {
  const wire::EntryHeader& header = snapshot.header;
  const RunTable& runs = snapshot.content.runs;
  if (!has_results() || has_lookahead || header.step() != header_.step() ||
      header.history_id() != header_.history_id() ||
      !subtract_intervals(results_.intervals, decode_intervals(header.covered())).empty() ||
      !(has_same_input(runs) || adopt_seeds(runs)))
    discard_results();
  header_.set_step(header.step());
  header_.set_history_id(header.history_id());
  header_.set_attempt_id(header.attempt_id());
  for (const RunRole role : kRunRoles) input_[role].assign(runs[role].begin(), runs[role].end());
  return results_;
}

void StepCache::add_task(std::uint64_t attempt_id, const StepTask& task, const TaskResult& result) {
  if (attempt_id != header_.attempt_id() || result.summary.exceeds_position_limit() ||
      result.summary.has_representation_error())
    return;
  results_.add_task(task, result);
}

void StepCache::end_step(std::uint64_t attempt_id) {
  if (attempt_id != header_.attempt_id()) return;
  header_.Clear();
  input_ = {};
  results_ = {};
}

void StepCache::discard_results() {
  discarded_count_ += get_sum(results_.summary.counters(), kExpandedCounter);
  end_step(header_.attempt_id());
}

}  // namespace neroli
