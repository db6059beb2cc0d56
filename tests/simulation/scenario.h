#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "engine/protocol/search_tuning.h"
#include "testing/simulation/options.h"

namespace neroli::simulation {

enum class FaultKind : std::uint8_t {
  kCrash,
  kPowerOff,
  kEmptyDisk,
  kOldDisk,
  kPause,
  kSlowNode,
  kClockJump,
  kFileDamage,
  kFullDisk,
  kFaultyDisk,
  kFaultyRecordStore,
  kPartition,
  kLinkCut,
  kConnectionReset,
  kFrameLoss,  // Drops or duplicates one search message, which a working network never does.
  kTotalPowerLoss,
  kRoutedRunLoss,  // Removes one run from a frame, as only a bug or faulty memory does.
  kLogLoss,        // Zeroes some segment files.
  kRecordDamage,   // Corrupts a row of the job store. The node restarts at the fault's end.
  kSlowLinks,      // Delays all messages from and to a node.
  kHungRecordStore,
  kUnreadableRecordStore,  // Its data stays intact.
  kCorruptRecordStore,
  kRecordStoreRollback,  // An earlier copy overwrites the store of a running process.
};
inline constexpr std::size_t kFaultKindCount = 24;

const char* get_fault_name(FaultKind kind);

// When faults start.
enum class FaultTrigger : std::uint8_t {
  kAnyTime,        // At random times, and after random messages.
  kSearchMessage,  // After random messages of searches.
  // After replies to node 0, whose messages reach some nodes late. Its writes then stay on a
  // minority for long enough that a node can restart and catch up. Lost disks return quickly.
  kSlowWrite,
  // A few overlapping faults as soon as all nodes are healthy, mostly on a largest minority. Jobs
  // arrive throughout, so some are on a bare majority when the next minority loses its disks.
  kAllHealthy,
};

// Everything that one seed decides before its run starts.
struct Scenario {
  SimulatorOptions options;
  SearchTuning tuning;
  // The capacity of a node's MemoryAccountant, in bytes. That of other nodes is unlimited.
  std::map<NodeId, std::uint64_t> memory_capacities;
  // Replaces tuning.conversion_depth on some nodes, as unequal memory changes a driver's choice.
  std::map<NodeId, std::optional<std::uint64_t>> conversion_depths;
  // These nodes send records of matrices without pruning, merging or coding them.
  std::set<NodeId> loopback_ids;
  std::size_t client_count = 1;
  std::size_t max_job_count = 1;
  Duration workload_duration{};
  bool imports_conflicting_results = false;
  bool deletes_jobs = false;
  bool has_owners = false;            // Two designers submit two thirds of the jobs.
  bool has_bounded_searches = false;  // Jobs force them, or change to them.

  // Empty in a fault-free run. A few kinds at a time reach deeper states than all at once.
  std::vector<FaultKind> fault_kinds;
  std::size_t max_fault_count = 0;
  FaultTrigger fault_trigger = FaultTrigger::kAnyTime;
  // Faults may affect a majority, as long as no store is rolled back.
  bool allows_majority_faults = false;
  // Jobs must finish before the faults of a minority end.
  bool keeps_minority_faults = false;
};

// `node_count` replaces the drawn number of nodes.
Scenario draw_scenario(std::uint64_t seed, std::optional<std::size_t> node_count);
// Makes the exhaustive searches of small puzzles probe their bounds, or change to bounded ones.
void draw_bounded_tuning(Random& random, SearchTuning& tuning);

std::string format_scenario(const Scenario& scenario);

// Returns a value of [min, max] whose logarithm is about uniform. Precondition: 0 < min <= max.
std::uint64_t draw_log_uniform(Random& random, std::uint64_t min, std::uint64_t max);
Duration draw_log_uniform(Random& random, Duration min, Duration max);

}  // namespace neroli::simulation
