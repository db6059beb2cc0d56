// Measures the transport over loopback and the executors. The CPU time is that of the whole
// process, so it covers both ends of a connection.

#include <benchmark/benchmark.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "net/tcp_network.h"
#include "net/tls_session.h"
#include "node/process.h"
#include "node/thread_pool.h"
#include "tests/support/loopback.h"

namespace neroli {
namespace {

// Node 1 runs on its own thread and acknowledges each message of node 0.
class NodePair {
 public:
  NodePair() {
    configure_process();
    spdlog::set_level(spdlog::level::warn);
    sender_->set_message_handler(Channel::kSearchControl,
                                 [this](NodeId, const std::string&) { --unacknowledged_count_; });
    receiver_->set_message_handler(Channel::kSearchData, [this](NodeId, const std::string&) {
      receiver_->send_message(0, Channel::kSearchControl, "");
    });
    receiver_thread_ = std::jthread([this] {
      request_low_thread_latency();
      receiver_context_.run();
    });
  }
  ~NodePair() { receiver_context_.stop(); }
  NodePair(const NodePair&) = delete;
  NodePair& operator=(const NodePair&) = delete;

  // Returns when fewer than `window_size` messages are unacknowledged.
  void send_message(const std::string& message, std::int64_t window_size) {
    sender_->send_message(1, Channel::kSearchData, message);
    ++unacknowledged_count_;
    while (unacknowledged_count_ >= window_size) sender_context_.run_one();
  }

 private:
  std::unique_ptr<TcpNetwork> create_network(boost::asio::io_context& io_context, NodeId node_id) {
    TcpNetworkOptions options;
    options.node_id = node_id;
    options.boot_id = 1;
    options.addresses = {{0, ports_[0].get_address()}, {1, ports_[1].get_address()}};
    options.configuration = create_initial_configuration(2);
    return create_tcp_network(io_context, options);
  }

  std::array<ReservedPort, 2> ports_;
  boost::asio::io_context sender_context_{1};
  boost::asio::io_context receiver_context_{1};
  std::unique_ptr<TcpNetwork> sender_ = create_network(sender_context_, 0);
  std::unique_ptr<TcpNetwork> receiver_ = create_network(receiver_context_, 1);
  std::int64_t unacknowledged_count_ = 0;
  std::jthread receiver_thread_;
};

// Arguments: message size, window size.
void measure_messages(benchmark::State& state) {
  NodePair nodes;
  const std::string message(static_cast<std::size_t>(state.range(0)), 'x');
  for ([[maybe_unused]] auto iteration : state) nodes.send_message(message, state.range(1));
  state.SetBytesProcessed(state.iterations() * state.range(0));
}
BENCHMARK(measure_messages)
    ->Args({100, 1})
    ->Args({100, 1000})
    ->Args({32 << 10, 64})
    ->Args({1 << 20, 4})
    ->MeasureProcessCPUTime()
    ->UseRealTime();

void measure_handshake(benchmark::State& state) {
  const TlsContext context("secret");
  for ([[maybe_unused]] auto iteration : state) {
    TlsSession client(context, TlsRole::kClient);
    TlsSession server(context, TlsRole::kServer);
    std::string to_server;
    std::string to_client;
    while (!server.is_established()) {
      client.decrypt_bytes(std::exchange(to_client, {}), to_server, nullptr);
      server.decrypt_bytes(std::exchange(to_server, {}), to_client, nullptr);
    }
  }
}
BENCHMARK(measure_handshake);

void measure_executor_round_trip(benchmark::State& state) {
  boost::asio::io_context io_context(1);
  const auto work_guard = make_work_guard(io_context);
  ThreadPool pool(io_context, 4, ThreadPriority::kLow, "benchmark");
  for ([[maybe_unused]] auto iteration : state) {
    pool.submit_work([] {}, [] {});
    io_context.run_one();
  }
}
BENCHMARK(measure_executor_round_trip)->MeasureProcessCPUTime()->UseRealTime();

// Run this with `taskset -c N`. The round trips are sparse, like heartbeats. Argument: 1 lowers the
// priority of the busy thread.
void measure_round_trip_beside_busy_thread(benchmark::State& state) {
  const std::jthread busy_thread([is_low = state.range(0) == 1](const std::stop_token& stop_token) {
    if (is_low) lower_thread_priority();
    while (!stop_token.stop_requested()) benchmark::ClobberMemory();
  });
  NodePair nodes;
  request_low_thread_latency();
  std::vector<double> seconds;
  for ([[maybe_unused]] auto iteration : state) {
    constexpr std::chrono::milliseconds kInterval(2);
    const auto start_time = std::chrono::steady_clock::now() + kInterval;
    std::this_thread::sleep_until(start_time);
    nodes.send_message("", 1);
    const std::chrono::duration<double> duration = std::chrono::steady_clock::now() - start_time;
    state.SetIterationTime(seconds.emplace_back(duration.count()));
  }
  std::ranges::sort(seconds);
  state.counters["p99_seconds"] = seconds[seconds.size() * 99 / 100];
}
BENCHMARK(measure_round_trip_beside_busy_thread)->Arg(0)->Arg(1)->Iterations(500)->UseManualTime();

}  // namespace
}  // namespace neroli
