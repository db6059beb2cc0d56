#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "runtime/environment.h"

namespace neroli {

// A replay of this share of the work so far takes at least half as long as a new start.
inline constexpr double kMinWideReplayShare = 1.0 / 3;

// Why a node cannot store its part of a search.
struct StorageFault {
  std::string detail;
  bool is_read_error = false;
  bool is_repeated = false;  // Without progress of the search in between.
};

// What the driver of a job knows about one node.
struct NodeCondition {
  std::uint64_t capacity_bytes = UINT64_MAX;  // Of its MemoryAccountant; the default is unknown.
  bool is_reachable = false;
  bool is_ready = false;     // It can store records.
  bool is_leaving = false;   // It should take no work, as after a retirement.
  bool is_stopping = false;  // Its process is about to end.
  std::optional<StorageFault> storage_fault = std::nullopt;
  Duration absence_time{};  // For which it has been down or unready.
  bool is_removed = false;  // From the configuration. Such an element only fills a gap in the IDs.
};

struct RecoverySituation {
  std::vector<NodeCondition> nodes;  // By node ID. Workers cannot drive, and are omitted.
  NodeId driver_id = 0;
  std::uint64_t min_capacity_bytes = 0;  // For the job's tables or solution count.
  std::string memory_error = {};         // If no node has that much.
  // If set, the job can continue with less memory, and waits at most this long for a larger node.
  std::optional<Duration> fallback_delay = std::nullopt;
  // The history: how long the job has waited for a larger node, and for a working disk.
  Duration memory_wait_time{};
  Duration storage_wait_time{};
  // Other machines, such as workers, can take all ranges of a driver whose disk is full.
  bool can_driver_idle = false;
  // By an estimate, the other machines cannot hold the runs of those whose disks are full.
  bool lacks_room = false;
  double replayed_share = 0;  // Of the work so far, if the last attempt has ended in its replay.
  // A replay or the absence of a machine can have filled the disks.
  bool is_disturbed = false;
  std::uint64_t new_start_count = 0;  // Of earlier decisions for kStartAgain.
  Duration total_retry_delay{};       // Unlike storage_wait_time, without the search in between.
  Duration search_time{};             // That a new start would discard.
  // The attempts since the last progress whose data was inconsistent, and the last one's cause.
  std::uint32_t mismatch_count = 0;
  std::string mismatch_detail = {};
};

enum class RecoveryAction : std::uint8_t {
  kRun,
  kHandOver,
  kWaitForStorage,
  kStartAgain,         // At depth 0, on all machines, and with empty disks.
  kWaitForRestart,     // Of a larger node. The wait is short, so the search stays started.
  kWaitForLargerNode,  // The job holds no resources meanwhile.
  kFail,
};

struct RecoveryDecision {
  RecoveryAction action = RecoveryAction::kRun;
  std::string message = {};                // The reason of a wait, or the error.
  std::vector<NodeId> successor_ids = {};  // With kHandOver: the nodes that are fittest.
};

// Decides how a job continues on its driver. The fittest node drives. Fitness is, in this order:
// being able to run the job, having min_capacity_bytes, not stopping, and not leaving. If that node
// is unable, the job waits for a repair or an absent node, and fails once neither can be expected.
// No node takes the ranges of a full one unless it has the room, or the job would otherwise fail.
// Full disks fail only a search that is undisturbed, or that has had three new starts. A job also
// fails if its attempts keep ending in a mismatch. Performs no I/O and reads no clock.
RecoveryDecision decide_recovery(const RecoverySituation& situation);

// One way for a search to reach its newest state again: the members replay the lost parts of some
// state's input, and search on from there. A new start has no replay. Work has any one unit.
struct Resumption {
  std::uint64_t replayed_work = 0;
  std::uint64_t repeated_work = 0;
};

// Returns the work of ordinary rounds that takes as long as `resumption`.
std::uint64_t estimate_cost(const Resumption& resumption);

// Returns the index of the cheapest of `resumptions` if it costs over `min_saving` less than the
// first, and otherwise 0. Precondition: there is one.
std::size_t choose_resumption(std::span<const Resumption> resumptions, std::uint64_t min_saving);

}  // namespace neroli
