#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/membership/coordinator.h"
#include "cluster/protocol/messaging.h"
#include "jobs/job_service.h"
#include "runtime/environment.h"
#include "runtime/gather/gatherer.h"

namespace neroli {

// Elects a coordinator and follows the view of the nodes that its heartbeats carry. Only speed
// depends on either, so votes are not binding and nothing is stored. A worker only follows: where a
// node would campaign, it asks to be listed.
class Membership {
 public:
  struct Listener {
    std::function<bool()> is_ready;
    // Runs after a change of the view or the coordinator, and at every heartbeat.
    std::function<void()> on_view_updated;
    std::function<bool()> is_opening_store = nullptr;  // Null means false.
    // Only on a worker. It runs before each request to `node` to be listed, and calls
    // `send_request` unless the worker must stay unlisted.
    std::function<void(NodeId node, std::function<void()> send_request)> prepare_join = nullptr;
  };

  Membership(Environment& environment, Gatherer& gatherer, JobMetrics& metrics, Listener listener);

  // Replaces Environment::configuration if `configuration` is newer. If that omits this node, it
  // calls Environment::on_removal instead, and the node then ignores the others' gathers.
  void adopt_configuration(const ConfigurationPointer& configuration);

  // Call it when Listener::is_ready has changed.
  void announce_readiness();

  // Returns std::nullopt unless a coordinator was heard recently.
  [[nodiscard]] std::optional<NodeId> get_coordinator_id() const;
  [[nodiscard]] bool is_coordinator() const { return get_coordinator_id() == environment_.node_id; }
  [[nodiscard]] const Ballot& get_ballot() const { return ballot_; }

  [[nodiscard]] NodeState get_state(NodeId node) const;
  // Returns the nodes whose state is at least `min_state`.
  [[nodiscard]] std::vector<NodeId> list_nodes(NodeState min_state) const;
  [[nodiscard]] bool has_quorum(NodeState min_state) const {
    return environment_.configuration->is_quorum(list_nodes(min_state));
  }
  // Returns the live nodes and workers, by their positions in the roster.
  [[nodiscard]] std::vector<NodeId> list_live_machines() const;
  // The same without the nodes that can exit without a handover: the provisional ones, and those
  // that still open their job store.
  [[nodiscard]] std::vector<NodeId> list_search_machines() const;
  // Returns true if this node coordinates and `node` last replied as ready under `boot_id`.
  [[nodiscard]] bool is_process_ready(NodeId node, BootId boot_id) const;

  // The number of machines that the large jobs could use. Only the coordinator can set it.
  [[nodiscard]] std::uint32_t get_useful_machine_count() const { return useful_machine_count_; }
  void set_useful_machine_count(std::uint32_t count) {
    if (coordinator_) coordinator_->set_useful_machine_count(count);
  }

  // Passes those of `nodes` that reply in time and are ready.
  void ping_nodes(std::vector<NodeId> nodes, Duration timeout,
                  std::function<void(std::map<NodeId, BootId>)> callback);

  // Returns the lowest memory limit of any node, as far as it is known.
  [[nodiscard]] std::uint64_t get_min_memory_bytes() const;
  // Returns the last known memory capacity of each node ID, live or not, or 0 if there is none.
  [[nodiscard]] const std::vector<std::uint64_t>& get_capacities() const { return capacities_; }
  // Takes the capacities that are unknown from those of an earlier process.
  void add_capacities(const std::vector<std::uint64_t>& capacities);
  // Returns the capacity of a node or worker. It is UINT64_MAX unless this node coordinates and
  // knows it.
  [[nodiscard]] std::uint64_t get_machine_capacity(NodeId machine_id) const {
    return coordinator_ ? coordinator_->get_capacity_bytes(machine_id) : UINT64_MAX;
  }

 private:
  wire::MembershipReply handle_request(NodeId origin, const wire::MembershipRequest& request);
  bool accept_heartbeat(NodeId origin, const wire::Heartbeat& heartbeat);
  bool grant_vote(const wire::VoteRequest& request);
  void handle_disconnect(NodeId peer);
  void check_coordinator();
  void request_heartbeat();
  void notify_node(NodeId node, const wire::MembershipRequest& request);
  void request_join(std::size_t attempt_count);
  void set_roster(std::uint64_t roster_id, std::vector<Worker> workers);

  [[nodiscard]] bool has_heard_coordinator(Duration period) const;
  [[nodiscard]] std::size_t get_rank(const std::vector<NodeId>& candidates) const;
  void schedule_campaign(Duration delay);
  void start_campaign(std::optional<Ballot> failed_ballot);
  void finish_campaign(const GatherReplies& replies, bool is_won);
  void step_down();
  void abandon_term();
  void set_view(std::vector<NodeState> view);
  void update_dead_nodes();

  Environment& environment_;
  Gatherer& gatherer_;
  JobMetrics& metrics_;
  Listener listener_;

  std::vector<NodeState> view_;  // Indexed by the positions of Environment::roster.
  std::set<NodeId> opening_node_ids_;
  std::uint64_t roster_id_ = 0;
  std::uint32_t useful_machine_count_ = 0;
  std::uint64_t min_memory_bytes_ = UINT64_MAX;  // From the heartbeats.
  std::vector<std::uint64_t> capacities_ =
      std::vector<std::uint64_t>(environment_.configuration->get_next_node_id());
  std::map<NodeId, TimePoint> next_hint_times_;  // Until then, a peer's disconnects are ignored.
  Ballot ballot_;                                // Of the last accepted heartbeat.
  std::optional<NodeId> coordinator_id_;
  std::uint64_t heartbeat_sequence_ = 0;
  std::uint64_t heartbeat_count_ = 0;
  std::optional<TimePoint> heartbeat_time_;  // Absent once the coordinator is known to be gone.
  std::uint64_t max_term_ = 0;
  bool is_removed_ = false;

  std::shared_ptr<Coordinator> coordinator_;  // While this node sends the heartbeats.
  Duration campaign_interval_;
  std::unique_ptr<Timer> election_timer_;
  std::unique_ptr<Timer> check_timer_;
};

}  // namespace neroli
