#pragma once

#include <cstddef>
#include <cstdint>

namespace neroli {

// What a node knows about one voter set after it has merged a replica query. A source is another
// node of the set that answered both rounds under one boot ID, is not superseded, and whose records
// are merged.
struct CatchUpEvidence {
  std::size_t node_count = 0;
  std::size_t source_count = 0;
  std::size_t ready_source_count = 0;
  std::size_t marked_source_count = 0;
  std::size_t established_source_count = 0;
  // The absent nodes have had time to start, and every node that has answered is merged.
  bool has_waited_for_absent_nodes = false;
  // The operator has named every other node that is no source in `cluster recover` or `bootstrap`.
  bool is_recovering = false;
  bool has_offered_boot_record = false;
  bool has_complete_history = false;
  bool is_empty = false;  // The store has neither job records nor boot records.
  bool has_job_records = true;
  bool is_established = false;
  bool is_voter = true;       // This node is in the set.
  bool may_bootstrap = true;  // The cluster's files or the operator say that it is new.
};

enum class CatchUpAction : std::uint8_t {
  kRetry,
  // The node stays unready: a majority of the stores is not established.
  kWaitForOperator,
  // The node marks its store and becomes ready.
  kFinishFromReadyNodes,
  kFinishFromAllNodes,
  kFinishFromMarkedStores,
  kFinishFromRemainingNodes,
  // The two steps that found a cluster. The node stays unready.
  kWriteBootstrapHistoryFlag,
  kWriteBootstrapBootRecord,  // With the mark, if the store lacks it.
};

// The catch-up rule of docs/job-records.md. Performs no I/O.
CatchUpAction choose_catch_up_action(const CatchUpEvidence& evidence);

[[nodiscard]] constexpr bool is_finishing_action(CatchUpAction action) {
  return action >= CatchUpAction::kFinishFromReadyNodes &&
         action <= CatchUpAction::kFinishFromRemainingNodes;
}

}  // namespace neroli
