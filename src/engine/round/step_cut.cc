#include "engine/round/step_cut.h"

#include <utility>

#include "base/check.h"
#include "base/probe.h"
#include "engine/protocol/run_checksum.h"

namespace neroli {

StepCut::StepCut(LogEntry snapshot, std::uint64_t key_interval)
    : header_(std::move(snapshot.header)),
      input_(std::move(snapshot.content.runs)),
      unfinished_intervals_(decode_intervals(header_.covered())),
      key_interval_(key_interval) {
  header_.set_has_seeds(true);
}

void StepCut::add_results(const StepResults& results) {
  // The output of such a task is incomplete.
  if (results.summary.exceeds_position_limit() || results.summary.has_representation_error())
    return;
  unfinished_intervals_ = subtract_intervals(unfinished_intervals_, results.intervals);
  const RunList& runs = results.output[kPreviousRole];
  // A recovery has no other digest to compare the seeds with.
  KeyDigest digest;
  for (const auto& run : runs) digest += run->get_digest();
  CHECK(digest == get_digest(results.summary.written_digests(), kPreviousRole),
        "step={}: the seeds have {} keys, which differ from the written depth", header_.step(),
        digest.count);
  completed_runs_.insert(completed_runs_.end(), runs.begin(), runs.end());
  const SumList& read_digests = results.summary.read_digests();
  std::uint64_t checksum =
      header_.content_checksum() + compute_run_checksum(kCandidateRole, digest) +
      compute_run_checksum(kPrivateRole, get_digest(read_digests, kPreviousRole));
  for (const RunRole role : {kOlderRole, kPreviousRole, kCandidateRole})
    checksum -= compute_run_checksum(role, get_digest(read_digests, role));
  header_.set_content_checksum(checksum);
  for (const RunRole role : kStepInputRoles)
    read_key_count_ += get_digest(read_digests, role).count;
}

void StepCut::separate_results() {
  separate_intervals_ =
      subtract_intervals(decode_intervals(header_.covered()), unfinished_intervals_);
}

std::optional<LogEntry> StepCut::take_snapshot(bool is_last) {
  if (read_key_count_ < (is_last || unfinished_intervals_.empty() ? 1 : key_interval_))
    return std::nullopt;
  record_probe("engine.cut_step");
  read_key_count_ = 0;
  const auto unfinished = std::make_shared<const IntervalSet>(unfinished_intervals_);
  const auto finished = std::make_shared<const IntervalSet>(
      subtract_intervals(decode_intervals(header_.covered()), unfinished_intervals_));
  LogEntry snapshot{header_};
  EntryContent& content = snapshot.content;
  const auto add_part = [&](RunRole role, const std::shared_ptr<StoredRun>& run,
                            const std::shared_ptr<const IntervalSet>& intervals,
                            const IntervalSet& other_intervals) {
    const std::span bounds(&run->get_bounds(), 1);
    if (!have_overlap(bounds, *intervals)) return false;
    if (have_overlap(bounds, other_intervals)) {
      content.partial_runs.push_back({role, run, intervals});
    } else {
      content.runs[role].push_back(run);
    }
    return true;
  };
  for (const RunRole role : {kOlderRole, kCandidateRole}) {
    std::erase_if(input_[role], [&](const std::shared_ptr<StoredRun>& run) {
      return !add_part(role, run, unfinished, *finished);
    });
  }
  // An input with accepted runs is wrong, which the digests of the resumed step must still show.
  for (const RunRole role : {kGoalRole, kPrivateRole, kAcceptedRole})
    content.runs[role] = input_[role];
  for (const auto& run : input_[kPreviousRole]) add_part(kPreviousRole, run, unfinished, *finished);
  for (const IntervalSet& part :
       {separate_intervals_, subtract_intervals(*finished, separate_intervals_)}) {
    if (part.empty()) continue;
    const auto intervals = std::make_shared<const IntervalSet>(part);
    const IntervalSet others = subtract_intervals(decode_intervals(header_.covered()), part);
    for (const auto& run : input_[kPreviousRole]) add_part(kPrivateRole, run, intervals, others);
  }
  RunList& candidates = content.runs[kCandidateRole];
  candidates.insert(candidates.end(), completed_runs_.begin(), completed_runs_.end());
  return snapshot;
}

}  // namespace neroli
