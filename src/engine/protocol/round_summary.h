#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "engine/protocol/engine.pb.h"
#include "search/keys/prefix_interval.h"
#include "search/runs/run_role.h"

namespace neroli {

// Indices into the `counters` of a RoundSummary and a SearchState.
enum Counter : std::uint8_t {
  kExpandedCounter,  // Positions.
  kExpandedRecordCounter,
  kPendingRecordCounter,
  kSuccessorCounter,
  kSentSuccessorCounter,
  kMessageCounter,
  kByteCounter,
  kCopiedByteCounter,  // Log entries that were sent for checkpoints, replays and handovers.
  kSpilledByteCounter,
  kGoalCounter,
  kFullLogCounter,
  kSaveMicrosecondCounter,
  kCopyMicrosecondCounter,  // The duration of the large transfers of copies.
  kTimedCopyByteCounter,    // Their bytes, before compression.
  kFreeDiskByteCounter,     // Meaningful only in the summary of one round.
  kSharedExpansionCounter,  // In rounds of several members.
  kPaddedExpansionCounter,  // The same, had every member expanded as much as the busiest.
  kRecoveryCounter,
  kLateExpansionCounter,  // By tasks that ended after their attempt.
  kSampledPositionCounter,
  kSampledNeighborCounter,
  kOutputByteCounter,  // The runs that the depth steps wrote.
  kLookaheadMicrosecondCounter,
  kElapsedMicrosecondCounter,  // Of the rounds, on the driver.
  kCopiedCheckpointCounter,    // Members whose part of the pending checkpoint has a second copy.
  kCachedExpansionCounter,     // The part of kExpandedCounter that a StepCache holds.
  kSearchMicrosecondCounter,   // kElapsedMicrosecondCounter without the waits; see SearchTime.
  kWorkerFailureCounter,       // Attempts that a worker has ended.
  kMassLossCounter,            // Recoveries on fewer than half as many members.
  kNodeCheckpointCounter,      // The part of kCopiedCheckpointCounter that a node stores.
  kCopyingCounter,             // Members that are copying entries while a checkpoint is pending.
  kLogGapCounter,              // Members for which SearchLog::has_gap holds.
  kNewStartCounter,            // Starts at depth 0 with Invite.discards_search.
  kTaskMicrosecondCounter,     // Processor time, in rounds of several members.
};

// An absent element reads as zero.
using SumList = google::protobuf::RepeatedField<std::uint64_t>;

std::uint64_t get_sum(const SumList& sums, int index);
void add_sum(SumList& sums, int index, std::uint64_t value);
void add_sums(SumList& sums, const SumList& addends, int first_index = 0);

KeyDigest get_digest(const SumList& digests, RunRole role);
void add_digest(SumList& digests, RunRole role, const KeyDigest& digest);
void clear_digest(SumList& digests, RunRole role);

// Counts stay below 2^63, so that clients can hold them in signed 64-bit integers.
inline constexpr std::uint64_t kMaxPositionCount = (std::uint64_t{1} << 63) - 1;
// Returns the sum, or kMaxPositionCount + 1 if it is greater.
std::uint64_t add_position_counts(std::uint64_t left, std::uint64_t right);
void add_depth_count(wire::RoundSummary& summary, std::uint64_t depth,
                     std::uint64_t position_count);

// Merges the sums of two ComponentHashers, of which either can be empty.
void add_component_sums(SumList& sums, std::span<const std::uint64_t> other_sums);
std::span<const std::uint64_t> get_span(const SumList& sums);

// Returns the lesser value of min_pruned_length, where 0 stands for none.
std::uint64_t merge_pruned_lengths(std::uint64_t left, std::uint64_t right);

void append_interval(wire::IntervalList& list, const PrefixInterval& interval, std::uint32_t value);

// Ignores zeros, which mean "not measured". Returns 1 if there is no other value.
std::uint64_t find_median(const google::protobuf::RepeatedField<std::uint32_t>& values);

// Merges the report of later slots into `summary`.
void merge_summary(wire::RoundSummary& summary, const wire::RoundSummary& later);

// Moves the fields that travel only to the driver out of `summary`. No SearchState or PartitionPlan
// may depend on them.
wire::RoundSummary take_driver_fields(wire::RoundSummary& summary);

// Returns what the StepTasks of `summary` have found, and all its counters.
wire::RoundSummary extract_step_results(const wire::RoundSummary& summary);

// Keeps only the selected keys with the least `goal_delay`.
void add_selected_keys(wire::RoundSummary& summary, std::span<const std::uint64_t> keys,
                       std::uint32_t goal_delay);

}  // namespace neroli
