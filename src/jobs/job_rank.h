#pragma once

#include <compare>
#include <cstdint>

#include "jobs/record_store.h"

namespace neroli {

// The jobs of a lower class are scheduled first.
struct SchedulingClass {
  int negated_priority = 0;
  bool is_in_pack = false;
  auto operator<=>(const SchedulingClass&) const = default;
};

// Totally orders the jobs that wait for a node's resources or for machines. The least is first.
struct JobRank {
  SchedulingClass scheduling_class;
  std::int64_t submitted_at_us = 0;
  JobId id{};
  auto operator<=>(const JobRank&) const = default;
};

}  // namespace neroli
