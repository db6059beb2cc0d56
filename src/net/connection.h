#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <memory>
#include <optional>
#include <string>

#include "net/frame.h"
#include "net/host_resolver.h"
#include "net/listener.h"
#include "net/send_queue.h"
#include "net/tcp_network.h"
#include "net/tls_session.h"

namespace neroli {

class Connection;

// No method is called for a closed connection, or inside a call of a Connection method.
class ConnectionObserver {
 public:
  virtual ~ConnectionObserver() = default;
  // The TLS handshake has completed.
  virtual void handle_authentication(Connection& connection) = 0;

  // Runs for each read after the handshake, before the messages that it completes.
  virtual void handle_contact(Connection& connection) = 0;
  // Closes the connection by throwing CorruptDataError.
  virtual void handle_message(Connection& connection, DecodedMessage message) = 0;
  // The connection has closed itself. `is_rejected`: the remote end violated the protocol.
  virtual void handle_failure(Connection& connection, const std::string& reason,
                              bool is_rejected) = 0;
};

// What the connections of one node share. The buffers are used by one connection at a time, so an
// idle connection holds none.
struct ConnectionContext {
  boost::asio::io_context& io_context;
  ConnectionObserver& observer;
  const TlsContext& tls_context;
  HostResolver& resolver;
  NetworkCounters& counters;
  std::uint64_t cluster_id = 0;
  Duration handshake_timeout{};
  std::string receive_buffer{};
  std::string plaintext_buffer{};
  std::string ciphertext_buffer{};
};

// One TCP connection that carries frames over TLS. Pending operations keep it alive.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  explicit Connection(ConnectionContext& context);

  // Call one of these two, once. The connection fails unless confirm_handshake follows within the
  // context's handshake_timeout after TCP has connected.
  void dial_address(const NetworkAddress& address);
  void adopt_socket(TcpSocket socket);

  // From then on, the kernel probes the idle connection, and fails it if there is no answer. So a
  // partition, a reboot or a firewall leaves no connection that only one end has.
  void confirm_handshake();

  // After adding to the queue, call schedule_flush. Everything that is queued until the event loop
  // gets to the flush leaves in one write.
  SendQueue& get_send_queue() { return send_queue_; }
  void schedule_flush();

  // Closes the socket without notifying the observer. The send queue keeps its messages.
  void close_socket();

  [[nodiscard]] const std::string& get_remote_address() const { return remote_address_; }
  [[nodiscard]] bool has_verified_key() const {
    return tls_session_ && tls_session_->has_verified_key();
  }

  std::optional<NodeId> peer_id;  // Set by the observer.

 private:
  void set_deadline(Duration timeout);
  void connect_endpoint(std::vector<boost::asio::ip::tcp::endpoint> endpoints);
  void start_session(TlsRole role);
  void wait_until_readable();
  void receive_bytes();
  void process_ciphertext(std::string_view ciphertext);
  void flush_queue();
  void fail_connection(const std::string& reason, bool is_rejected = false);

  ConnectionContext& context_;
  TcpSocket socket_;
  boost::asio::steady_timer handshake_timer_;
  std::string remote_address_;
  std::optional<TlsSession> tls_session_;
  FrameDecoder decoder_;
  SendQueue send_queue_;
  std::string unsent_ciphertext_;
  bool is_confirmed_ = false;
  bool is_flush_pending_ = false;
  bool is_closed_ = false;
};

}  // namespace neroli
