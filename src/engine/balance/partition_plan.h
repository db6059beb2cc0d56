#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "engine/protocol/engine.pb.h"
#include "engine/protocol/exchange_grid.h"
#include "engine/protocol/search_tuning.h"
#include "search/keys/prefix_interval.h"
#include "search/runs/run.h"

namespace neroli {

// A share is a number of positions, as a fraction of a round's frontier in units of 1 /
// kWholeShare.
inline constexpr std::uint32_t kWholeShare = 1U << 22;

// Who owns which prefixes in one round. Every member derives the same partition plan from the
// rounds' summaries, with integer arithmetic. A round reads runs by input_map and sends everything
// that outlives it by output_map, so a range changes its owner together with all its depths.
struct PartitionPlan {
  std::shared_ptr<const PartitionMap> input_map = std::make_shared<PartitionMap>();
  std::shared_ptr<const PartitionMap> output_map = input_map;
  std::uint32_t input_width = 1;  // Every owner is below its map's width.
  std::uint32_t output_width = 1;
  // By slot: the part of the total that this round's offers aim for. Its size is the next
  // output_width.
  std::vector<std::uint32_t> target_shares{kWholeShare};
  // By slot: the load that output_map moves to that slot.
  std::vector<std::uint32_t> incoming_shares{0};
  // While members drain: each slot with a target of 0 gives up 1 / this of its load in this round's
  // offers or moves. Otherwise 0, also for a member that has just joined.
  std::uint32_t drain_round_count = 0;
  // The sum of the shares in the last round's reports.
  std::uint64_t total_share = kWholeShare;
  ExchangeGrid grid;  // Of width max(input_width, output_width).
};

// What the next partition plan depends on, besides the summary.
struct PartitionPlanInput {
  std::uint64_t frontier_size = 0;
  std::uint64_t bytes_per_member = 0;
  std::size_t member_count = 1;
  std::size_t node_count = 1;
  std::uint32_t thread_count = 1;
  std::uint32_t round_cost_percent = 0;  // See SearchState.
  bool is_growing = false;
  bool has_tables = false;
  bool is_reversion = false;           // The next round is one; see conversion_policy.h.
  std::uint64_t work_nanoseconds = 0;  // Of the last step. 0 without tables.
};

// Returns the next round's partition plan: it divides the samples of a reversion, or has the
// driver's moves, or else the offered ranges go to nearby slots that are below their targets. The
// targets follow the frontier's size and the members' capacities.
PartitionPlan advance_partition_plan(const PartitionPlan& partition_plan,
                                     const wire::RoundSummary& summary,
                                     const PartitionPlanInput& input, const SearchTuning& tuning);

// Returns the partition plan of a round in which `width` members have equal targets.
PartitionPlan create_even_partition_plan(std::uint32_t width, std::uint64_t bytes_per_member,
                                         std::size_t node_count, const SearchTuning& tuning);

// Returns the ranges of `slot`, ascending.
std::vector<PrefixInterval> list_owned_intervals(const PartitionMap& map, Slot slot);

// A joining member owns nothing under input_map, so the record omits it.
wire::PartitionPlanRecord encode_partition_plan(const PartitionPlan& partition_plan);
PartitionPlan decode_partition_plan(const wire::PartitionPlanRecord& record);

}  // namespace neroli
