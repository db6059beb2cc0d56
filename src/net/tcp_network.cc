#include "net/tcp_network.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <map>
#include <utility>

#include "base/errors.h"
#include "base/probe.h"
#include "net/connection.h"
#include "net/socket_options.h"
#include "runtime/roster.h"

namespace neroli {
namespace {

using SteadyClock = std::chrono::steady_clock;

// Bounds the rate of a protocol that answers each refusal with another message.
constexpr Duration kMinDialInterval = std::chrono::milliseconds(5);
constexpr Duration kMinRedialDelay = std::chrono::milliseconds(250);
constexpr Duration kMaxRedialDelay = std::chrono::seconds(2);
constexpr Duration kRejectionLogInterval = std::chrono::seconds(10);
// While workers join, the grid changes its shape, and with that every neighbor.
constexpr Duration kRosterStabilityDelay = std::chrono::milliseconds(500);
// Unidentified inbound connections beyond one per node.
constexpr std::size_t kSpareInboundCount = 64;
// An acknowledgement travels with the next message to its peer. It is sent alone for this many
// bytes, or after one to two intervals. They exceed the engine's max_frame_size and
// max_acknowledgement_delay, so that the engine's own reply to a frame carries it.
constexpr std::size_t kMaxUnacknowledgedBytes = std::size_t{1} << 20;
constexpr Duration kAcknowledgementInterval = std::chrono::milliseconds(1500);
// A machine that has left the roster can still dial, and repeat messages that have arrived.
constexpr Duration kUnlistedPeerLifetime = std::chrono::minutes(1);

enum class LinkState : std::uint8_t { kClosed, kDialing, kHelloSent, kOpen };

// The messages of kDataStream that have arrived from one boot of a peer.
struct DataReceipt {
  std::uint64_t connection_sequence = 0;  // The number of the open connection's next message.
  std::uint64_t new_sequence = 0;         // A message with a lower number is a duplicate.
  std::size_t unacknowledged_bytes = 0;   // Positive while an acknowledgement is owed.
  bool is_overdue = false;                // It was owed at the last acknowledgement interval.
};

struct Peer {
  Peer(boost::asio::io_context& io_context, std::uint64_t first_sequence)
      : waiting_messages(first_sequence), dial_timer(io_context) {}

  SendQueue& get_send_queue() {
    return state == LinkState::kOpen ? connection->get_send_queue() : waiting_messages;
  }

  LinkState state = LinkState::kClosed;
  std::shared_ptr<Connection> connection;  // Null if and only if kClosed.
  SendQueue waiting_messages;              // Empty if kOpen.
  Hello hello;                             // The peer's hello of the last open connection.
  DataReceipt receipt;                     // Of the boot of `hello`.
  bool is_resending = false;  // It has kept messages of a failed connection, and none has arrived.
  SteadyClock::time_point close_time;
  SteadyClock::time_point backlog_start_time;  // Valid while its send queue has a backlog.
  bool is_neighbor = false;
  bool was_lost = false;
  std::uint64_t dial_count = 0;
  SteadyClock::time_point last_dial_time;
  Duration redial_delay = kMinRedialDelay;
  bool is_dial_scheduled = false;
  boost::asio::steady_timer dial_timer;
};

class PeerNetwork final : public TcpNetwork, private ConnectionObserver {
 public:
  PeerNetwork(boost::asio::io_context& io_context, TcpNetworkOptions options)
      : options_(std::move(options)),
        listener_(io_context,
                  options_.bind_address ? *options_.bind_address
                                        : options_.addresses.at(options_.node_id),
                  options_.listener_descriptor),
        tls_context_(options_.secret),
        resolver_(io_context),
        context_{.io_context = io_context,
                 .observer = *this,
                 .tls_context = tls_context_,
                 .resolver = resolver_,
                 .counters = counters_,
                 .cluster_id = options_.cluster_id,
                 .handshake_timeout = options_.handshake_timeout},
        roster_(options_.configuration),
        neighbor_timer_(io_context),
        acknowledgement_timer_(io_context) {
    enlarge_receive_window(listener_.get_descriptor());
    listener_.start_accepting([this](TcpSocket socket) { accept_socket(std::move(socket)); });
    connect_neighbors();
  }

  void set_roster(const Roster& roster) override {
    const Roster previous = std::exchange(roster_, roster);
    const SteadyClock::time_point now = SteadyClock::now();
    std::erase_if(peers_, [&](const auto& entry) {
      const auto& [peer_id, peer] = entry;
      if (roster_.find_position(peer_id)) return false;
      // A worker connects before it is listed.
      if (!previous.find_position(peer_id))
        return peer.state == LinkState::kClosed && now - peer.close_time > kUnlistedPeerLifetime;
      get_peer(peer_id).is_neighbor = false;
      drop_link_and_notify(peer_id, "the worker has left");
      return false;
    });
    neighbor_timer_.expires_after(kRosterStabilityDelay);
    neighbor_timer_.async_wait([this](boost::system::error_code error) {
      if (!error) connect_neighbors();
    });
  }

  void send_message(NodeId receiver, Channel channel, std::string message) override {
    const auto stream = static_cast<std::size_t>(channel);
    if (receiver == options_.node_id) {
      post(context_.io_context, [this, stream, message = std::move(message)]() mutable {
        deliver_own_message(stream, std::move(message));
      });
      return;
    }
    ++counters_.messages_sent;
    Peer& peer = get_peer(receiver);
    limit_backlogs(peer, message.size());
    SendQueue& queue = peer.get_send_queue();
    const MemoryAccountant& accountant = options_.memory_accountant;
    if (queue.get_byte_count() > accountant.get_headroom_bytes() &&
        message.size() > accountant.get_available_bytes(MemoryClass::kTransient)) {
      record_probe("net.send_queue_overflow");
      drop_link_and_notify(receiver, "the send queue is full");
      return;
    }
    MemoryReservation reservation = accountant.charge_bytes(message.size());
    queue.push_message(stream, std::move(message), std::move(reservation));
    if (peer.state == LinkState::kOpen) {
      send_owed_acknowledgement(peer);
      peer.connection->schedule_flush();
    } else {
      connect_peer(receiver);
    }
  }

  void connect_peer(NodeId peer_id) override {
    if (peer_id == options_.node_id) return;
    schedule_dial(peer_id, get_peer(peer_id).last_dial_time + kMinDialInterval);
  }

  void set_message_handler(Channel channel, MessageHandler handler) override {
    message_handlers_.at(static_cast<std::size_t>(channel)) = std::move(handler);
  }

  [[nodiscard]] const Hello* find_hello(NodeId peer_id) const override {
    const auto peer = peers_.find(peer_id);
    return peer != peers_.end() && peer->second.state == LinkState::kOpen ? &peer->second.hello
                                                                          : nullptr;
  }

  void add_disconnect_handler(DisconnectHandler handler) override {
    disconnect_handlers_.push_back(std::move(handler));
  }

  void set_secret(std::string_view secret) override {
    if (!tls_context_.set_secret(secret)) return;
    for (const auto& connection : std::exchange(inbound_connections_, {})) {
      connection->close_socket();
    }
    for (const auto& [peer_id, peer] : peers_) {
      if (peer.state != LinkState::kClosed) drop_link_and_notify(peer_id, "the secret has changed");
    }
  }

  void set_contact_handler(ContactHandler handler) override {
    contact_handler_ = std::move(handler);
  }

  [[nodiscard]] const NetworkCounters& get_counters() const override { return counters_; }

 private:
  // A new entry's numbers exceed those that an erased entry for `peer_id` has used.
  Peer& get_peer(NodeId peer_id) {
    return peers_.try_emplace(peer_id, context_.io_context, counters_.messages_sent).first->second;
  }

  void connect_neighbors() {
    for (auto& [peer_id, peer] : peers_) peer.is_neighbor = false;
    for (const NodeId peer_id : roster_.list_neighbors(options_.node_id)) {
      Peer& peer = get_peer(peer_id);
      peer.is_neighbor = true;
      if (peer.state == LinkState::kClosed) dial_peer(peer_id);
    }
  }

  [[nodiscard]] std::optional<NetworkAddress> find_address(NodeId peer_id) const {
    if (const ConfiguredNode* node = roster_.get_configuration().find_node(peer_id)) {
      const auto address = options_.addresses.find(peer_id);
      return address != options_.addresses.end() ? address->second
                                                 : parse_network_address(node->peer_address);
    }
    const Worker* const worker = roster_.find_worker(peer_id);
    if (worker == nullptr) return std::nullopt;
    return parse_network_address(worker->address);
  }

  void schedule_dial(NodeId peer_id, SteadyClock::time_point dial_time) {
    Peer& peer = get_peer(peer_id);
    if (peer.state != LinkState::kClosed) return;
    if (peer.is_dial_scheduled && peer.dial_timer.expiry() <= dial_time) return;
    peer.is_dial_scheduled = true;
    peer.dial_timer.expires_at(dial_time);
    peer.dial_timer.async_wait([this, peer_id](boost::system::error_code error) {
      if (error) return;
      get_peer(peer_id).is_dial_scheduled = false;
      if (get_peer(peer_id).state == LinkState::kClosed) dial_peer(peer_id);
    });
  }

  void dial_peer(NodeId peer_id) {
    Peer& peer = get_peer(peer_id);
    peer.last_dial_time = SteadyClock::now();
    const std::optional<NetworkAddress> address = find_address(peer_id);
    if (!address) {
      drop_link(peer_id, "its address is unknown");
      return notify_disconnect(peer_id);
    }
    enforce_socket_limit();
    peer.state = LinkState::kDialing;
    ++peer.dial_count;
    peer.connection = std::make_shared<Connection>(context_);
    peer.connection->peer_id = peer_id;
    peer.connection->dial_address(*address);
  }

  void accept_socket(TcpSocket socket) {
    if (inbound_connections_.size() >= roster_.get_size() + kSpareInboundCount) {
      evict_inbound_connection();
    }
    enforce_socket_limit();
    inbound_connections_.push_back(std::make_shared<Connection>(context_));
    inbound_connections_.back()->adopt_socket(std::move(socket));
  }

  // Closes the oldest unidentified connection of the address that has the most, and prefers those
  // that have not used the secret. So a peer completes its handshake during a flood.
  void evict_inbound_connection() {
    std::map<std::string_view, std::size_t> counts;
    for (const auto& connection : inbound_connections_) ++counts[connection->get_remote_address()];
    Connection& connection =
        **std::ranges::max_element(inbound_connections_, {}, [&](const auto& candidate) {
          return std::pair(!candidate->has_verified_key(),
                           counts.at(candidate->get_remote_address()));
        });
    ++counters_.rejected_connection_count;
    take_inbound_connection(connection)->close_socket();
  }

  // If one more socket would exceed the limit, closes that of a worker that is not listed, or else
  // an unidentified one, or else that of a listed worker.
  void enforce_socket_limit() {
    const std::size_t node_count = roster_.get_configuration().get_nodes().size();
    const std::size_t max_count =
        node_count + std::min(std::max(options_.preferred_additional_socket_count,
                                       roster_.get_workers().size() + kSpareInboundCount),
                              options_.max_additional_socket_count);
    if (peers_.size() + inbound_connections_.size() < max_count) return;
    std::size_t socket_count = inbound_connections_.size();
    std::optional<NodeId> listed_id;
    std::optional<NodeId> unlisted_id;
    for (const auto& [peer_id, peer] : peers_) {
      if (peer.state == LinkState::kClosed) continue;
      ++socket_count;
      if (!roster_.get_configuration().contains(peer_id))
        (roster_.find_position(peer_id) ? listed_id : unlisted_id) = peer_id;
    }
    if (socket_count < max_count) return;
    if (!unlisted_id && !inbound_connections_.empty()) return evict_inbound_connection();
    if (const std::optional<NodeId> worker_id = unlisted_id ? unlisted_id : listed_id) {
      drop_link_and_notify(*worker_id, "the limit on open files leaves no socket for it");
    }
  }

  std::shared_ptr<Connection> take_inbound_connection(Connection& connection) {
    std::shared_ptr<Connection> owner = connection.shared_from_this();
    std::erase(inbound_connections_, owner);
    return owner;
  }

  void send_hello(NodeId peer_id) {
    Peer& peer = get_peer(peer_id);
    Hello hello{.sender = options_.node_id,
                .receiver = peer_id,
                .boot_id = options_.boot_id,
                .dial_count = peer.dial_count,
                .first_sequence = peer.get_send_queue().get_first_sequence()};
    if (const auto own = options_.addresses.find(hello.sender); own != options_.addresses.end()) {
      hello.peer_address = format_network_address(own->second);
      hello.http_address = options_.http_address;
    }
    peer.connection->get_send_queue().push_message(kHelloStream, encode_hello(hello));
    peer.connection->schedule_flush();
  }

  void handle_authentication(Connection& connection) override {
    if (!connection.peer_id) return;
    get_peer(*connection.peer_id).state = LinkState::kHelloSent;
    send_hello(*connection.peer_id);
  }

  void handle_contact(Connection& connection) override {
    if (contact_handler_ && connection.peer_id) contact_handler_(*connection.peer_id);
  }

  void handle_message(Connection& connection, DecodedMessage message) override {
    const std::optional<NodeId> peer_id = connection.peer_id;
    const bool is_open = peer_id && get_peer(*peer_id).state == LinkState::kOpen;
    if (is_open == (message.stream == kHelloStream)) {
      throw CorruptDataError("a connection must carry exactly one hello, as its first message");
    }
    if (is_open) return handle_link_message(*peer_id, std::move(message));
    const Hello hello = decode_hello(message.payload);
    // A worker restarts under a new ID, and its peers dial the old one until they learn that.
    if (!peer_id && hello.receiver != options_.node_id &&
        std::min(hello.receiver, options_.node_id) >= kMinWorkerId) {
      return take_inbound_connection(connection)->close_socket();
    }
    // An unlisted node is accepted: either it or this one has an older configuration.
    if (hello.receiver != options_.node_id || hello.sender == options_.node_id ||
        hello.sender != peer_id.value_or(hello.sender)) {
      throw CorruptDataError(
          fmt::format("unexpected hello from node {} to node {}: check the peer addresses",
                      hello.sender, hello.receiver));
    }
    if (peer_id) {
      open_link(hello);
    } else {
      handle_inbound_hello(connection, hello);
    }
  }

  void handle_link_message(NodeId peer_id, DecodedMessage message) {
    Peer& peer = get_peer(peer_id);
    if (message.stream == kAcknowledgementStream) {
      peer.get_send_queue().acknowledge_messages(decode_acknowledgement(message.payload));
      peer.is_resending = false;
      return;
    }
    if (message.stream == kDataStream && !count_data_message(peer, message.payload.size())) {
      record_probe("net.duplicate_message");
      return;
    }
    ++counters_.messages_received;
    const MessageHandler& handler = message_handlers_[message.stream];
    if (handler) handler(peer_id, std::move(message.payload));
  }

  // Returns false for a message that an earlier connection has delivered.
  bool count_data_message(Peer& peer, std::size_t byte_count) {
    DataReceipt& receipt = peer.receipt;
    const bool is_new = receipt.connection_sequence++ >= receipt.new_sequence;
    if (is_new) receipt.new_sequence = receipt.connection_sequence;
    receipt.unacknowledged_bytes += kFrameHeaderSize + byte_count;
    if (receipt.unacknowledged_bytes >= kMaxUnacknowledgedBytes) {
      send_owed_acknowledgement(peer);
    } else {
      schedule_acknowledgements();
    }
    return is_new;
  }

  static void send_owed_acknowledgement(Peer& peer) {
    DataReceipt& receipt = peer.receipt;
    if (std::exchange(receipt.unacknowledged_bytes, 0) == 0) return;
    receipt.is_overdue = false;
    peer.get_send_queue().push_message(kAcknowledgementStream,
                                       encode_acknowledgement(receipt.connection_sequence));
    peer.connection->schedule_flush();
  }

  void schedule_acknowledgements() {
    if (std::exchange(is_acknowledgement_scheduled_, true)) return;
    acknowledgement_timer_.expires_after(kAcknowledgementInterval);
    acknowledgement_timer_.async_wait([this](boost::system::error_code error) {
      if (error) return;
      is_acknowledgement_scheduled_ = false;
      for (auto& [peer_id, peer] : peers_) {
        if (peer.receipt.unacknowledged_bytes == 0) continue;
        if (std::exchange(peer.receipt.is_overdue, true)) {
          send_owed_acknowledgement(peer);
        } else {
          schedule_acknowledgements();
        }
      }
    });
  }

  // When two nodes dial each other, both must choose the same connection without seeing a failure.
  // A connection that loses gets no reply, and its dialer closes it.
  void handle_inbound_hello(Connection& connection, const Hello& hello) {
    Peer& peer = get_peer(hello.sender);
    const bool is_own_dial_preferred =
        peer.state == LinkState::kHelloSent && options_.node_id < hello.sender;
    const bool is_abandoned =
        hello.boot_id == peer.hello.boot_id && hello.dial_count <= peer.hello.dial_count;
    if (is_own_dial_preferred || is_abandoned) {
      record_probe("net.simultaneous_dial");
      return;
    }
    const bool was_open = peer.state == LinkState::kOpen;
    if (was_open) {
      drop_link(hello.sender, "replaced by a new connection", /*may_resend=*/true);
    } else if (peer.connection) {
      peer.connection->close_socket();
    }
    peer.connection = take_inbound_connection(connection);
    connection.peer_id = hello.sender;
    open_link(hello);
    send_hello(hello.sender);
    if (was_open) notify_disconnect(hello.sender);
  }

  void open_link(const Hello& hello) {
    Peer& peer = get_peer(hello.sender);
    peer.state = LinkState::kOpen;
    if (hello.boot_id != peer.hello.boot_id) peer.receipt = {};
    peer.receipt.connection_sequence = hello.first_sequence;
    peer.hello = hello;
    peer.redial_delay = kMinRedialDelay;
    peer.connection->confirm_handshake();
    peer.connection->get_send_queue() = std::exchange(peer.waiting_messages, SendQueue());
    if (peer.connection->get_send_queue().get_byte_count() > 0) peer.connection->schedule_flush();
    ++counters_.connected_peer_count;
    spdlog::log(peer.was_lost ? spdlog::level::info : spdlog::level::debug, "connected to node {}",
                hello.sender);
  }

  void handle_failure(Connection& connection, const std::string& reason,
                      bool is_rejected) override {
    if (is_rejected) {
      ++counters_.rejected_connection_count;
      if (SteadyClock::now() >= next_rejection_log_time_) {
        next_rejection_log_time_ = SteadyClock::now() + kRejectionLogInterval;
        spdlog::warn("rejected a connection with {}: {}", connection.get_remote_address(), reason);
      }
    }
    if (const std::optional<NodeId> peer_id = connection.peer_id) {
      drop_link(*peer_id, reason, /*may_resend=*/true);
      notify_disconnect(*peer_id);
    } else {
      take_inbound_connection(connection);
    }
  }

  // Closes the peer's connection and discards its messages. With `may_resend`, those of kDataStream
  // get one further connection if this one was open.
  void drop_link(NodeId peer_id, const std::string& reason, bool may_resend = false) {
    Peer& peer = get_peer(peer_id);
    const bool was_open = peer.state == LinkState::kOpen;
    if (was_open) {
      peer.waiting_messages = std::exchange(peer.get_send_queue(), SendQueue());
      --counters_.connected_peer_count;
      ++counters_.lost_connection_count;
      peer.was_lost = true;
      spdlog::info("lost the connection to node {}: {}", peer_id, reason);
    } else {
      spdlog::debug("cannot connect to node {}: {}", peer_id, reason);
    }
    if (peer.connection) std::exchange(peer.connection, nullptr)->close_socket();
    peer.state = LinkState::kClosed;
    peer.close_time = SteadyClock::now();
    peer.receipt = {.new_sequence = peer.receipt.new_sequence};
    if (may_resend && was_open && !peer.is_resending) {
      peer.waiting_messages.rewind_data_messages();
    } else {
      peer.waiting_messages.discard_messages();
    }
    peer.is_resending = peer.waiting_messages.get_byte_count() > 0;
    if (peer.is_resending) connect_peer(peer_id);
    if (peer.is_neighbor) {
      schedule_dial(peer_id, SteadyClock::now() + peer.redial_delay);
      peer.redial_delay = std::min(2 * peer.redial_delay, kMaxRedialDelay);
    }
  }

  // While memory is short, all paused or slow peers together can hold only half of the headroom.
  // The protocols repair what the closed connection loses.
  void limit_backlogs(Peer& receiver, std::size_t added_bytes) {
    constexpr Duration kStallTimeout = std::chrono::seconds(1);
    const SteadyClock::time_point now = SteadyClock::now();
    if (receiver.get_send_queue().get_backlog_bytes() == 0) receiver.backlog_start_time = now;
    const MemoryAccountant& accountant = options_.memory_accountant;
    if (now - receiver.backlog_start_time < kStallTimeout ||
        added_bytes <= accountant.get_available_bytes(MemoryClass::kEvictable))
      return;
    std::size_t total_bytes = 0;
    std::pair<std::size_t, NodeId> longest_backlog;
    for (auto& [peer_id, peer] : peers_) {
      if (now - peer.backlog_start_time < kStallTimeout) continue;
      const std::size_t byte_count = peer.get_send_queue().get_backlog_bytes();
      total_bytes += byte_count;
      longest_backlog = std::max(longest_backlog, {byte_count, peer_id});
    }
    if (total_bytes > accountant.get_headroom_bytes() / 2)
      drop_link_and_notify(longest_backlog.second, "the peer does not keep up with its messages");
  }

  // The handlers run in a later turn of the event loop.
  void drop_link_and_notify(NodeId peer_id, const std::string& reason) {
    drop_link(peer_id, reason);
    post(context_.io_context, [this, peer_id] { notify_disconnect(peer_id); });
  }

  void notify_disconnect(NodeId peer_id) {
    // A copy, because a handler may add another.
    for (const DisconnectHandler& handler : std::vector(disconnect_handlers_)) handler(peer_id);
  }

  void deliver_own_message(std::size_t stream, std::string message) {
    try {
      const MessageHandler& handler = message_handlers_[stream];
      if (handler) handler(options_.node_id, std::move(message));
    } catch (const CorruptDataError& error) {
      spdlog::warn("discarded a message from this node to itself: {}", error.what());
    }
  }

  TcpNetworkOptions options_;
  Listener listener_;
  TlsContext tls_context_;
  HostResolver resolver_;
  NetworkCounters counters_;
  ConnectionContext context_;
  Roster roster_;
  boost::asio::steady_timer neighbor_timer_;
  boost::asio::steady_timer acknowledgement_timer_;
  bool is_acknowledgement_scheduled_ = false;
  std::map<NodeId, Peer> peers_;
  std::vector<std::shared_ptr<Connection>> inbound_connections_;  // Unidentified; oldest first.
  std::array<MessageHandler, kChannelCount> message_handlers_;
  std::vector<DisconnectHandler> disconnect_handlers_;
  ContactHandler contact_handler_;
  SteadyClock::time_point next_rejection_log_time_;
};

}  // namespace

std::unique_ptr<TcpNetwork> create_tcp_network(boost::asio::io_context& io_context,
                                               TcpNetworkOptions options) {
  return std::make_unique<PeerNetwork>(io_context, std::move(options));
}

}  // namespace neroli
