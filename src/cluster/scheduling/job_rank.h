#pragma once

#include <compare>
#include <cstdint>

#include "jobs/job_record.h"

namespace neroli {

// The jobs of a lower class are scheduled first.
struct SchedulingClass {
  int negated_priority = 0;
  bool is_in_pack = false;
  auto operator<=>(const SchedulingClass&) const = default;
};

// Totally orders the jobs that wait for a search slot or for machines.
struct JobRank {
  SchedulingClass scheduling_class;
  std::int64_t submitted_at_us = 0;
  JobId id{};
  auto operator<=>(const JobRank&) const = default;
};

inline JobRank compute_job_rank(const StoredRecord& record) {
  const stored::JobRecord fields = parse_fields(record);
  return {{-fields.priority(), fields.is_in_pack()}, record.submitted_at_us, record.id};
}

}  // namespace neroli
