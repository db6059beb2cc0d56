#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <string>

#include "jobs/job_record.h"
#include "runtime/roster.h"

// The holder record lists the machines that can keep a job's content although no deletion reaches
// them: removed nodes, and workers, which can leave at any time. It has the form of a claim record,
// and each change raises its generation.
namespace neroli {

// Identifies jobs by their submission times, which their tombstones keep. It can include more jobs
// than were added.
struct SubmissionRange {
  std::int64_t min_time_us = INT64_MAX;
  std::int64_t max_time_us = INT64_MIN;

  [[nodiscard]] bool is_empty() const { return min_time_us > max_time_us; }
  [[nodiscard]] bool contains_range(const SubmissionRange& other) const {
    return min_time_us <= other.min_time_us && other.max_time_us <= max_time_us;
  }
  void add_range(const SubmissionRange& other) {
    min_time_us = std::min(min_time_us, other.min_time_us);
    max_time_us = std::max(max_time_us, other.max_time_us);
  }
  bool operator==(const SubmissionRange&) const = default;
};

struct HolderList {
  struct WorkerEntry {
    NodeId id = 0;  // Of the last process with this directory.
    SubmissionRange jobs;
    bool operator==(const WorkerEntry&) const = default;
  };

  // A removed node without an entry can hold any job, and one with an empty range holds none.
  std::map<NodeId, SubmissionRange> removed_nodes;
  // By data directory, because a worker that restarts has a new ID. No range is empty.
  std::map<std::string, WorkerEntry> workers;

  bool operator==(const HolderList&) const = default;
};

// No job has this ID.
inline constexpr JobId kHolderRecordId{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1};

Record create_holder_record(const HolderList& holders, std::uint32_t generation);
// Returns an empty list for a null record.
HolderList decode_holder_record(const Record& record);

}  // namespace neroli
