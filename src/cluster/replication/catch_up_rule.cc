#include "cluster/replication/catch_up_rule.h"

namespace neroli {

CatchUpAction choose_catch_up_action(const CatchUpEvidence& evidence) {
  const std::size_t majority_size = evidence.node_count / 2 + 1;
  const std::size_t quorum_size = (evidence.node_count + 1) / 2;  // Intersects every majority.
  const std::size_t store_count = evidence.source_count + (evidence.is_voter ? 1 : 0);
  const std::size_t marked_count =
      evidence.marked_source_count + (evidence.is_voter && evidence.has_complete_history ? 1 : 0);
  const bool has_all_nodes = store_count == evidence.node_count ||
                             (evidence.is_recovering && store_count >= majority_size);

  if (evidence.has_corrupt_store && has_all_nodes && !evidence.has_job_records) {
    // The marks of a minority without boot records are those of empty bootstrapping nodes.
    const std::size_t min_marked_count = evidence.is_empty ? majority_size : 1;
    if (marked_count < min_marked_count) return CatchUpAction::kRefuseNewCluster;
  }
  if (evidence.has_offered_boot_record) {
    if (evidence.ready_source_count >= quorum_size) return CatchUpAction::kFinishFromReadyNodes;
    if (store_count == evidence.node_count) return CatchUpAction::kFinishFromAllNodes;
    if (evidence.has_waited_for_absent_nodes && marked_count >= majority_size) {
      return CatchUpAction::kFinishFromMarkedStores;
    }
    if (has_all_nodes) return CatchUpAction::kFinishFromRemainingNodes;
  }
  if (!evidence.is_empty || evidence.has_corrupt_store || !evidence.may_bootstrap)
    return CatchUpAction::kRetry;
  const bool may_bootstrap =
      has_all_nodes || (evidence.has_waited_for_absent_nodes && store_count >= majority_size);
  if (!evidence.has_complete_history && !may_bootstrap) return CatchUpAction::kRetry;
  // A boot record ends the bootstrap on every store that it reaches, so a majority is marked first.
  if (evidence.marked_source_count + 1 >= majority_size) {
    return CatchUpAction::kWriteBootstrapBootRecord;
  }
  return evidence.has_complete_history ? CatchUpAction::kRetry
                                       : CatchUpAction::kWriteBootstrapHistoryFlag;
}

}  // namespace neroli
