#include "http/http_server.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sys/ioctl.h>

#include <boost/asio/read.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/write.hpp>
#include <deque>
#include <future>

#include "base/errors.h"
#include "http/http_connection.h"
#include "net/certificate.h"
#include "net/openssl_support.h"
#include "tests/support/loopback.h"
#include "tests/support/test_directory.h"

namespace neroli {
namespace {

using ::testing::AllOf;
using ::testing::EndsWith;
using ::testing::HasSubstr;
using ::testing::StartsWith;

constexpr std::size_t kBodyLimit = 1000;
constexpr std::string_view kLastRequest = "GET /last HTTP/1.1\r\nConnection: close\r\n\r\n";

// Echoes each request, except that it refuses /refused, keeps /delayed waiting and answers /parts
// in two parts.
class HttpServerTest : public ::testing::Test, public HttpHandler {
 protected:
  HttpServerTest() {
    options_.address = port_.get_address();
    options_.transfer_timeout = std::chrono::minutes(5);
  }

  AdmissionResult admit_request(const HttpRequest& request) override {
    if (request.path == "/refused") return HttpResponse{.status = 401};
    ++admitted_count_;
    if (request.path == "/health") return RequestAdmission{.is_monitoring = true};
    return RequestAdmission{max_body_size_};
  }

  [[nodiscard]] HttpResponse create_error_response(const HttpError& error) const override {
    return {.status = error.get_status(), .body = std::string(error.what())};
  }

  void handle_request(HttpRequest request, Responder respond) override {
    if (request.path == "/delayed") {
      delayed_responders_.push_back(std::move(respond));
      return;
    }
    if (request.path == "/parts") {
      respond({.content_type = "text/plain",
               .body = std::string("first"),
               .produce_next_part = [](const Responder& send_part) {
                 send_part({.body = std::string("second")});
               }});
      return;
    }
    respond({.content_type = "text/plain",
             .body = fmt::format("<{}|{}|{}|{}>", request.path, request.query["q"],
                                 request.media_type, request.body)});
  }

  void start_server() {
    server_ = create_http_server(io_context_, options_);
    server_->start_serving(*this);
  }

  [[nodiscard]] bool wait_until(const auto& condition) {
    return run_until([this] { run_handlers(io_context_); }, condition);
  }

  // Sends `bytes` and returns all that the server sends before it closes the connection.
  std::string exchange_bytes(std::string_view bytes) {
    RawClient client(port_);
    EXPECT_TRUE(wait_until([&] {
      bytes.remove_prefix(client.send_bytes(bytes));
      return client.is_closed();
    }));
    return client.receive_bytes();
  }

  ReservedPort port_;
  boost::asio::io_context io_context_;
  HttpServerOptions options_;
  std::unique_ptr<HttpServer> server_;
  std::vector<Responder> delayed_responders_;
  int admitted_count_ = 0;
  std::size_t max_body_size_ = kBodyLimit;
};

TEST_F(HttpServerTest, ServesPipelinedRequestsWithDecodedTargets) {
  start_server();
  EXPECT_THAT(exchange_bytes("POST /a%20b?q=1%262+3 HTTP/1.1\r\nContent-Type: Text/Plain; x=y\r\n"
                             "Transfer-Encoding: chunked\r\n\r\n2\r\nab\r\n1\r\nc\r\n0\r\n\r\n" +
                             std::string(kLastRequest)),
              AllOf(HasSubstr("</a b|1&2 3|text/plain|abc>"), EndsWith("</last|||>")));
}

TEST_F(HttpServerTest, SendsPartsAsChunksExceptInHttp10) {
  start_server();
  EXPECT_THAT(exchange_bytes("GET /parts HTTP/1.1\r\n\r\n" + std::string(kLastRequest)),
              AllOf(HasSubstr("5\r\nfirst\r\n6\r\nsecond\r\n0\r\n\r\n"), EndsWith("</last|||>")));
  EXPECT_THAT(exchange_bytes("GET /parts HTTP/1.0\r\n\r\n"), EndsWith("\r\n\r\nfirstsecond"));
}

TEST_F(HttpServerTest, AnswersHeadWithoutABody) {
  start_server();
  EXPECT_THAT(exchange_bytes("HEAD / HTTP/1.0\r\n\r\n"),
              AllOf(HasSubstr("Content-Length: 6"), EndsWith("\r\n\r\n")));
}

TEST_F(HttpServerTest, SendsContinueOnlyForAnAdmittedRequest) {
  start_server();
  const std::string header = " HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n";
  EXPECT_THAT(exchange_bytes("POST /refused" + header), StartsWith("HTTP/1.1 401"));
  RawClient client(port_);
  client.send_bytes("POST /" + header);
  ASSERT_TRUE(wait_until([&] { return client.receive_bytes().starts_with("HTTP/1.1 100"); }));
  client.send_bytes("ab");
  EXPECT_TRUE(wait_until([&] { return client.receive_bytes().ends_with("|ab>"); }));
}

TEST_F(HttpServerTest, RejectsOversizedRequests) {
  start_server();
  const std::string filler(3'000'000, 'a');
  const std::string chunked = "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
  const std::string chunk = "200\r\n" + std::string(0x200, 'a') + "\r\n";
  const std::vector<std::string> requests = {
      "POST / HTTP/1.1\r\nContent-Length: 1001\r\n\r\n",
      "POST / HTTP/1.1\r\nContent-Length: 18446744073709551615\r\n\r\n" + filler,
      chunked + chunk + chunk, chunked + "ffffffffffffffff\r\n", "GET / HTTP/1.1\r\nA: " + filler};
  for (const std::string& request : requests) {
    EXPECT_THAT(exchange_bytes(request), AllOf(StartsWith("HTTP/1.1 413"), HasSubstr("exceeds")));
  }
  EXPECT_THAT(exchange_bytes(chunked + "1;" + filler), StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(exchange_bytes(chunked + "0\r\nTrailer: " + filler), StartsWith("HTTP/1.1 400"));
}

TEST_F(HttpServerTest, LimitsTheWholeHeaderHoweverItIsSplit) {
  start_server();
  RawClient client(port_);
  client.send_bytes("GET / HTTP/1.0\r\nA");
  ASSERT_TRUE(wait_until([&] { return server_->get_counters().open_connection_count == 1; }));
  // Each part ends one byte after a field, so the parser consumes that field at once.
  for (int index = 0; index < 50; ++index) {
    run_handlers(io_context_);
    client.send_bytes(": " + std::string(400, 'a') + "\r\nA");
  }
  client.send_bytes(": a\r\n\r\n");
  ASSERT_TRUE(wait_until([&] { return client.is_closed(); }));
  EXPECT_THAT(client.receive_bytes(), StartsWith("HTTP/1.1 413"));

  const auto create_request = [](std::size_t target_size, std::size_t field_size) {
    return fmt::format("GET /{} HTTP/1.0\r\nA: {}\r\n\r\n", std::string(target_size, 'a'),
                       std::string(field_size, 'a'));
  };
  EXPECT_THAT(exchange_bytes(create_request(8000, 8000)), StartsWith("HTTP/1.1 200"));
  EXPECT_THAT(exchange_bytes(create_request(9000, 9000)), StartsWith("HTTP/1.1 413"));
}

TEST_F(HttpServerTest, LimitsTheNumberOfHeaderFields) {
  start_server();
  std::string request = "GET / HTTP/1.0\r\n";
  for (int index = 0; index < 256; ++index) request += "A:\r\n";
  EXPECT_THAT(exchange_bytes(request + "\r\n"), StartsWith("HTTP/1.1 200"));
  EXPECT_THAT(exchange_bytes(request + "A:\r\n\r\n"), StartsWith("HTTP/1.1 413"));
}

TEST_F(HttpServerTest, AnswersAndClosesWithoutWaitingForABodyThatMustBeEmpty) {
  start_server();
  const std::string header = "GET /health HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
  for (const std::string& request : {header, header + std::string(kLastRequest)}) {
    EXPECT_THAT(exchange_bytes(request),
                AllOf(StartsWith("HTTP/1.1 200"), EndsWith("</health|||>")));
  }
}

TEST_F(HttpServerTest, RejectsMalformedRequests) {
  start_server();
  for (const char* request :
       {"\x16\x03\x01 garbage\r\n\r\n", "GET /%zz HTTP/1.0\r\n\r\n",
        "GET /?q=1&q=2 HTTP/1.0\r\n\r\n", "POST / HTTP/1.1\r\nContent-Length: -1\r\n\r\n",
        "POST / HTTP/1.1\r\nContent-Length: 1\r\nTransfer-Encoding: chunked\r\n\r\n"}) {
    EXPECT_THAT(exchange_bytes(request), StartsWith("HTTP/1.1 400")) << request;
  }
}

TEST_F(HttpServerTest, NeverReadsABodyWithAnUnsupportedEncodingAsARequest) {
  start_server();
  for (const char* encoding : {"gzip", "gzip, chunked", "gzip\r\nTransfer-Encoding: chunked"}) {
    EXPECT_THAT(exchange_bytes(fmt::format("POST / HTTP/1.1\r\nTransfer-Encoding: {}\r\n\r\n{}",
                                           encoding, kLastRequest)),
                AllOf(StartsWith("HTTP/1.1 400"), EndsWith("must be chunked")));
  }
}

TEST_F(HttpServerTest, AcceptsAnAbsoluteTarget) {
  start_server();
  EXPECT_THAT(exchange_bytes("GET http://localhost:1/a?q=b HTTP/1.0\r\n\r\n"),
              EndsWith("</a|b||>"));
  EXPECT_THAT(exchange_bytes("GET http://localhost HTTP/1.0\r\n\r\n"), EndsWith("</|||>"));
}

TEST_F(HttpServerTest, KeepsConnectionsForMonitoringFreeOfLongPolls) {
  options_.max_connection_count = 4;
  start_server();
  std::deque<RawClient> waiting_clients;
  while (waiting_clients.size() < 3) {
    waiting_clients.emplace_back(port_).send_bytes("GET /delayed HTTP/1.1\r\n\r\n");
  }
  ASSERT_TRUE(wait_until([&] { return delayed_responders_.size() == 3; }));
  EXPECT_THAT(exchange_bytes("GET /delayed HTTP/1.0\r\n\r\n"), StartsWith("HTTP/1.1 503"));
  EXPECT_THAT(exchange_bytes("GET /health HTTP/1.0\r\n\r\n"), StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpServerTest, ClosesRequestsThatTrickleIn) {
  options_.transfer_timeout = std::chrono::milliseconds(20);
  start_server();
  for (const char* prefix : {"GET /", "POST / HTTP/1.1\r\nContent-Length: 1000\r\n\r\n"}) {
    RawClient client(port_);
    client.send_bytes(prefix);
    ASSERT_TRUE(wait_until([&] {
      client.send_bytes("a");
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
      return client.is_closed();
    }));
    EXPECT_EQ(client.receive_bytes(), "");
  }
}

// The tests transfer bytes before each handler, so no delay of the thread looks like a stall.
class SlowTransferTest : public HttpServerTest {
 protected:
  SlowTransferTest() {
    options_.transfer_timeout = std::chrono::milliseconds(300);  // Exceeds a delayed TCP ACK.
    options_.min_progress_bytes = 1;
    options_.min_body_progress_bytes = 1;
    options_.max_total_body_size = kBodyLimit;
    start_server();
  }

  void run_one_handler_after(std::chrono::milliseconds delay) {
    std::this_thread::sleep_for(delay);
    io_context_.restart();
    io_context_.poll_one();
  }

  // Sends kBodyLimit bytes one at a time, calls `on_admission` once, and returns the response.
  std::string upload_body(std::function<void()> on_admission) {
    RawClient client(port_);
    client.send_bytes("POST / HTTP/1.0\r\nContent-Length: 1000\r\n\r\n");
    const auto send_byte = [&] {
      if (admitted_count_ == 1) std::exchange(on_admission, [] {})();
      client.send_bytes("a");
      run_one_handler_after(std::chrono::milliseconds(1));
    };
    EXPECT_TRUE(run_until(send_byte, [&] { return client.is_closed(); }));
    return client.receive_bytes();
  }

  // Returns true if a body that far exceeds the socket buffers arrives whole.
  bool download_body(bool has_waiters) {
    constexpr std::size_t kBodySize = std::size_t{64} << 20;
    HttpResponse response{.body = std::string(kBodySize, 'a'),
                          .has_waiters = [has_waiters] { return has_waiters; }};
    RawClient client(port_);
    client.send_bytes("GET /delayed HTTP/1.0\r\n\r\n");
    EXPECT_TRUE(wait_until([&] { return !delayed_responders_.empty(); }));
    delayed_responders_.at(0)(std::move(response));
    EXPECT_TRUE(run_until([this] { run_one_handler_after(std::chrono::milliseconds(60)); },
                          [&] { return client.is_closed(); }));
    return client.receive_bytes().size() > kBodySize;
  }
};

TEST_F(SlowTransferTest, BodyThatKeepsArrivingHasNoTimeout) {
  EXPECT_THAT(upload_body([] {}), StartsWith("HTTP/1.1 200"));
}

TEST_F(SlowTransferTest, BodyTimesOutIfItsMemoryIsNeeded) {
  std::optional<RawClient> other_client;
  const auto send_other_request = [&] {
    other_client.emplace(port_).send_bytes("POST / HTTP/1.0\r\nContent-Length: 1\r\n\r\na");
  };
  EXPECT_EQ(upload_body(send_other_request), "");
}

TEST_F(SlowTransferTest, ResponseThatIsBeingReadHasNoTimeout) {
  EXPECT_TRUE(download_body(/*has_waiters=*/false));
}

TEST_F(SlowTransferTest, ResponseTimesOutIfItsMemoryIsNeeded) {
  EXPECT_FALSE(download_body(/*has_waiters=*/true));
}

TEST_F(SlowTransferTest, StalledTransfersTimeOut) {
  RawClient sender(port_);
  sender.send_bytes("POST / HTTP/1.0\r\nContent-Length: 1000\r\n\r\nabc");
  RawClient receiver(port_);
  receiver.send_bytes("GET /delayed HTTP/1.0\r\n\r\n");
  ASSERT_TRUE(wait_until([&] { return admitted_count_ == 2 && !delayed_responders_.empty(); }));
  delayed_responders_[0]({.body = std::string(std::size_t{64} << 20, 'a')});
  EXPECT_TRUE(wait_until([&] { return server_->get_counters().open_connection_count == 0; }));
}

TEST_F(HttpServerTest, ClosesStalledTransfersEarlyOnlyIfTheyBlockOthers) {
  options_.stall_timeout = std::chrono::milliseconds(50);
  options_.max_total_body_size = kBodyLimit;
  start_server();
  RawClient sender(port_);
  sender.send_bytes("POST / HTTP/1.0\r\nContent-Length: 1000\r\n\r\nabc");
  RawClient receiver(port_);
  receiver.send_bytes("GET /delayed HTTP/1.0\r\n\r\n");
  ASSERT_TRUE(wait_until([&] { return admitted_count_ == 2 && !delayed_responders_.empty(); }));
  bool has_waiters = false;
  int poll_count = 0;
  const auto report_waiters = [&] {
    ++poll_count;
    return has_waiters;
  };
  delayed_responders_[0](
      {.body = std::string(std::size_t{64} << 20, 'a'), .has_waiters = report_waiters});
  ASSERT_TRUE(wait_until([&] { return poll_count > 50; }));
  EXPECT_EQ(server_->get_counters().open_connection_count, 2);
  has_waiters = true;
  EXPECT_TRUE(wait_until([&] { return server_->get_counters().open_connection_count == 1; }));
  const std::string request = "POST / HTTP/1.0\r\nContent-Length: 1\r\n\r\na";
  EXPECT_THAT(exchange_bytes(request), StartsWith("HTTP/1.1 503"));
  EXPECT_TRUE(wait_until([&] { return sender.is_closed(); }));
}

TEST_F(HttpServerTest, BurstOfConnectionsEvictsNoneThatAwaitsItsFirstResponse) {
  options_.max_connection_count = 4;
  options_.max_accept_delay = std::chrono::minutes(5);
  start_server();
  std::deque<RawClient> clients;
  for (int index = 0; index < 20; ++index) clients.emplace_back(port_);
  for (RawClient& client : clients) {
    run_handlers(io_context_);
    client.send_bytes("GET /health HTTP/1.1\r\n\r\n");
    ASSERT_TRUE(wait_until([&] { return client.receive_bytes().starts_with("HTTP/1.1 200"); }));
    EXPECT_LE(server_->get_counters().open_connection_count, 4);
  }
}

TEST_F(HttpServerTest, EvictsIdleConnectionsButNotRequestsInProgress) {
  options_.max_connection_count = 4;
  start_server();
  RawClient waiting_client(port_);
  waiting_client.send_bytes("GET /delayed HTTP/1.1\r\n\r\n");
  ASSERT_TRUE(wait_until([&] { return !delayed_responders_.empty(); }));
  std::deque<RawClient> idle_clients;
  for (int index = 0; index < 20; ++index) idle_clients.emplace_back(port_);
  EXPECT_THAT(exchange_bytes(kLastRequest), StartsWith("HTTP/1.1 200"));
  EXPECT_TRUE(wait_until([&] { return idle_clients.front().is_closed(); }));
  EXPECT_LE(server_->get_counters().open_connection_count, 4);
  delayed_responders_[0]({.body = std::string("late")});
  EXPECT_TRUE(wait_until([&] { return waiting_client.receive_bytes().ends_with("late"); }));
}

TEST_F(HttpServerTest, BoundsTheTotalSizeOfBodiesUntilTheirConnectionsClose) {
  options_.max_total_body_size = kBodyLimit;
  start_server();
  const std::string request = "POST / HTTP/1.0\r\nContent-Length: 1\r\n\r\na";
  {
    RawClient slow_client(port_);
    slow_client.send_bytes("POST / HTTP/1.1\r\nContent-Length: 1000\r\n\r\n");
    ASSERT_TRUE(wait_until([&] { return admitted_count_ == 1; }));
    EXPECT_THAT(exchange_bytes(request), AllOf(StartsWith("HTTP/1.1 503"), HasSubstr("memory")));
  }
  ASSERT_TRUE(wait_until([&] { return server_->get_counters().open_connection_count == 0; }));
  EXPECT_THAT(exchange_bytes(request), StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpServerTest, AcceptsABoundedTotalOfBodiesWhileTheAccountantIsFull) {
  constexpr std::size_t kBodySize = 300'000;
  max_body_size_ = kBodySize;
  options_.memory_accountant = MemoryAccountant(10 * kBodySize);
  MemoryReservation search_memory = options_.memory_accountant.charge_bytes(11 * kBodySize);
  start_server();
  const std::string header =
      fmt::format("POST / HTTP/1.0\r\nContent-Length: {}\r\n\r\n", kBodySize);
  const std::string request = header + std::string(kBodySize, 'a');
  ASSERT_THAT(exchange_bytes(request), StartsWith("HTTP/1.1 200"));

  RawClient slow_client(port_);
  slow_client.send_bytes(header);
  ASSERT_TRUE(wait_until([&] { return admitted_count_ == 2; }));
  EXPECT_THAT(exchange_bytes(request), AllOf(StartsWith("HTTP/1.1 503"), HasSubstr("memory")));
  search_memory.set_byte_count(0);
  EXPECT_THAT(exchange_bytes(request), StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpServerTest, RejectsAnEncryptedKeyWithoutReadingAPassphrase) {
  const TestDirectory directory;
  const CertificateFiles files = create_self_signed_certificate({"127.0.0.1"});
  options_.certificate_file = directory.get_path() / "certificate";
  options_.private_key_file = directory.get_path() / "key";
  directory.write_file("certificate", files.certificate_pem);
  using Bio = OpenSslPointer<BIO, BIO_free>;
  const OpenSslPointer<EVP_PKEY, EVP_PKEY_free> key(PEM_read_bio_PrivateKey(
      Bio(BIO_new_mem_buf(files.private_key_pem.c_str(), -1)).get(), nullptr, nullptr, nullptr));
  std::string passphrase = "example";
  PEM_write_bio_PrivateKey(Bio(BIO_new_file(options_.private_key_file.c_str(), "w")).get(),
                           key.get(), EVP_aes_256_cbc(), nullptr, 0, nullptr, passphrase.data());
  directory.write_file("input", passphrase + "\n");
  // NOLINTNEXTLINE(cppcoreguidelines-owning-memory): the result is stdin.
  ASSERT_NE(std::freopen((directory.get_path() / "input").c_str(), "r", stdin), nullptr);
  EXPECT_THROW(start_server(), InputError);
  EXPECT_EQ(std::ftell(stdin), 0);
}

TEST_F(HttpServerTest, ServesTlsWithTheGeneratedCertificate) {
  namespace ssl = boost::asio::ssl;
  const TestDirectory directory;
  const CertificateFiles files = create_self_signed_certificate({"127.0.0.1", "node.test"});
  options_.certificate_file = directory.get_path() / "certificate";
  options_.private_key_file = directory.get_path() / "key";
  directory.write_file("certificate", files.certificate_pem);
  directory.write_file("key", create_self_signed_certificate({"other.test"}).private_key_pem);
  EXPECT_THROW(start_server(), InputError);
  const OpenSslPointer<EVP_PKEY, EVP_PKEY_free> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"));
  PEM_write_bio_PrivateKey(
      OpenSslPointer<BIO, BIO_free>(BIO_new_file(options_.private_key_file.c_str(), "w")).get(),
      key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  EXPECT_THROW(start_server(), InputError) << "the key's type is not the certificate's";
  directory.write_file("key", files.private_key_pem);
  start_server();
  EXPECT_EQ(std::chrono::round<std::chrono::days>(server_->get_certificate_expiry().value() -
                                                  std::chrono::system_clock::now())
                .count(),
            820);
  EXPECT_THAT(exchange_bytes(kLastRequest), ::testing::Not(HasSubstr("HTTP/1.1")));

  const auto fetch_response = [&](const std::string& expected_host) {
    auto future = std::async(std::launch::async, [&] {
      boost::asio::io_context io_context;
      ssl::context context(ssl::context::tls_client);
      context.add_certificate_authority(boost::asio::buffer(files.certificate_pem));
      ssl::stream<boost::asio::ip::tcp::socket> stream(io_context, context);
      stream.set_verify_mode(ssl::verify_peer);
      stream.set_verify_callback(ssl::host_name_verification(expected_host));
      stream.next_layer().connect(port_.get_endpoint());
      boost::system::error_code error;
      if (stream.handshake(ssl::stream_base::client, error)) return error.message();
      write(stream, boost::asio::buffer(kLastRequest));
      std::string response;
      read(stream, boost::asio::dynamic_buffer(response), error);
      EXPECT_EQ(error, boost::asio::error::eof) << "the server sent no close_notify";
      return response;
    });
    EXPECT_TRUE(wait_until(
        [&] { return future.wait_for(std::chrono::seconds(0)) == std::future_status::ready; }));
    return future.get();
  };
  EXPECT_THAT(fetch_response("127.0.0.1"), EndsWith("</last|||>"));
  EXPECT_THAT(fetch_response("node.test"), EndsWith("</last|||>"));
  EXPECT_THAT(fetch_response("other.test"), HasSubstr("verify failed"));
}

// Answers 401 after the first byte of a request, and waits for the TCP acknowledgement.
void send_early_response(auto& stream) {
  char first_byte = 0;
  read(stream, boost::asio::buffer(&first_byte, 1));
  constexpr std::string_view kResponse = "HTTP/1.1 401 Unauthorized\r\nContent-Length: 2\r\n\r\n{}";
  write(stream, boost::asio::buffer(kResponse));
  int unacknowledged_size = 1;
  EXPECT_TRUE(run_until(
      [&] { ::ioctl(stream.lowest_layer().native_handle(), TIOCOUTQ, &unacknowledged_size); },
      [&] { return unacknowledged_size == 0; }));
}

TEST(HttpConnectionTest, ReadsAnEarlyResponseAfterAWriteError) {
  namespace ssl = boost::asio::ssl;
  using boost::asio::ip::tcp;
  const TestDirectory directory;
  const CertificateFiles files = create_self_signed_certificate({"127.0.0.1"});
  directory.write_file("certificate", files.certificate_pem);
  ssl::context context(ssl::context::tls_server);
  context.use_certificate_chain(boost::asio::buffer(files.certificate_pem));
  context.use_private_key(boost::asio::buffer(files.private_key_pem), ssl::context::pem);
  // The body exceeds the socket buffers, so the server's reset fails a write.
  const client::Request request{client::Method::kPost, "/", std::string(std::size_t{8} << 20, 'a')};
  for (const bool uses_tls : {false, true}) {
    SCOPED_TRACE(testing::Message() << "uses_tls=" << uses_tls);
    const ReservedPort port;
    boost::asio::io_context io_context;
    tcp::acceptor acceptor(io_context, port.get_endpoint());
    auto server = std::async(std::launch::async, [&] {
      tcp::socket socket = acceptor.accept();
      if (!uses_tls) return send_early_response(socket);
      ssl::stream<tcp::socket> stream(std::move(socket), context);
      stream.handshake(ssl::stream_base::server);
      send_early_response(stream);
    });
    client::Endpoint endpoint;
    endpoint.address = port.get_address();
    if (uses_tls) endpoint.trusted_certificate_path = directory.get_path() / "certificate";
    client::HttpConnection connection(endpoint, "token");
    client::Response response;
    EXPECT_NO_THROW(response = connection.send_request(request, std::chrono::minutes(1)));
    EXPECT_EQ(response.status, 401);
    EXPECT_EQ(response.body, "{}");
    server.get();
  }
}

}  // namespace
}  // namespace neroli
