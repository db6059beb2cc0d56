#pragma once

#include <cstdint>
#include <optional>

#include "engine/log/log_entry.h"
#include "engine/round/step_cache.h"

namespace neroli {

// One member's input of a running step of matrices, in which the seeds of the finished tasks
// replace what those have read; see seed_snapshot.h. The next step needs both depths of a seed, so
// this snapshot holds almost no run that the search could otherwise free.
class StepCut {
 public:
  // `snapshot` is the whole input. Snapshots are at least `key_interval` read keys apart.
  StepCut(LogEntry snapshot, std::uint64_t key_interval);

  // Precondition: results.output has the whole depth of results.intervals, for all owners.
  void add_results(const StepResults& results);

  // Keeps the private runs of the results so far apart from those of later ones, which a StepCache
  // can then use alone.
  void separate_results();

  // Returns a snapshot that should replace the last one, if one is due. With `is_last`, any further
  // result makes it due.
  std::optional<LogEntry> take_snapshot(bool is_last = false);

 private:
  // Its content_checksum matches the snapshot only if the tasks have read what the snapshot lacks.
  wire::EntryHeader header_;
  RunTable input_;  // Without the runs that only finished tasks need.
  IntervalSet unfinished_intervals_;
  IntervalSet separate_intervals_;
  RunList completed_runs_;
  std::uint64_t key_interval_;
  std::uint64_t read_key_count_ = 0;  // Since the last snapshot.
};

}  // namespace neroli
