#include "api/node_server.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/signal_set.hpp>

#include "api/http_server.h"
#include "api/router.h"
#include "node/node.h"
#include "node/process.h"

namespace neroli {
namespace {

constexpr std::size_t kApiThreadCount = 2;

HttpServerOptions create_http_options(const NodeOptions& node_options) {
  const NodeConfig& node = node_options.config.nodes[node_options.node_id];
  HttpServerOptions options;
  options.address = node.http_address;
  options.listener_descriptor = node_options.http_listener_descriptor;
  if (uses_https(node)) {
    options.certificate_file = node_options.config.http_certificate_file;
    options.private_key_file = node_options.config.http_key_file;
  }
  const std::uint64_t memory_mebibytes = node_options.memory_limit_bytes >> 20;
  options.max_connection_count = std::clamp<std::uint64_t>(memory_mebibytes, 128, 4096);
  options.max_total_body_size = std::clamp<std::uint64_t>(memory_mebibytes / 16, 8, 64) << 20;
  return options;
}

}  // namespace

// The members are destroyed in reverse order, after the event loop has stopped.
struct NodeServer::Parts {
  explicit Parts(NodeOptions options)
      : node(io_context, std::move(options)),
        http_server(create_http_server(io_context, create_http_options(node.get_options()))),
        api_executor(io_context, kApiThreadCount, ThreadPriority::kNormal, "neroli-api"),
        bulk_executor(io_context, kApiThreadCount, ThreadPriority::kNormal, "neroli-bulk"),
        router(create_router(node, api_executor, bulk_executor, http_server->get_counters(),
                             read_api_token(node.get_options().config))) {}

  boost::asio::io_context io_context{1};
  Node node;
  std::unique_ptr<HttpServer> http_server;
  ThreadPool api_executor;
  ThreadPool bulk_executor;  // Separate, so that requests for one job do not wait for batches.
  std::unique_ptr<HttpHandler> router;
};

NodeServer::NodeServer(NodeOptions options) : parts_(std::make_unique<Parts>(std::move(options))) {}

NodeServer::~NodeServer() = default;

void NodeServer::run_in_foreground() {
  boost::asio::signal_set signals(parts_->io_context, SIGTERM, SIGINT);
  signals.async_wait(
      [this](boost::system::error_code /*error*/, int /*signal*/) { request_stop(); });
  request_low_thread_latency();
  parts_->node.start_protocols();
  parts_->http_server->start_serving(*parts_->router);
  parts_->io_context.run();
  spdlog::info("node {} stops", parts_->node.get_options().node_id);
}

void NodeServer::request_stop() { parts_->io_context.stop(); }

}  // namespace neroli
