#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "runtime/environment.h"
#include "testing/simulation/process.h"

namespace neroli::simulation {

struct Message {
  NodeId sender = 0;
  NodeId receiver = 0;
  Channel channel = Channel::kGather;
  std::string payload;
};

// A copy_count other than 1 violates the Network contract, to test that the violation is detected.
struct MessageAction {
  std::size_t copy_count = 1;
  Duration extra_delay{};  // Also delays the later messages of the same link and channel.
};

// Runs inside send_message, and may modify the payload.
using MessageHook = std::function<MessageAction(Message&)>;

enum class LinkState : std::uint8_t {
  kUp,
  kSilent,  // Messages wait until the link is up again or the connection times out.
  kReset,   // Open connections are reset, and new ones are refused.
};

struct TrafficCounters {
  std::uint64_t message_count = 0;
  std::uint64_t byte_count = 0;
};

// The connections between processes. Each direction of a link is a connection of its own, so either
// can fail alone. An idle connection never times out.
class SimulatedNetwork {
 public:
  explicit SimulatedNetwork(SimulationContext& context);

  // Sets the state of the direction from `sender` to `receiver`. Ignored if they are equal.
  void set_link_state(NodeId sender, NodeId receiver, LinkState state);
  // Sets every link between `side` and the other nodes; if is_one_way, only those out of `side`.
  void partition_nodes(const std::vector<NodeId>& side, LinkState state = LinkState::kSilent,
                       bool is_one_way = false);
  void heal_links();
  // Resets both connections between two nodes once, which loses the messages in flight.
  void reset_connections(NodeId first, NodeId second);
  void set_message_hook(MessageHook hook) { message_hook_ = std::move(hook); }

  // The counters cover messages to other nodes, at the time of sending.
  [[nodiscard]] TrafficCounters get_channel_traffic(Channel channel) const;
  [[nodiscard]] TrafficCounters get_node_traffic(NodeId sender) const;
  // Returns a checksum of the time, endpoints and payload of every message sent so far.
  [[nodiscard]] std::uint64_t get_trace_checksum() const { return trace_checksum_; }

  // The remaining methods are for Simulator and Process.
  void attach_process(NodeId node_id, const std::shared_ptr<Process>& process);
  // Peers see a reset, unless is_powered_off.
  void detach_process(NodeId node_id, bool is_powered_off);
  void send_message(Message message);
  void connect_peer(NodeId sender, NodeId receiver);
  void retry_stalled_connections();

 private:
  struct Connection;
  using ConnectionPointer = std::shared_ptr<Connection>;

  struct Endpoint {
    std::weak_ptr<Process> process;
    bool is_powered_off = false;
    std::map<NodeId, ConnectionPointer> outgoing_connections;
    TrafficCounters traffic;
    Duration transmission_end_time{};  // Of the search data that the node has sent so far.
  };

  ConnectionPointer open_connection(NodeId sender, NodeId receiver);
  ConnectionPointer find_connection(NodeId sender, NodeId receiver);
  void advance_connection(const ConnectionPointer& connection);
  void stall_connection(const ConnectionPointer& connection);
  void fail_connection(const ConnectionPointer& connection);
  void schedule_advance(const ConnectionPointer& connection, Duration delay);
  Duration draw_latency(const Connection& connection);
  // Returns the time at which the last byte of `message` leaves its sender.
  Duration reserve_bandwidth(const Message& message);
  LinkState& get_link_state(NodeId sender, NodeId receiver);

  SimulationContext& context_;
  std::vector<Endpoint> endpoints_;
  std::vector<LinkState> link_states_;
  std::vector<ConnectionPointer> stalled_connections_;
  std::array<TrafficCounters, kChannelCount> channel_traffic_{};
  std::uint64_t trace_checksum_ = 0;
  MessageHook message_hook_;
};

}  // namespace neroli::simulation
