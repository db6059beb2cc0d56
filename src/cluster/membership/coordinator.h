#pragma once

#include <compare>
#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "cluster/protocol/messaging.h"
#include "runtime/environment.h"
#include "runtime/gather/gatherer.h"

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

// The failure detector of an elected node. Each heartbeat carries the states that the replies to
// the earlier ones have shown. Must be owned by a std::shared_ptr; destroying it ends the term.
class Coordinator : public std::enable_shared_from_this<Coordinator> {
 public:
  Coordinator(Environment& environment, Gatherer& gatherer, Ballot ballot,
              const std::vector<NodeState>& initial_states, std::function<void()> on_majority_lost);

  // Sends the next heartbeat early, at a bounded rate. The first call starts the heartbeats.
  void request_heartbeat();

  [[nodiscard]] const Ballot& get_ballot() const { return ballot_; }
  [[nodiscard]] bool is_process_ready(NodeId node, BootId boot_id) const;

 private:
  struct Observation {
    NodeState state = NodeState::kDead;
    BootId boot_id = 0;
    std::uint64_t sequence = 0;  // Of the heartbeat that showed it.
  };
  // The last reply of a node.
  struct Contact {
    BootId boot_id = 0;
    TimePoint time;
    TimePoint flapping_until = TimePoint::min();
  };
  struct Round {
    std::uint64_t sequence = 0;
    TimePoint start_time;
    std::size_t follower_count = 0;
  };

  void schedule_heartbeat(TimePoint time);
  void send_heartbeat();
  void handle_reply(Round& round, NodeId node, const GatherReply& reply);
  void finish_round(const Round& round);
  void observe_node(NodeId node, const Observation& observation);

  Environment& environment_;
  Gatherer& gatherer_;
  Ballot ballot_;
  std::function<void()> on_majority_lost_;

  std::vector<Observation> observations_;  // Indexed by NodeId.
  std::vector<Contact> contacts_;          // Indexed by NodeId.
  std::uint64_t sequence_ = 0;
  std::uint64_t majority_sequence_ = 0;  // The last heartbeat that a majority has accepted.
  bool has_finished_round_ = false;
  TimePoint last_heartbeat_time_ = TimePoint::min();
  TimePoint next_heartbeat_time_ = TimePoint::max();
  std::unique_ptr<Timer> heartbeat_timer_;
};

}  // namespace neroli
