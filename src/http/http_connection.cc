#include "http/http_connection.h"

#include <fmt/core.h>
#include <openssl/x509_vfy.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "base/errors.h"

namespace neroli::client {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = boost::beast::http;
using boost::system::system_error;
using ResponseParser = http::response_parser<http::string_body>;

constexpr std::chrono::seconds kConnectTimeout{2};
constexpr std::chrono::milliseconds kWaitCallbackInterval{20};
constexpr std::uint64_t kMaxResponseBytes = std::uint64_t{1} << 30;
// Beast reads no more at a time than its buffer's capacity, and 512 bytes into an empty one.
constexpr std::size_t kReadSize = std::size_t{64} << 10;
// With little unsent data in the kernel, writes complete at the speed of the link.
constexpr int kMaxUnsentBytes = 16 << 10;
// The socket buffers of a stalled node fill sooner than this.
constexpr std::chrono::seconds kMinSlowUploadDuration{1};

}  // namespace

class HttpConnection::Implementation {
 public:
  Implementation(Endpoint endpoint, std::string bearer_token)
      : endpoint_(std::move(endpoint)), bearer_token_(std::move(bearer_token)) {
    if (!endpoint_.trusted_certificate_path.empty()) create_tls_context();
    buffer_.reserve(kReadSize);
  }

  Response send_request(const Request& request, std::chrono::milliseconds timeout,
                        std::size_t min_progress_bytes) {
    ResponseParser parser;
    is_upload_slow_ = false;
    on_wait_ = request.on_wait;
    const bool was_open = tcp_stream_.socket().is_open();
    try {
      if (!was_open) open_connection(timeout);
      tcp_stream_.expires_after(timeout);
      return tls_stream_
                 ? exchange_messages(*tls_stream_, request, parser, timeout, min_progress_bytes)
                 : exchange_messages(tcp_stream_, request, parser, timeout, min_progress_bytes);
    } catch (const system_error& error) {
      tcp_stream_.close();
      const bool is_timeout = error.code() == beast::error::timeout;
      if (was_open && !is_timeout) return send_request(request, timeout, min_progress_bytes);
      if (is_timeout && parser.is_header_done()) {
        throw SlowResponseError(
            fmt::format("the reply timed out after {} bytes", parser.get().body().size()));
      }
      if (is_timeout && is_upload_slow_)
        throw SlowResponseError("the request timed out after a slow upload");
      if (error.code() == boost::system::errc::connection_refused)
        throw ConnectionRefusedError(error.code().message());
      throw ConnectionError(error.code().message());
    }
  }

 private:
  void create_tls_context() {
    tls_context_.emplace(asio::ssl::context::tlsv13_client);
    tls_context_->set_verify_mode(asio::ssl::verify_peer);
    try {
      tls_context_->load_verify_file(endpoint_.trusted_certificate_path);
    } catch (const system_error& error) {
      throw InputError(fmt::format("cannot load the certificate {}: {}",
                                   endpoint_.trusted_certificate_path.string(), error.what()));
    }
    X509_VERIFY_PARAM* parameters = SSL_CTX_get0_param(tls_context_->native_handle());
    // An operator's certificate file need not contain its issuer.
    X509_VERIFY_PARAM_set_flags(parameters, X509_V_FLAG_PARTIAL_CHAIN);
    if (endpoint_.accepts_expired_certificate) {
      X509_VERIFY_PARAM_set_flags(parameters, X509_V_FLAG_NO_CHECK_TIME);
    }
    tls_context_->set_verify_callback(asio::ssl::host_name_verification(endpoint_.address.host));
  }

  // Runs one asynchronous operation to completion, because Beast's timeouts do not apply to
  // synchronous ones. Throws system_error.
  template <typename Initiator>
  void run_operation(Initiator start_operation) {
    beast::error_code result;
    start_operation([&result](beast::error_code error, auto&&...) { result = error; });
    io_context_.restart();
    try {
      for (int count = 0; on_wait_ && !io_context_.stopped(); ++count) {
        on_wait_(endpoint_, count * kWaitCallbackInterval);
        io_context_.run_for(kWaitCallbackInterval);
      }
    } catch (...) {
      tcp_stream_.close();
      io_context_.run();  // The operation refers to the callers' variables.
      throw;
    }
    io_context_.run();
    if (result) throw system_error(result);
  }

  // A node listens only on IPv4 if its name has such an address. That family therefore comes first,
  // with a timeout of its own, and its error says whether the node runs.
  void connect_socket() {
    std::map<bool, std::vector<asio::ip::tcp::endpoint>> endpoints_by_is_v6;
    for (const auto& entry : asio::ip::tcp::resolver(io_context_)
                                 .resolve(replace_localhost(endpoint_.address.host),
                                          std::to_string(endpoint_.address.port))) {
      endpoints_by_is_v6[entry.endpoint().address().is_v6()].push_back(entry.endpoint());
    }
    beast::error_code first_error;
    for (const auto& family : endpoints_by_is_v6) {
      try {
        tcp_stream_.expires_after(kConnectTimeout);
        return run_operation(
            [&](auto handler) { tcp_stream_.async_connect(family.second, handler); });
      } catch (const system_error& error) {
        if (!first_error) first_error = error.code();
      }
    }
    throw system_error(first_error);
  }

  void open_connection(std::chrono::milliseconds handshake_timeout) {
    connect_socket();
    tcp_stream_.socket().set_option(asio::ip::tcp::no_delay(true));
    ::setsockopt(tcp_stream_.socket().native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT,
                 &kMaxUnsentBytes, sizeof(kMaxUnsentBytes));
    buffer_.clear();
    if (!tls_context_) return;

    tls_stream_.emplace(tcp_stream_, *tls_context_);
    // A proxy selects its certificate by this name, which must not be an address.
    if (std::string host = endpoint_.address.host; !is_ip_literal(host)) {
      SSL_ctrl(tls_stream_->native_handle(), SSL_CTRL_SET_TLSEXT_HOSTNAME,
               TLSEXT_NAMETYPE_host_name, host.data());
    }
    tcp_stream_.expires_after(handshake_timeout);
    run_operation([&](auto handler) {
      tls_stream_->async_handshake(asio::ssl::stream_base::client, handler);
    });
  }

  template <typename Stream>
  void write_request(Stream& stream, const http::request<http::string_body>& message,
                     std::chrono::milliseconds timeout, std::size_t min_progress_bytes) {
    http::request_serializer<http::string_body> serializer(message);
    const auto start_time = std::chrono::steady_clock::now();
    for (std::size_t progress_bytes = 0; !serializer.is_done();) {
      run_operation([&](auto handler) {
        http::async_write_some(stream, serializer,
                               [&, handler](beast::error_code error, std::size_t size) {
                                 progress_bytes += size;
                                 handler(error);
                               });
      });
      is_upload_slow_ = std::chrono::steady_clock::now() - start_time > kMinSlowUploadDuration;
      if (progress_bytes < min_progress_bytes && !serializer.is_done()) continue;
      progress_bytes = 0;
      tcp_stream_.expires_after(timeout);
    }
  }

  template <typename Stream>
  Response exchange_messages(Stream& stream, const Request& request, ResponseParser& parser,
                             std::chrono::milliseconds timeout, std::size_t min_progress_bytes) {
    constexpr unsigned kHttpVersion = 11;
    http::request<http::string_body> message(
        request.method == Method::kPost ? http::verb::post : http::verb::get, request.target,
        kHttpVersion, request.json_body);
    message.set(http::field::host, format_network_address(endpoint_.address));
    message.set(http::field::authorization, "Bearer " + bearer_token_);
    message.set("Neroli-Cluster-Id", endpoint_.cluster_id);
    if (!request.json_body.empty()) message.set(http::field::content_type, "application/json");
    message.prepare_payload();
    bool has_write_error = false;
    try {
      write_request(stream, message, timeout, min_progress_bytes);
    } catch (const system_error& error) {
      // A server can answer and close before the end of the body. Its response stays readable.
      if (error.code() != asio::error::broken_pipe && error.code() != asio::error::connection_reset)
        throw;
      has_write_error = true;
    }

    parser.body_limit(kMaxResponseBytes);
    parser.eager(true);
    for (std::size_t renewed_size = 0; !parser.is_done();) {
      run_operation([&](auto handler) { http::async_read_some(stream, buffer_, parser, handler); });
      if (parser.get().body().size() - renewed_size < min_progress_bytes) continue;
      renewed_size = parser.get().body().size();
      tcp_stream_.expires_after(timeout);
    }
    if (has_write_error || !parser.keep_alive()) tcp_stream_.close();
    return {.status = static_cast<int>(parser.get().result_int()),
            .body = std::move(parser.get().body())};
  }

  Endpoint endpoint_;
  std::string bearer_token_;
  asio::io_context io_context_{1};
  beast::tcp_stream tcp_stream_{io_context_};
  std::optional<asio::ssl::context> tls_context_;
  std::optional<beast::ssl_stream<beast::tcp_stream&>> tls_stream_;
  beast::flat_buffer buffer_;
  WaitCallback on_wait_;         // Of the current request.
  bool is_upload_slow_ = false;  // A write of this request succeeded after kMinSlowUploadDuration.
};

HttpConnection::HttpConnection(Endpoint endpoint, std::string bearer_token)
    : implementation_(
          std::make_unique<Implementation>(std::move(endpoint), std::move(bearer_token))) {}

HttpConnection::~HttpConnection() = default;

Response HttpConnection::send_request(const Request& request, std::chrono::milliseconds timeout,
                                      std::size_t min_progress_bytes) {
  return implementation_->send_request(request, timeout, min_progress_bytes);
}

}  // namespace neroli::client
