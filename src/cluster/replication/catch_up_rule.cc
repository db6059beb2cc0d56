#include "cluster/replication/catch_up_rule.h"

namespace neroli {

CatchUpAction choose_catch_up_action(const CatchUpEvidence& evidence) {
  const std::size_t majority_size = evidence.node_count / 2 + 1;
  const std::size_t quorum_size = (evidence.node_count + 1) / 2;  // Intersects every majority.
  const std::size_t store_count = evidence.source_count + (evidence.is_voter ? 1 : 0);
  const std::size_t marked_count =
      evidence.marked_source_count + (evidence.is_voter && evidence.has_complete_history ? 1 : 0);
  const std::size_t established_count =
      evidence.established_source_count + (evidence.is_voter && evidence.is_established ? 1 : 0);
  const bool is_recovering = evidence.is_recovering && store_count >= majority_size;
  const bool has_all_nodes = store_count == evidence.node_count;

  if (evidence.has_offered_boot_record) {
    if (evidence.ready_source_count >= quorum_size) return CatchUpAction::kFinishFromReadyNodes;
    if (has_all_nodes && established_count >= quorum_size)
      return CatchUpAction::kFinishFromAllNodes;
    if (evidence.has_waited_for_absent_nodes && marked_count >= majority_size) {
      return CatchUpAction::kFinishFromMarkedStores;
    }
    if (is_recovering) return CatchUpAction::kFinishFromRemainingNodes;
    // The bootstrap has lost a marked store after its first boot record.
    if (has_all_nodes && evidence.may_bootstrap && !evidence.has_job_records) {
      return evidence.is_established ? CatchUpAction::kRetry
                                     : CatchUpAction::kWriteBootstrapHistoryFlag;
    }
  }
  if (!evidence.is_empty || !evidence.is_voter || !evidence.may_bootstrap) {
    return store_count - established_count >= majority_size ? CatchUpAction::kWaitForOperator
                                                            : CatchUpAction::kRetry;
  }
  const bool may_bootstrap = has_all_nodes || is_recovering ||
                             (evidence.has_waited_for_absent_nodes && store_count >= majority_size);
  if (!evidence.has_complete_history && !may_bootstrap) return CatchUpAction::kRetry;
  // A boot record ends the bootstrap on every store that it reaches, so a majority is marked first.
  if (evidence.marked_source_count + 1 >= majority_size) {
    return CatchUpAction::kWriteBootstrapBootRecord;
  }
  return evidence.has_complete_history ? CatchUpAction::kRetry
                                       : CatchUpAction::kWriteBootstrapHistoryFlag;
}

}  // namespace neroli
