#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "cluster/membership/membership.h"
#include "cluster/replication/catch_up_rule.h"
#include "cluster/replication/replica_summary.h"

namespace neroli {

// Returns the nodes that are absent, or whose store does not work, while a live majority has too
// few ready nodes, and otherwise none.
std::vector<NodeId> list_awaited_nodes(const RecordContext& context);

// Makes this node's replica ready after a start or a reset. Each attempt writes a boot record if
// one is due, requests a replica query, merges its replicas and applies choose_catch_up_action.
//
// A superseded process is fenced: it writes no boot record, which would supersede the other process
// in turn, until there has been no sign of that process for 5 s.
class CatchUp {
 public:
  CatchUp(RecordContext context, const Membership& membership);

  // Abandons an obsolete attempt, and starts one if it is needed and can succeed in the current
  // view. Call it whenever the view or the replica's readiness changes.
  void update_attempt();
  // Unless the replica has caught up, the replica queries of the next 30 s need not reach
  // `node_ids`, and the other stores need not be established. That ends with the catch-up, because
  // those nodes can then return and store jobs.
  void recover_without_nodes(std::set<NodeId> node_ids, bool may_bootstrap);

 private:
  // The arguments of recover_without_nodes.
  struct Recovery {
    std::set<NodeId> omitted_ids;
    bool may_bootstrap = false;
  };

  struct Attempt {
    BootId boot_id = 0;                  // Of the replica.
    ConfigurationPointer configuration;  // Another one has other quorums, and ends the attempt.
    std::optional<NodeId> querier_id;    // Set while the replica query is awaited.
    std::optional<Recovery> recovery;
    std::unique_ptr<Timer> timer;
  };

  // Returns a callback that runs `action` unless the current attempt has ended by then.
  template <typename Action>
  auto bind_attempt(Action action);

  [[nodiscard]] NodeId get_querier_id() const;
  [[nodiscard]] bool has_ready_quorum_in_view() const;
  [[nodiscard]] bool has_waited_for_absent_nodes() const;
  [[nodiscard]] bool is_fenced() const;
  void extend_fence();
  void start_attempt();
  void request_replica_query();
  void merge_replica_query(const SummaryResult& replica_query, bool may_omit_absent_nodes);
  // `evidence` has the facts that are the same for each voter set.
  [[nodiscard]] CatchUpAction choose_action(CatchUpEvidence evidence,
                                            const ReplicaSummaries& sources,
                                            bool is_merge_complete) const;
  void apply_action(CatchUpAction action, std::size_t store_count);
  void schedule_retry();
  void end_attempt();

  RecordContext context_;
  const Membership& membership_;
  std::shared_ptr<Attempt> attempt_;
  std::optional<TimePoint> majority_time_;  // Since when a majority is live during the catch-up.
  std::unique_ptr<Timer> absent_node_timer_;
  std::optional<BootId> queried_boot_id_;  // Of the replica that last answered for this node ID.
  std::optional<Recovery> recovery_;
  TimePoint recovery_deadline_;
  bool has_requested_replica_query_ = false;
  TimePoint fence_end_time_;
  Duration retry_delay_{};
};

}  // namespace neroli
