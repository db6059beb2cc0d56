#include "testing/simulation/network.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/crc32c.h"

namespace neroli::simulation {

struct SimulatedNetwork::Connection {
  NodeId sender = 0;
  NodeId receiver = 0;
  std::weak_ptr<Process> sender_process;
  std::weak_ptr<Process> receiver_process;  // Set once is_established.
  bool is_established = false;
  bool is_failed = false;
  bool is_stalled = false;
  bool is_awaiting_retry = false;  // True while it is in stalled_connections_.
  std::uint64_t stall_count = 0;
  std::array<Duration, kChannelCount> last_arrival_times{};
  std::multimap<Duration, Message> messages_by_arrival_time;
};

SimulatedNetwork::SimulatedNetwork(SimulationContext& context)
    : context_(context),
      endpoints_(context.options.node_count),
      link_states_(endpoints_.size() * endpoints_.size(), LinkState::kUp) {}

void SimulatedNetwork::set_link_state(NodeId sender, NodeId receiver, LinkState state) {
  if (sender == receiver) return;
  get_link_state(sender, receiver) = state;
  const ConnectionPointer connection = find_connection(sender, receiver);
  if (!connection) return;
  if (state == LinkState::kReset) fail_connection(connection);
  if (state == LinkState::kUp) schedule_advance(connection, draw_latency(*connection));
}

void SimulatedNetwork::partition_nodes(const std::vector<NodeId>& side, LinkState state,
                                       bool is_one_way) {
  for (NodeId other = 0; other < endpoints_.size(); ++other) {
    if (std::ranges::find(side, other) != side.end()) continue;
    for (const NodeId member : side) {
      set_link_state(member, other, state);
      if (!is_one_way) set_link_state(other, member, state);
    }
  }
}

void SimulatedNetwork::heal_links() {
  std::ranges::fill(link_states_, LinkState::kUp);
  retry_stalled_connections();
}

void SimulatedNetwork::reset_connections(NodeId first, NodeId second) {
  if (first == second) return;
  for (const auto& connection : {find_connection(first, second), find_connection(second, first)}) {
    if (connection) fail_connection(connection);
  }
}

TrafficCounters SimulatedNetwork::get_channel_traffic(Channel channel) const {
  return channel_traffic_.at(static_cast<std::size_t>(channel));
}

TrafficCounters SimulatedNetwork::get_node_traffic(NodeId sender) const {
  return endpoints_.at(sender).traffic;
}

void SimulatedNetwork::attach_process(NodeId node_id, const std::shared_ptr<Process>& process) {
  Endpoint& endpoint = endpoints_.at(node_id);
  // No message of the previous boot may arrive after one of this boot.
  for (const auto& [peer, connection] : endpoint.outgoing_connections) fail_connection(connection);
  endpoint.outgoing_connections.clear();
  endpoint.process = process;
  endpoint.is_powered_off = false;
  endpoint.transmission_end_time = {};
  retry_stalled_connections();
}

void SimulatedNetwork::detach_process(NodeId node_id, bool is_powered_off) {
  Endpoint& endpoint = endpoints_.at(node_id);
  endpoint.process.reset();
  endpoint.is_powered_off = is_powered_off;
  if (is_powered_off) return;
  for (NodeId peer = 0; peer < endpoints_.size(); ++peer) {
    if (get_link_state(node_id, peer) == LinkState::kSilent) continue;
    for (const auto& connection :
         {find_connection(node_id, peer), find_connection(peer, node_id)}) {
      if (!connection) continue;
      context_.events.schedule_event(draw_latency(*connection),
                                     [this, connection] { fail_connection(connection); });
    }
  }
}

void SimulatedNetwork::send_message(Message message) {
  const ConnectionPointer connection = open_connection(message.sender, message.receiver);
  const auto channel_index = static_cast<std::size_t>(message.channel);
  const Duration now = context_.events.get_time();
  if (message.sender != message.receiver) {
    for (TrafficCounters* counters :
         {&channel_traffic_.at(channel_index), &endpoints_[message.sender].traffic}) {
      ++counters->message_count;
      counters->byte_count += message.payload.size();
    }
  }
  constexpr std::uint64_t kChecksumMultiplier = 0x9e3779b97f4a7c15;
  trace_checksum_ = trace_checksum_ * kChecksumMultiplier + now.count() + message.receiver +
                    compute_crc32c(message.payload);

  const MessageAction action = message_hook_ ? message_hook_(message) : MessageAction{};
  if (connection->is_failed || action.copy_count == 0) return;
  Duration& arrival_time = connection->last_arrival_times.at(channel_index);
  arrival_time = std::max(
      arrival_time, reserve_bandwidth(message) + draw_latency(*connection) + action.extra_delay);
  for (std::size_t copy_index = 1; copy_index < action.copy_count; ++copy_index) {
    connection->messages_by_arrival_time.emplace(arrival_time, message);
  }
  connection->messages_by_arrival_time.emplace(arrival_time, std::move(message));
  schedule_advance(connection, arrival_time - now);
}

void SimulatedNetwork::connect_peer(NodeId sender, NodeId receiver) {
  if (find_connection(sender, receiver)) return;
  const ConnectionPointer connection = open_connection(sender, receiver);
  schedule_advance(connection, draw_latency(*connection));
}

void SimulatedNetwork::retry_stalled_connections() {
  for (const ConnectionPointer& connection : std::exchange(stalled_connections_, {})) {
    connection->is_awaiting_retry = false;
    if (!connection->is_failed) schedule_advance(connection, draw_latency(*connection));
  }
}

SimulatedNetwork::ConnectionPointer SimulatedNetwork::open_connection(NodeId sender,
                                                                      NodeId receiver) {
  CHECK(receiver < endpoints_.size(), "receiver={} is out of range, node_count={}", receiver,
        endpoints_.size());
  ConnectionPointer& connection = endpoints_[sender].outgoing_connections[receiver];
  if (!connection) {
    connection = std::make_shared<Connection>();
    connection->sender = sender;
    connection->receiver = receiver;
    connection->sender_process = endpoints_[sender].process;
  }
  return connection;
}

SimulatedNetwork::ConnectionPointer SimulatedNetwork::find_connection(NodeId sender,
                                                                      NodeId receiver) {
  const auto& connections = endpoints_.at(sender).outgoing_connections;
  const auto entry = connections.find(receiver);
  return entry == connections.end() ? nullptr : entry->second;
}

void SimulatedNetwork::advance_connection(const ConnectionPointer& connection) {
  auto& messages = connection->messages_by_arrival_time;
  if (connection->is_failed || (connection->is_established && messages.empty())) return;
  const Endpoint& endpoint = endpoints_[connection->receiver];
  const std::shared_ptr<Process> process = endpoint.process.lock();
  const LinkState state = get_link_state(connection->sender, connection->receiver);
  const bool is_handshake_blocked = !connection->is_established && process && process->is_paused();
  if (state == LinkState::kSilent || endpoint.is_powered_off || is_handshake_blocked) {
    stall_connection(connection);
    return;
  }
  if (state == LinkState::kReset || !process ||
      (connection->is_established && connection->receiver_process.expired())) {
    fail_connection(connection);
    return;
  }
  connection->is_stalled = false;
  connection->is_established = true;
  connection->receiver_process = process;
  while (!messages.empty() && messages.begin()->first <= context_.events.get_time()) {
    Message message = std::move(messages.extract(messages.begin()).mapped());
    process->deliver_message(message.sender, message.channel, std::move(message.payload));
  }
}

void SimulatedNetwork::stall_connection(const ConnectionPointer& connection) {
  if (!std::exchange(connection->is_awaiting_retry, true)) {
    stalled_connections_.push_back(connection);
  }
  if (std::exchange(connection->is_stalled, true)) return;
  context_.events.schedule_event(
      context_.options.connection_timeout.draw_sample(context_.random),
      [this, connection, stall_count = ++connection->stall_count] {
        if (connection->is_stalled && connection->stall_count == stall_count) {
          fail_connection(connection);
        }
      });
}

void SimulatedNetwork::fail_connection(const ConnectionPointer& connection) {
  if (std::exchange(connection->is_failed, true)) return;
  connection->messages_by_arrival_time.clear();
  // Until the sender learns of the failure, it keeps sending on the failed connection.
  context_.events.schedule_event(draw_latency(*connection), [this, connection] {
    const std::shared_ptr<Process> process = connection->sender_process.lock();
    if (!process) return;
    process->dispatch_input([this, connection, &sender = *process] {
      endpoints_[connection->sender].outgoing_connections.erase(connection->receiver);
      sender.run_disconnect_handlers(connection->receiver);
    });
  });
  if (get_link_state(connection->sender, connection->receiver) == LinkState::kSilent) return;
  context_.events.schedule_event(draw_latency(*connection), [connection] {
    const std::shared_ptr<Process> process = connection->receiver_process.lock();
    if (!process) return;
    process->dispatch_input([&receiver = *process, peer = connection->sender] {
      receiver.run_disconnect_handlers(peer);
    });
  });
}

void SimulatedNetwork::schedule_advance(const ConnectionPointer& connection, Duration delay) {
  context_.events.schedule_event(delay, [this, connection] { advance_connection(connection); });
}

Duration SimulatedNetwork::draw_latency(const Connection& connection) {
  if (connection.sender == connection.receiver) return context_.random.draw_duration(0us, 20us);
  const std::shared_ptr<Process> sender = connection.sender_process.lock();
  return context_.options.message_latency.draw_sample(context_.random) *
         (sender ? sender->get_slowdown_factor() : 1);
}

Duration SimulatedNetwork::reserve_bandwidth(const Message& message) {
  const Duration now = context_.events.get_time();
  if (message.channel != Channel::kSearchData || message.sender == message.receiver) return now;
  Duration& end_time = endpoints_[message.sender].transmission_end_time;
  end_time =
      std::max(end_time, now) + context_.options.link_time_per_byte * std::ssize(message.payload);
  return end_time;
}

LinkState& SimulatedNetwork::get_link_state(NodeId sender, NodeId receiver) {
  return link_states_.at(sender * endpoints_.size() + receiver);
}

}  // namespace neroli::simulation
