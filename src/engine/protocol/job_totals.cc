#include "engine/protocol/job_totals.h"

#include <algorithm>
#include <utility>

namespace neroli {

bool is_later_search(const wire::JobTotals& totals, const wire::JobTotals& other) {
  return totals.has_analysis() && (!other.has_analysis() || totals.analysis().removals_size() <
                                                                other.analysis().removals_size());
}

bool merge_totals(wire::JobTotals& totals, const wire::JobTotals& other) {
  if (totals.job_digest() != 0 && totals.job_digest() != other.job_digest()) return false;
  bool has_changed = false;
  const auto choose_max = [&](auto value, auto other_value) {
    has_changed |= value < other_value;
    return std::max(value, other_value);
  };
  const std::uint64_t search_microseconds =
      choose_max(totals.search_microseconds(), other.search_microseconds());
  if (totals.job_digest() == 0 || is_later_search(other, totals)) {
    totals = other;
    has_changed = true;
  } else if (!is_later_search(totals, other)) {
    totals.set_recovery_count(choose_max(totals.recovery_count(), other.recovery_count()));
    totals.set_expanded_count(choose_max(totals.expanded_count(), other.expanded_count()));
    totals.set_new_start_count(choose_max(totals.new_start_count(), other.new_start_count()));
    const auto get_rank = [](const wire::JobTotals& ranked) {
      return std::pair(ranked.mismatches().progress(), ranked.mismatches().count());
    };
    if (get_rank(totals) < get_rank(other)) {
      *totals.mutable_mismatches() = other.mismatches();
      has_changed = true;
    }
  }
  totals.set_search_microseconds(search_microseconds);
  return has_changed;
}

}  // namespace neroli
