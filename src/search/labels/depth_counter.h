#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "search/labels/column_automaton.h"

namespace neroli::labels {

// Counts saturate at this value, which is beyond the engine's limit.
inline constexpr std::uint64_t kSaturatedCount = std::uint64_t{1} << 63;

inline std::uint64_t add_counts(std::uint64_t left, std::uint64_t right) {
  return right >= kSaturatedCount - left ? kSaturatedCount : left + right;
}

inline std::uint64_t multiply_counts(std::uint64_t left, std::uint64_t right) {
  std::uint64_t product = 0;
  return __builtin_mul_overflow(left, right, &product) || product > kSaturatedCount
             ? kSaturatedCount
             : product;
}

// Returns the saturated size of the record of a label with `states`.
inline std::uint64_t count_positions(const ColumnAutomaton& automaton,
                                     std::span<const StateId> states) {
  std::uint64_t count = 1;
  for (const StateId state : states) {
    count = multiply_counts(count, automaton.get_state(state).placement_count);
  }
  return count;
}

// Counts the positions of records by depth. Not thread-safe, and unusable after an exception.
class DepthCounter {
 public:
  virtual ~DepthCounter() = default;

  // Adds the number of positions to which their record's labels give depth d to
  // histogram[d - first_depth]. Precondition: all those elements exist.
  virtual void count_records(std::span<const RecordLabels> records, int first_depth,
                             std::span<std::uint64_t> histogram) = 0;
};

// `automaton` must outlive the result.
std::unique_ptr<DepthCounter> create_depth_counter(const ColumnAutomaton& automaton);

}  // namespace neroli::labels
