#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "engine/balance/load_profile.h"
#include "engine/balance/partition_plan.h"
#include "engine/balance/unit_moves.h"
#include "search/step/depth_stepper.h"

namespace neroli {

inline constexpr float kMicrosecondsPerTableLoad = 2;
// What a sent byte costs each of two members, including its coding and its logging.
inline constexpr std::uint64_t kNanosecondsPerByte = 7;

// Returns true if a widening divides all units anew. Moving most of them one at a time would
// separate them from their neighbors.
constexpr bool is_partition_replaced(std::size_t old_owner_count, std::size_t owner_count) {
  return 2 * owner_count >= 3 * old_owner_count;
}

// Returns true if the members report the work of each unit in the step of `state`.
bool is_unit_report_due(const wire::SearchState& state);

// The result changes only if `member_count` changes by a large factor.
std::size_t choose_unit_count(std::size_t member_count);

// Returns the first prefixes of up to `unit_count` units with about equal table loads, from 0.
std::vector<KeyWord> list_unit_prefixes(const LoadProfile& table_loads, std::size_t unit_count);

// Adds the ascending `work` of a task to `summary`, as sums by unit.
void report_unit_work(std::span<const KeyWord> unit_prefixes, std::span<const PrefixWork> work,
                      wire::RoundSummary& summary);

// Chooses the owners of a representation with tables. Only the driver has one, and its moves reach
// the members in its report, so they need not be reproducible. Not thread-safe.
class UnitBalancer {
 public:
  UnitBalancer(const LoadProfile& table_loads, std::size_t unit_count);

  // Does nothing unless `summary`, the merged report on `depth`, has the work of units. Only
  // copies it, for the next plan_moves.
  void add_summary(std::uint64_t depth, const wire::RoundSummary& summary);

  // Returns false if plan_moves has nothing new to decide from.
  [[nodiscard]] bool is_plan_due(const PartitionPlan& plan) const;
  // Returns an owner for every prefix, as if no member had any tables.
  wire::IntervalList plan_partition(std::span<const std::uint32_t> target_shares,
                                    bool has_complementary_halves);
  // Returns the intervals of plan.output_map that should change their owners, and the new ones.
  wire::IntervalList plan_moves(const PartitionPlan& plan, const SearchTuning& tuning,
                                bool has_complementary_halves = false);

 private:
  [[nodiscard]] PrefixInterval get_interval(std::size_t index) const;
  void apply_report();
  // Gives the units their owners in `map`, and their forecasts.
  void update_units(const PartitionMap& map);
  // Returns the units that `map` does not give wholly to their owners.
  wire::IntervalList list_moves(const PartitionMap& map);

  std::vector<KeyWord> unit_prefixes_;
  std::vector<Unit> units_;
  WorkForecast forecast_;
  std::uint64_t report_count_ = 0;
  wire::RoundSummary report_;  // The fields about units, until apply_report.
  std::uint64_t report_depth_ = 0;
  std::vector<std::uint64_t> thaw_counts_;  // By unit: the report_count_ from which it may move.
  std::size_t owner_count_ = 0;             // The slots with a share, in the last plan.
};

}  // namespace neroli
