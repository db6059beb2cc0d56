#pragma once

#include <compare>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "cluster/protocol/messaging.h"
#include "runtime/environment.h"
#include "runtime/gather/gatherer.h"
#include "runtime/roster.h"

namespace neroli {

inline constexpr Duration kHeartbeatInterval = std::chrono::milliseconds(600);

enum class NodeState : std::uint8_t {
  kDead,
  kLive,
  kReady,  // Live, caught up and able to store records.
};

// Identifies one coordinator's term. Nodes follow the highest ballot that they hear.
struct Ballot {
  std::uint64_t term = 0;
  std::uint64_t random_id = 0;
  auto operator<=>(const Ballot&) const = default;
};

inline Ballot decode_ballot(const wire::Ballot& ballot) {
  return {ballot.term(), ballot.random_id()};
}

inline void encode_ballot(const Ballot& ballot, wire::Ballot& encoded) {
  encoded.set_term(ballot.term);
  encoded.set_random_id(ballot.random_id);
}

inline void encode_worker(const Worker& worker, wire::Worker& encoded) {
  encoded.set_id(worker.id);
  encoded.set_address(worker.address);
  encoded.set_directory_id(worker.directory_id);
}

inline Worker decode_worker(const wire::Worker& encoded) {
  return {encoded.id(), encoded.address(), encoded.directory_id()};
}

// The failure detector of an elected node, which also lists the workers. Each heartbeat carries the
// states that the replies to the earlier ones have shown. Must be owned by a std::shared_ptr;
// destroying it ends the term.
class Coordinator : public std::enable_shared_from_this<Coordinator> {
 public:
  struct Listener {
    std::function<void()> on_majority_lost;
    // Its pauses keep this node from telling whether a silent machine is dead.
    std::function<void()> on_too_slow;
    // Must replace Environment::roster.
    std::function<void(std::uint64_t roster_id, std::vector<Worker>)> on_roster_changed;
  };

  // `initial_states` is indexed by the positions of environment.roster, whose ID is `roster_id`.
  Coordinator(Environment& environment, Gatherer& gatherer, Ballot ballot, std::uint64_t roster_id,
              const std::vector<NodeState>& initial_states, Listener listener);

  // Call it after Environment::configuration and the roster have been replaced.
  void handle_configuration_change();
  // Lists `worker` until it has been silent for a few seconds.
  void add_worker(const Worker& worker);
  // Returns UINT64_MAX if the machine has not replied.
  [[nodiscard]] std::uint64_t get_capacity_bytes(NodeId machine_id) const {
    const auto contact = contacts_.find(machine_id);
    return contact != contacts_.end() ? contact->second.capacity_bytes : UINT64_MAX;
  }
  void set_useful_machine_count(std::uint32_t count) { useful_machine_count_ = count; }

  // Sends the next heartbeat early, at a bounded rate. The first call starts the heartbeats.
  void request_heartbeat();

  [[nodiscard]] const Ballot& get_ballot() const { return ballot_; }
  [[nodiscard]] bool is_process_ready(NodeId node, BootId boot_id) const;

 private:
  struct Observation {
    NodeState state = NodeState::kDead;
    BootId boot_id = 0;
    std::uint64_t sequence = 0;  // Of the heartbeat that showed it.
    bool is_opening_store = false;
  };
  // The last reply of a node.
  struct Contact {
    BootId boot_id = 0;
    TimePoint time;
    TimePoint flapping_until = TimePoint::min();
    std::uint64_t capacity_bytes = UINT64_MAX;
  };
  struct Round {
    std::uint64_t sequence = 0;
    TimePoint start_time;
    Duration timeout{};
    std::uint64_t roster_id = 0;
    ConfigurationPointer configuration;
    std::vector<NodeId> follower_ids{};
  };

  void schedule_heartbeat(TimePoint time);
  void send_heartbeat();
  wire::MembershipRequest create_heartbeat();
  void remove_silent_workers();
  void handle_reply(Round& round, NodeId node, const GatherReply& reply);
  void finish_round(const Round& round);
  // Returns true if a machine that is not dead has answered no heartbeat after `sequence`.
  [[nodiscard]] bool has_silent_machine(std::uint64_t sequence) const;
  void remove_worker(Worker& worker);
  void observe_node(NodeId node, const Observation& observation);

  Environment& environment_;
  Gatherer& gatherer_;
  Ballot ballot_;
  Listener listener_;

  std::vector<Worker> workers_;  // The roster of the next heartbeat.
  std::uint64_t roster_id_;
  bool sends_roster_ = true;
  std::uint32_t useful_machine_count_ = 0;
  std::map<NodeId, std::uint64_t> memory_limits_;  // The last memory_bytes of each node.
  // For Heartbeat.capacities. A node's own report replaces what others know of it.
  std::vector<std::uint64_t> capacities_ =
      std::vector<std::uint64_t>(environment_.configuration->get_next_node_id());
  std::uint64_t sent_capacity_sum_ = 0;
  bool sends_capacities_ = true;
  // Both have an entry for each node and each of workers_.
  std::map<NodeId, Observation> observations_;
  std::map<NodeId, Contact> contacts_;
  std::uint64_t sequence_ = 0;
  std::uint64_t majority_sequence_ = 0;  // The last heartbeat that a majority has accepted.
  // The last heartbeat before the first round that ended late, unless one has ended in time since.
  std::optional<std::uint64_t> late_sequence_;
  bool has_finished_round_ = false;
  TimePoint last_heartbeat_time_ = TimePoint::min();
  TimePoint next_heartbeat_time_ = TimePoint::max();
  std::unique_ptr<Timer> heartbeat_timer_;
};

}  // namespace neroli
