#include "net/connection.h"

#include <sys/socket.h>

#include <boost/asio/post.hpp>

#include "base/errors.h"
#include "net/socket_options.h"

namespace neroli {
namespace {

namespace ip = boost::asio::ip;
using boost::system::error_code;

// The most bytes per system call. Also the most that a control message waits behind, once in this
// process and once in the kernel's unsent data.
constexpr std::size_t kBatchSize = kMaxFramePayloadSize;
constexpr std::size_t kReceiveBufferSize = kBatchSize + (std::size_t{16} << 10);
// For name resolution and TCP. It is short, because the interval between SYN packets doubles.
constexpr Duration kConnectTimeout = std::chrono::seconds(10);

}  // namespace

Connection::Connection(ConnectionContext& context)
    : context_(context),
      socket_(context.io_context),
      handshake_timer_(context.io_context),
      decoder_(context.cluster_id) {}

void Connection::dial_address(const NetworkAddress& address) {
  remote_address_ = format_network_address(address);
  set_deadline(kConnectTimeout);
  const std::string host = replace_localhost(address.host);
  if (is_ip_literal(host)) {
    const ip::tcp::endpoint endpoint(ip::make_address(host), address.port);
    post(context_.io_context,
         [self = shared_from_this(), endpoint] { self->connect_endpoint({endpoint}); });
    return;
  }
  context_.resolver.resolve_host(host, [weak_self = weak_from_this(),
                                        port = address.port](const HostResolver::Result& result) {
    const std::shared_ptr<Connection> self = weak_self.lock();
    if (!self) return;
    if (result.error) {
      self->fail_connection(result.error.message());
      return;
    }
    std::vector<ip::tcp::endpoint> endpoints;
    for (const ip::address& ip_address : result.addresses) endpoints.emplace_back(ip_address, port);
    // A Listener prefers IPv4.
    std::ranges::stable_partition(
        endpoints, [](const ip::tcp::endpoint& endpoint) { return endpoint.address().is_v4(); });
    self->connect_endpoint(std::move(endpoints));
  });
}

void Connection::connect_endpoint(std::vector<ip::tcp::endpoint> endpoints) {
  if (is_closed_) return;
  const ip::tcp::endpoint endpoint = endpoints.front();
  endpoints.erase(endpoints.begin());
  socket_ = TcpSocket(context_.io_context);
  // If this fails, async_connect tries it again and reports the error.
  if (error_code error; !socket_.open(endpoint.protocol(), error)) {
    configure_peer_socket(socket_.native_handle(), kBatchSize);
  }
  socket_.async_connect(endpoint, [self = shared_from_this(), endpoints](error_code error) {
    if (!error) {
      self->start_session(TlsRole::kClient);
    } else if (endpoints.empty()) {
      self->fail_connection(error.message());
    } else {
      self->connect_endpoint(endpoints);
    }
  });
}

void Connection::adopt_socket(TcpSocket socket) {
  socket_ = std::move(socket);
  error_code error;
  remote_address_ = socket_.remote_endpoint(error).address().to_string();
  configure_peer_socket(socket_.native_handle(), kBatchSize);
  start_session(TlsRole::kServer);
}

void Connection::set_deadline(Duration timeout) {
  handshake_timer_.expires_after(timeout);
  handshake_timer_.async_wait([self = shared_from_this()](error_code /*error*/) {
    // The deadline may have moved since this wait began.
    if (!self->is_confirmed_ &&
        self->handshake_timer_.expiry() <= std::chrono::steady_clock::now()) {
      self->fail_connection("the handshake timed out");
    }
  });
}

void Connection::start_session(TlsRole role) {
  if (is_closed_) return;
  set_deadline(context_.handshake_timeout);
  tls_session_.emplace(context_.tls_context, role);
  if (role == TlsRole::kClient) process_ciphertext({});
  wait_until_readable();
}

void Connection::confirm_handshake() {
  is_confirmed_ = true;
  handshake_timer_.cancel();
  enable_keep_alive(socket_.native_handle());
}

void Connection::wait_until_readable() {
  if (is_closed_) return;
  socket_.async_wait(TcpSocket::wait_read, [self = shared_from_this()](error_code /*error*/) {
    self->receive_bytes();
    self->wait_until_readable();
  });
}

void Connection::receive_bytes() {
  if (is_closed_) return;
  std::string& buffer = context_.receive_buffer;
  buffer.resize(kReceiveBufferSize);
  delay_tcp_acknowledgements(socket_.native_handle());
  const ssize_t size = ::recv(socket_.native_handle(), buffer.data(), buffer.size(), MSG_DONTWAIT);
  if (size > 0) {
    context_.counters.bytes_received += static_cast<std::size_t>(size);
    process_ciphertext({buffer.data(), static_cast<std::size_t>(size)});
  } else if (size == 0) {
    fail_connection("closed by the peer");
  } else if (errno != EAGAIN && errno != EINTR) {
    fail_connection(std::generic_category().message(errno));
  }
}

void Connection::process_ciphertext(std::string_view ciphertext) {
  try {
    const bool was_established = tls_session_->is_established();
    std::vector<DecodedMessage> messages;
    tls_session_->decrypt_bytes(ciphertext, unsent_ciphertext_, [&](std::string_view plaintext) {
      decoder_.decode_bytes(plaintext, messages);
    });
    if (unsent_ciphertext_.size() > 2 * kBatchSize) {
      throw CorruptDataError("the peer does not read the TLS messages that it requests");
    }
    if (!unsent_ciphertext_.empty()) schedule_flush();
    if (!was_established && tls_session_->is_established()) {
      context_.observer.handle_authentication(*this);
    }
    if (is_confirmed_) context_.observer.handle_contact(*this);
    for (DecodedMessage& message : messages) {
      if (!is_closed_) context_.observer.handle_message(*this, std::move(message));
    }
  } catch (const CorruptDataError& error) {
    fail_connection(error.what(), /*is_rejected=*/true);
  }
}

void Connection::schedule_flush() {
  if (std::exchange(is_flush_pending_, true)) return;
  post(context_.io_context, [self = shared_from_this()] { self->flush_queue(); });
}

void Connection::flush_queue() {
  if (is_closed_) return;
  std::string& ciphertext = context_.ciphertext_buffer;
  ciphertext = unsent_ciphertext_;
  if (ciphertext.size() < kBatchSize && send_queue_.get_byte_count() > 0) {
    std::string& plaintext = context_.plaintext_buffer;
    plaintext.clear();
    send_queue_.pop_frames(context_.cluster_id, kBatchSize - ciphertext.size(), plaintext);
    try {
      tls_session_->encrypt_bytes(plaintext, ciphertext);
    } catch (const CorruptDataError& error) {
      fail_connection(error.what(), /*is_rejected=*/true);
      return;
    }
  }
  delay_tcp_acknowledgements(socket_.native_handle());
  // MSG_MORE holds back a partial last segment, which the next batch fills.
  const bool has_more = send_queue_.get_byte_count() > 0;
  const ssize_t size = ::send(socket_.native_handle(), ciphertext.data(), ciphertext.size(),
                              MSG_DONTWAIT | MSG_NOSIGNAL | (has_more ? MSG_MORE : 0));
  if (size < 0 && errno != EAGAIN && errno != EINTR) {
    fail_connection(std::generic_category().message(errno));
    return;
  }
  const auto sent_size = static_cast<std::size_t>(std::max<ssize_t>(size, 0));
  context_.counters.bytes_sent += sent_size;
  ++context_.counters.write_call_count;
  // Assignment would keep the old capacity.
  ciphertext.substr(sent_size).swap(unsent_ciphertext_);
  is_flush_pending_ = has_more || !unsent_ciphertext_.empty();
  if (is_flush_pending_) {
    socket_.async_wait(TcpSocket::wait_write,
                       [self = shared_from_this()](error_code /*error*/) { self->flush_queue(); });
  }
}

void Connection::close_socket() {
  is_closed_ = true;
  error_code error;
  std::ignore = socket_.close(error);
  handshake_timer_.cancel();
}

void Connection::fail_connection(const std::string& reason, bool is_rejected) {
  if (is_closed_) return;
  close_socket();
  context_.observer.handle_failure(*this, reason, is_rejected);
}

}  // namespace neroli
