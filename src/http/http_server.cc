#include "http/http_server.h"

#include <fmt/core.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <list>

#include <ctime>

#include "base/errors.h"
#include "http/http_stream.h"
#include "net/certificate.h"
#include "net/openssl_support.h"
#include "storage/file_descriptor.h"

namespace neroli {
namespace {

namespace http = boost::beast::http;
namespace ssl = boost::asio::ssl;
using boost::system::error_code;
using std::chrono::steady_clock;

constexpr std::uint32_t kMaxHeaderSize = 16U << 10;
// A parsed field takes about 80 bytes, however short it is.
constexpr std::ptrdiff_t kMaxHeaderFieldCount = 256;
constexpr std::size_t kHeaderReadSize = 1024;
// Also bounds chunk extensions and trailers, which Beast's own limits do not cover.
constexpr std::size_t kMaxBufferSize = std::size_t{64} << 10;
// Searches can overdraw the accountant. A batch must still be able to read or cancel their jobs.
constexpr std::size_t kGuaranteedTotalBodySize = std::size_t{512} << 10;
constexpr std::chrono::seconds kDrainTimeout{2};
constexpr std::chrono::milliseconds kDisconnectPollInterval{250};
constexpr std::chrono::milliseconds kAcceptPollInterval{2};
constexpr std::string_view kContinueResponse = "HTTP/1.1 100 Continue\r\n\r\n";

// Returns the count of bytes that the peer has acknowledged, or 0 on an error.
std::uint64_t read_acknowledged_byte_count(TcpSocket& socket) {
  // Linux's tcp_info up to tcpi_bytes_acked, at offset 120. The struct of glibc lacks that field.
  std::array<std::uint64_t, 16> words{};
  socklen_t size = sizeof(words);
  ::getsockopt(socket.native_handle(), IPPROTO_TCP, TCP_INFO, words.data(), &size);
  return words.back();
}

// Returns the time since the TCP handshake. Precondition: nothing has been sent on `socket`.
std::chrono::milliseconds read_connection_age(TcpSocket& socket) {
  tcp_info information{};
  socklen_t size = sizeof(information);
  ::getsockopt(socket.native_handle(), IPPROTO_TCP, TCP_INFO, &information, &size);
  return std::chrono::milliseconds(information.tcpi_last_data_sent);
}

// Also true behind unread input, such as a TLS alert or a pipelined request.
bool has_peer_closed(TcpSocket& socket) {
  pollfd descriptor{.fd = socket.native_handle(), .events = POLLRDHUP, .revents = 0};
  return ::poll(&descriptor, 1, /*timeout=*/0) > 0;
}

enum class Transfer : std::uint8_t { kNone, kRequestBody, kResponsePart };

class Session;

struct ServerState {
  HttpServerOptions options;
  HttpHandler* handler = nullptr;
  std::optional<ssl::context> tls_context{};
  HttpCounters counters{};
  std::size_t reserved_body_size = 0;
  std::uint64_t overload_count = 0;  // Requests refused for lack of body memory or connections.
  // The open sessions that serve no authorized request, oldest first.
  std::list<Session*> evictable_sessions{};
};

// One connection. Its pending operations, or the handler's Responder, keep it alive.
class Session : public std::enable_shared_from_this<Session> {
 public:
  Session(ServerState& server, TcpSocket socket)
      : server_(server),
        stream_(std::move(socket), server.tls_context ? &*server.tls_context : nullptr),
        timer_(stream_.get_executor()) {
    ++server_.counters.open_connection_count;
  }

  void start_session() {
    set_evictable(true);
    set_timeout(server_.options.transfer_timeout);
    stream_.perform_handshake(bind_step(&Session::read_header));
  }

  // Returns true if the client may still be in its handshake, or await its first response.
  [[nodiscard]] bool is_new(steady_clock::time_point now) const {
    return !has_sent_response_ && now < start_time_ + server_.options.max_accept_delay;
  }

  void close_session() {
    if (!stream_.get_socket().is_open()) return;
    error_code error;
    std::ignore = stream_.get_socket().close(error);
    timer_.cancel();
    set_evictable(false);
    set_reserved_body_size(0);
    --server_.counters.open_connection_count;
  }

 private:
  // A completion handler that runs `step` after a success.
  struct Step {
    std::shared_ptr<Session> session;
    void (Session::*step)();
    void operator()(error_code error, std::size_t /*size*/ = 0) const {
      if (!session->stream_.get_socket().is_open()) return;
      error ? session->handle_error(error) : (*session.*step)();
    }
  };
  Step bind_step(void (Session::*step)()) { return {shared_from_this(), step}; }

  void set_evictable(bool is_evictable) {
    std::list<Session*>& sessions = server_.evictable_sessions;
    if (eviction_position_) sessions.erase(*eviction_position_);
    eviction_position_.reset();
    if (is_evictable) eviction_position_ = sessions.insert(sessions.end(), this);
  }

  std::uint64_t count_transferred_bytes(Transfer transfer) {
    if (transfer == Transfer::kNone) return 0;
    return transfer == Transfer::kRequestBody ? parser_->get().body().size()
                                              : read_acknowledged_byte_count(stream_.get_socket());
  }

  // An expired timer can await its turn while the next timeout is set.
  bool is_timer_current(error_code wait_error) {
    return !wait_error && timer_.expiry() <= steady_clock::now() && stream_.get_socket().is_open();
  }

  // One timeout of a transfer, and the counters at its start.
  struct TransferPeriod {
    Transfer transfer;
    steady_clock::duration timeout;
    steady_clock::time_point start_time;
    std::uint64_t start_byte_count;
    std::uint64_t overload_count;
  };

  // The timeout starts again if `transfer` has advanced and blocks no other request.
  void set_timeout(steady_clock::duration timeout, Transfer transfer = Transfer::kNone) {
    const auto now = steady_clock::now();
    const std::uint64_t byte_count = count_transferred_bytes(transfer);
    poll_transfer({transfer, timeout, now, byte_count, server_.overload_count}, now, byte_count);
  }

  // The transfer has stood at `byte_count` since `progress_time`.
  void poll_transfer(const TransferPeriod& period, steady_clock::time_point progress_time,
                     std::uint64_t byte_count) {
    const auto end_time = period.start_time + period.timeout;
    const auto poll_time = steady_clock::now() + (server_.options.stall_timeout / 5);
    timer_.expires_at(period.transfer == Transfer::kNone ? end_time
                                                         : std::min(end_time, poll_time));
    timer_.async_wait([=, this, self = shared_from_this()](error_code error) {
      if (!is_timer_current(error)) return;
      const auto now = steady_clock::now();
      const std::uint64_t new_byte_count = count_transferred_bytes(period.transfer);
      const bool blocks_requests = server_.overload_count != period.overload_count ||
                                   (response_.has_waiters && response_.has_waiters());
      if (now >= end_time) {
        const std::size_t progress_bytes = period.transfer == Transfer::kRequestBody
                                               ? server_.options.min_body_progress_bytes
                                               : server_.options.min_progress_bytes;
        if (blocks_requests || new_byte_count < period.start_byte_count + progress_bytes)
          return close_session();
        return set_timeout(period.timeout, period.transfer);
      }
      if (new_byte_count != byte_count) return poll_transfer(period, now, new_byte_count);
      if (blocks_requests && now >= progress_time + server_.options.stall_timeout)
        return close_session();
      poll_transfer(period, progress_time, byte_count);
    });
  }

  // Precondition: reserve_body has succeeded, or `size` is 0.
  void set_reserved_body_size(std::size_t size) {
    server_.reserved_body_size += size - body_reservation_.get_byte_count();
    body_reservation_.set_byte_count(size);
  }

  void read_header() {
    set_evictable(true);
    set_timeout(server_.options.transfer_timeout);
    buffer_.shrink_to_fit();
    parser_ = std::make_unique<http::request_parser<http::string_body>>();
    parser_->header_limit(kMaxHeaderSize);
    parser_->body_limit(std::numeric_limits<std::uint64_t>::max());  // Until admit_request.
    header_size_ = 0;
    parse_header();
  }

  // Beast's header_limit bounds only the bytes that its parser has not consumed yet.
  void parse_header() {
    error_code error;
    const std::size_t parsed_size = parser_->put(buffer_.data(), error);
    buffer_.consume(parsed_size);
    header_size_ += parsed_size;
    if (header_size_ > kMaxHeaderSize ||
        std::distance(parser_->get().begin(), parser_->get().end()) > kMaxHeaderFieldCount) {
      error = http::error::header_limit;
    }
    if (error != http::error::need_more) {
      error ? handle_error(error) : admit_request();
      return;
    }
    stream_.async_read_some(
        buffer_.prepare(kHeaderReadSize),
        [step = bind_step(&Session::parse_header)](error_code read_error, std::size_t size) {
          step.session->buffer_.commit(size);
          step(read_error);
        });
  }

  void copy_header() {
    const auto& header = parser_->get();
    request_ = {};
    request_.method = header.method() == http::verb::head ? "GET" : header.method_string();
    request_.authorization = header[http::field::authorization];
    const std::string_view content_type = header[http::field::content_type];
    request_.media_type = content_type.substr(0, content_type.find_first_of("; \t"));
    boost::to_lower(request_.media_type);
    if (const auto field = header.find("Idempotency-Key"); field != header.end()) {
      request_.idempotency_key = field->value();
    }
    request_.cluster_id = header["Neroli-Cluster-Id"];
    parse_request_target(header.target(), request_);
  }

  void reserve_body() {
    const std::size_t max_total_size = server_.options.max_total_body_size;
    // A body of unknown size reserves its limit, which must leave room for other bodies.
    if (parser_->chunked() && max_body_size_ > max_total_size) max_body_size_ = max_total_size / 2;
    const std::uint64_t size =
        parser_->is_done() ? 0 : parser_->content_length().value_or(max_body_size_);
    if (size > max_body_size_) throw create_body_size_error();
    std::optional<MemoryReservation> reservation =
        size == 0
            ? MemoryReservation()
            : server_.options.memory_accountant.try_reserve_bytes(size, MemoryClass::kTransient);
    if (!reservation && server_.reserved_body_size + size <= kGuaranteedTotalBodySize)
      reservation = server_.options.memory_accountant.charge_bytes(size);
    if (!reservation || (size > 0 && server_.reserved_body_size > 0 &&
                         server_.reserved_body_size + size > max_total_size)) {
      throw HttpError(503, "this node has no memory for another request body");
    }
    body_reservation_ = std::move(*reservation);
    server_.reserved_body_size += size;
    parser_->body_limit(max_body_size_);
  }

  [[nodiscard]] HttpError create_body_size_error() const {
    return {413, fmt::format("the request body exceeds the limit of {} bytes", max_body_size_)};
  }

  // Beast takes a body with any other coding for the next request.
  [[nodiscard]] bool has_supported_encoding() const {
    const auto& header = parser_->get();
    const std::size_t field_count = header.count(http::field::transfer_encoding);
    return field_count == 0 ||
           (field_count == 1 && boost::iequals(header[http::field::transfer_encoding], "chunked"));
  }

  void require_free_connections() const {
    const std::size_t busy_count =
        server_.counters.open_connection_count - server_.evictable_sessions.size();
    if (busy_count >= server_.options.max_connection_count * 7 / 8) {
      throw HttpError(503, fmt::format("this node is serving {} requests, its limit", busy_count));
    }
  }

  void send_error(const HttpError& error) {
    if (error.get_status() == 503) ++server_.overload_count;
    send_response(server_.handler->create_error_response(error));
  }

  void admit_request() {
    try {
      if (!has_supported_encoding()) throw HttpError(400, "Transfer-Encoding must be chunked");
      copy_header();
      AdmissionResult result = server_.handler->admit_request(request_);
      if (auto* refusal = std::get_if<HttpResponse>(&result))
        return send_response(std::move(*refusal));
      const auto& admission = std::get<RequestAdmission>(result);
      if (!admission.is_monitoring) require_free_connections();
      max_body_size_ = admission.max_body_size;
      reserve_body();
    } catch (const HttpError& error) {
      return send_error(error);
    }
    set_evictable(false);
    // Waiting for a body that must be empty would let a client without a token hold a connection.
    if (parser_->is_done() || max_body_size_ == 0) {
      dispatch_request();
      return;
    }
    set_timeout(server_.options.transfer_timeout, Transfer::kRequestBody);
    if (boost::iequals(parser_->get()[http::field::expect], "100-continue")) {
      async_write(stream_, boost::asio::buffer(kContinueResponse), bind_step(&Session::read_body));
    } else {
      read_body();
    }
  }

  void read_body() {
    // Beast reads no more at a time than the buffer's capacity.
    buffer_.reserve(std::min(body_reservation_.get_byte_count(), kMaxBufferSize));
    http::async_read(stream_, buffer_, *parser_, bind_step(&Session::dispatch_request));
  }

  // Polls until the next use of timer_. Unread input would end a wait for readability at once.
  void poll_disconnect() {
    timer_.expires_after(kDisconnectPollInterval);
    timer_.async_wait([this, self = shared_from_this()](error_code error) {
      if (!is_timer_current(error)) return;
      if (has_peer_closed(stream_.get_socket())) {
        disconnect_source_.request_stop();
      } else {
        poll_disconnect();
      }
    });
  }

  void dispatch_request() {
    poll_disconnect();
    request_.disconnect_token = disconnect_source_.get_token();
    request_.body = std::move(parser_->get().body());
    parser_->get().clear();  // Trailer fields have no limit on their count.
    set_reserved_body_size(request_.body.size());
    server_.handler->handle_request(std::move(request_),
                                    [self = shared_from_this()](HttpResponse response) {
                                      self->send_response(std::move(response));
                                    });
  }

  void handle_error(error_code error) {
    const bool is_malformed = error.category() == error_code(http::error::bad_method).category() &&
                              error != http::error::end_of_stream &&
                              error != http::error::partial_message;
    if (!is_malformed) {
      close_session();
    } else if (error == http::error::body_limit) {
      send_error(create_body_size_error());
    } else if (error == http::error::header_limit) {
      send_error({413, fmt::format("the header exceeds {} bytes or {} fields", kMaxHeaderSize,
                                   kMaxHeaderFieldCount)});
    } else {
      send_error({400, "malformed HTTP request: " + error.message()});
    }
  }

  void send_response(HttpResponse response) {
    if (!stream_.get_socket().is_open()) return;
    // Anyone can request an error or a public response, and then not read it.
    set_evictable(response.status >= 400 || response.is_public);
    ++server_.counters.response_counts[response.status];

    serializer_.reset();
    message_ = {};
    message_.result(response.status);
    message_.set(http::field::content_type, response.content_type);
    message_.set(http::field::cache_control, "no-store");
    message_.set("X-Content-Type-Options", "nosniff");
    for (const auto& [name, value] : response.headers) message_.set(name, value);
    const bool has_same_version = parser_->get().version() == message_.version();
    if (response.produce_next_part) {
      message_.chunked(has_same_version);  // In HTTP/1.0, the body ends with the connection.
    } else {
      message_.content_length(get_body(response).size());
    }
    message_.keep_alive(parser_->is_done() && parser_->keep_alive() && has_same_version &&
                        has_supported_encoding());
    serializer_.emplace(message_);
    send_part(std::move(response));
  }

  static std::string_view get_body(const HttpResponse& response) {
    return std::visit([](std::string_view text) { return text; }, response.body);
  }

  void send_part(HttpResponse part) {
    if (!stream_.get_socket().is_open()) return;
    response_ = std::move(part);
    const bool is_last = !response_.produce_next_part;
    if (is_last) set_reserved_body_size(0);
    const std::string_view body =
        parser_->get().method() == http::verb::head ? std::string_view() : get_body(response_);
    // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): the serializer only reads the buffer.
    message_.body() = {const_cast<char*>(body.data()), body.size(), !is_last};
    set_timeout(server_.options.transfer_timeout, Transfer::kResponsePart);
    http::async_write(stream_, *serializer_,
                      [step = bind_step(&Session::finish_part)](error_code error, std::size_t) {
                        step(error == http::error::need_buffer ? error_code() : error);
                      });
  }

  void finish_part() {
    const auto produce_next_part = std::exchange(response_, {}).produce_next_part;
    if (!produce_next_part) {
      finish_response();
      return;
    }
    timer_.expires_at(steady_clock::time_point::max());
    produce_next_part([self = shared_from_this()](HttpResponse part) {
      part.status == 200 ? self->send_part(std::move(part)) : self->close_session();
    });
  }

  void finish_response() {
    has_sent_response_ = true;
    if (message_.keep_alive()) {
      read_header();
      return;
    }
    set_evictable(true);
    set_timeout(kDrainTimeout);
    // Unread input fails the TLS shutdown, and must still be drained.
    stream_.perform_shutdown(
        [step = bind_step(&Session::start_draining)](error_code /*error*/) { step({}); });
  }

  // Closing with unread input resets the connection, and the client could lose the response.
  void start_draining() {
    error_code error;
    std::ignore = stream_.get_socket().shutdown(TcpSocket::shutdown_send, error);
    buffer_.clear();
    drain_input();
  }

  void drain_input() {
    stream_.get_socket().async_read_some(buffer_.prepare(kMaxHeaderSize),
                                         bind_step(&Session::drain_input));
  }

  ServerState& server_;
  HttpStream stream_;
  boost::asio::steady_timer timer_;
  steady_clock::time_point start_time_ = steady_clock::now();
  bool has_sent_response_ = false;
  std::optional<std::list<Session*>::iterator> eviction_position_;
  boost::beast::flat_buffer buffer_{kMaxBufferSize};
  std::unique_ptr<http::request_parser<http::string_body>> parser_;
  std::size_t header_size_ = 0;  // The bytes that parser_ has consumed.
  HttpRequest request_;
  std::stop_source disconnect_source_;
  std::size_t max_body_size_ = 0;
  MemoryReservation body_reservation_;
  HttpResponse response_;
  http::response<http::buffer_body> message_;  // Views the body of response_.
  std::optional<http::response_serializer<http::buffer_body>> serializer_;
};

ssl::context load_tls_context(const HttpServerOptions& options) {
  ssl::context context(ssl::context::tls_server);
  SSL_CTX_set_min_proto_version(context.native_handle(), TLS1_2_VERSION);
  SSL_CTX_set_session_cache_mode(context.native_handle(), SSL_SESS_CACHE_OFF);
  // OpenSSL's default callback reads the passphrase of an encrypted key from the terminal.
  context.set_password_callback([](std::size_t, ssl::context::password_purpose) { return ""; });
  const auto create_error = [&](const std::string& cause) {
    return InputError(fmt::format(
        "{} is not a loopback address and needs the certificate {} and its unencrypted key {}: {}",
        format_network_address(options.address), options.certificate_file.string(),
        options.private_key_file.string(), cause));
  };
  try {
    // OpenSSL's own reads do not distinguish an I/O error from an invalid file.
    constexpr std::size_t kMaxPemSize = std::size_t{8} << 20;
    const std::string certificate = select_certificate_chain(
        read_input_file(options.certificate_file, kMaxPemSize), options.certificate_host);
    const std::string private_key = read_input_file(options.private_key_file, kMaxPemSize);
    context.use_certificate_chain(boost::asio::buffer(certificate));
    context.use_private_key(boost::asio::buffer(private_key), ssl::context::pem);
  } catch (const InputError& error) {
    throw create_error(error.what());
  } catch (const boost::system::system_error& error) {
    throw create_error(error.code().message());
  }
  if (SSL_CTX_check_private_key(context.native_handle()) != 1) {
    throw InputError(fmt::format("the key {} does not match the certificate {}: {}",
                                 options.private_key_file.string(),
                                 options.certificate_file.string(), take_openssl_error()));
  }
  return context;
}

std::chrono::sys_seconds read_certificate_expiry(ssl::context& context) {
  std::tm time{};
  ASN1_TIME_to_tm(X509_get0_notAfter(SSL_CTX_get0_certificate(context.native_handle())), &time);
  return std::chrono::sys_seconds(std::chrono::seconds(timegm(&time)));
}

class BeastServer final : public HttpServer {
 public:
  BeastServer(boost::asio::io_context& io_context, HttpServerOptions options)
      : state_{.options = std::move(options)},
        listener_(io_context, state_.options.address, state_.options.listener_descriptor),
        accept_timer_(io_context) {
    reload_certificate(state_.options.certificate_file, state_.options.private_key_file);
  }

  void reload_certificate(const std::filesystem::path& certificate_file,
                          const std::filesystem::path& private_key_file) override {
    if (state_.options.certificate_file.empty()) return;
    state_.options.certificate_file = certificate_file;
    state_.options.private_key_file = private_key_file;
    // Each open connection holds a reference to the previous SSL_CTX.
    state_.tls_context = load_tls_context(state_.options);
    certificate_expiry_ = read_certificate_expiry(*state_.tls_context);
  }

  [[nodiscard]] std::optional<std::chrono::sys_seconds> get_certificate_expiry() const override {
    return certificate_expiry_;
  }

  void start_serving(HttpHandler& handler) override {
    state_.handler = &handler;
    listener_.start_accepting([this](TcpSocket socket) {
      if (try_start_session(socket)) return;
      listener_.pause_accepting();
      retry_connection(std::move(socket));
    });
  }

  [[nodiscard]] const HttpCounters& get_counters() const override { return state_.counters; }

 private:
  // Returns false, with `socket` unchanged, if it must wait for a new session to advance. That wait
  // includes the time in the backlog, so a flood delays a connection by max_accept_delay at most.
  bool try_start_session(TcpSocket& socket) {
    if (state_.counters.open_connection_count >= state_.options.max_connection_count) {
      const std::list<Session*>& sessions = state_.evictable_sessions;
      if (sessions.empty()) return true;
      auto victim = std::ranges::find_if(sessions, [now = steady_clock::now()](Session* session) {
        return !session->is_new(now);
      });
      if (victim == sessions.end()) {
        if (read_connection_age(socket) < state_.options.max_accept_delay) return false;
        victim = sessions.begin();
      }
      (*victim)->close_session();
    }
    std::make_shared<Session>(state_, std::move(socket))->start_session();
    return true;
  }

  void retry_connection(TcpSocket socket) {
    accept_timer_.expires_after(kAcceptPollInterval);
    accept_timer_.async_wait([this, socket = std::move(socket)](error_code error) mutable {
      if (error) return;
      try_start_session(socket) ? listener_.resume_accepting()
                                : retry_connection(std::move(socket));
    });
  }

  ServerState state_;
  Listener listener_;
  boost::asio::steady_timer accept_timer_;
  std::optional<std::chrono::sys_seconds> certificate_expiry_;
};

}  // namespace

std::unique_ptr<HttpServer> create_http_server(boost::asio::io_context& io_context,
                                               HttpServerOptions options) {
  return std::make_unique<BeastServer>(io_context, std::move(options));
}

}  // namespace neroli
