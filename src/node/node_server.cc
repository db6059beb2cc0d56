#include "node/node_server.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/signal_set.hpp>
#include <optional>

#include "api/generation_route.h"
#include "api/request_parser.h"
#include "api/router.h"
#include "base/errors.h"
#include "http/http_server.h"
#include "node/api_tokens.h"
#include "node/descriptor_budget.h"
#include "node/node.h"
#include "node/node_status.h"
#include "node/process.h"

namespace neroli {
namespace {

constexpr std::size_t kApiThreadCount = 2;

HttpServerOptions create_http_options(const NodeOptions& node_options,
                                      const MemoryAccountant& accountant) {
  const NodeConfig& node = node_options.config.get_node(node_options.node_id);
  HttpServerOptions options;
  options.address = node.http_address;
  options.listener_descriptor = node_options.http_listener_descriptor;
  if (uses_https(node)) {
    if (node_options.bind_address) options.address.host = node_options.bind_address->host;
    options.certificate_file = node_options.config.http_certificate_file;
    options.certificate_host = node.http_address.host;
    options.private_key_file = node_options.config.http_key_file;
  }
  options.max_connection_count = compute_descriptor_budget(node_options).http_connection_count;
  options.memory_accountant = accountant;
  options.max_total_body_size =
      std::max(accountant.get_headroom_bytes() / 4, 2 * kMaxBatchBodySize);
  return options;
}

// One invalid file does not keep the others from being reloaded.
void reload_credential(std::string_view name, const std::function<void()>& reload) {
  try {
    reload();
    spdlog::info("SIGHUP: reloaded the {}", name);
  } catch (const std::runtime_error& error) {
    spdlog::error("SIGHUP: keeping the previous {}: {}", name, error.what());
  }
}

void handle_each_signal(boost::asio::signal_set& signals, const std::function<void()>& handler) {
  signals.async_wait([&signals, handler](boost::system::error_code error, int /*signal*/) {
    if (error) return;
    handler();
    handle_each_signal(signals, handler);
  });
}

// Receives SIGHUP, which is blocked before and after the lifetime of this object.
struct ReloadSignal {
  explicit ReloadSignal(boost::asio::io_context& io_context) : signals(io_context, SIGHUP) {
    set_reload_signal_blocked(false);
  }
  ~ReloadSignal() { set_reload_signal_blocked(true); }
  ReloadSignal(const ReloadSignal&) = delete;
  ReloadSignal& operator=(const ReloadSignal&) = delete;

  boost::asio::signal_set signals;
};

// Stops the event loop at SIGINT, at a second signal, or once SIGTERM's handover has ended.
class StopSignals {
 public:
  StopSignals(boost::asio::io_context& io_context, Node& node)
      : signals_(io_context, SIGTERM, SIGINT) {
    const auto stop_loop = [&io_context] { io_context.stop(); };
    signals_.async_wait([this, &node, stop_loop](boost::system::error_code /*error*/, int signal) {
      if (signal != SIGTERM) return stop_loop();
      handle_each_signal(signals_, stop_loop);
      handover_timer_ = node.get_clock().start_timer(kMaxHandoverDuration, stop_loop);
      node.hand_over_searches(stop_loop);
    });
  }

 private:
  boost::asio::signal_set signals_;
  std::unique_ptr<Timer> handover_timer_;
};

}  // namespace

// The members are destroyed in reverse order, after the event loop has stopped.
struct NodeServer::Parts final : RouterHost {
  explicit Parts(NodeOptions options)
      : node(io_context, std::move(options)),
        http_server(create_http_server(
            io_context, create_http_options(node.get_options(), node.get_memory_accountant()))),
        api_executor(io_context, kApiThreadCount, ThreadPriority::kNormal, "neroli-api"),
        bulk_executor(io_context, kApiThreadCount, ThreadPriority::kNormal, "neroli-bulk"),
        generation_executor(io_context, node.get_options().thread_count, ThreadPriority::kLow,
                            "neroli-generate"),
        tokens(read_all_tokens(node.get_options().config)),
        secret(read_peer_secret(node.get_options().config)) {
    if (http_server->get_certificate_expiry()) {
      certificate_files = read_certificate_files(node.get_options().config);
    }
    derive_confirmation_tokens();
  }

  [[nodiscard]] Principal authenticate_request(const HttpRequest& request) const override {
    std::optional<Principal> principal = find_principal(tokens, request.authorization);
    for (const std::string& token : confirmation_tokens) {
      if (has_bearer_token(request.authorization, token))
        principal = {kMainTokenName, Role::kAdmin};
    }
    if (!principal) {
      throw ApiError(ErrorCode::kUnauthorized,
                     has_bearer_scheme(request.authorization)
                         ? "the token is wrong, replaced or revoked; ask the operator for another"
                         : "send the cluster's token in the header `Authorization: Bearer TOKEN`");
    }
    const std::string cluster_id = format_cluster_id(node.get_options().config.cluster_id);
    if (!request.cluster_id.empty() && request.cluster_id != cluster_id) {
      throw ApiError(ErrorCode::kWrongCluster,
                     fmt::format("this node belongs to cluster {}, but the client's cluster.toml "
                                 "describes cluster {}; {}",
                                 cluster_id, quote_text(request.cluster_id), kResizeAdvice));
    }
    return std::move(*principal);
  }

  [[nodiscard]] HttpResponse create_health_response() const override {
    return neroli::create_health_response(node, *http_server);
  }
  [[nodiscard]] HttpResponse create_cluster_response(const Principal& principal) const override {
    return neroli::create_cluster_response(node, *http_server, principal);
  }
  [[nodiscard]] HttpResponse create_metrics_response() const override {
    return neroli::create_metrics_response(node, *http_server);
  }

  void reload_credentials() {
    const ClusterConfig& config = credential_config;
    reload_credential("paths of the credentials", [&] {
      const std::filesystem::path& config_file = node.get_options().config_file;
      if (config_file.empty()) return;
      ClusterConfig new_config = load_cluster_config(config_file);
      if (new_config.cluster_id != config.cluster_id) {
        throw InputError(config_file.string() + " describes another cluster");
      }
      credential_config = std::move(new_config);
    });
    reload_credential("token",
                      [&] { tokens.valid_tokens[kMainTokenName] = {read_api_token(config)}; });
    reload_credential("client tokens", [&] {
      // A malformed line must not keep the token of a removed line valid.
      ApiTokens new_tokens = read_client_tokens(
          config, [](std::string_view error) { spdlog::error("SIGHUP: skipping {}", error); });
      new_tokens.valid_tokens.insert(tokens.valid_tokens.extract(kMainTokenName));
      tokens = std::move(new_tokens);
      node.get_job_service().adopt_revocations(tokens.list_revoked_digests());
    });
    reload_credential("secret", [&] {
      secret = read_peer_secret(config);
      node.set_secret(secret);
    });
    if (http_server->get_certificate_expiry()) {
      reload_credential("certificate", [&] {
        CertificateFiles new_files = read_certificate_files(config);
        http_server->reload_certificate(config.http_certificate_file, config.http_key_file);
        certificate_files = std::move(new_files);
      });
    }
    derive_confirmation_tokens();
  }

  void derive_confirmation_tokens() {
    confirmation_tokens = {derive_confirmation_token(tokens, secret, certificate_files),
                           derive_confirmation_token(tokens, secret, {})};
  }

  boost::asio::io_context io_context{1};
  // Precedes `node`, so that SIGHUP does not end a process that is still opening its store.
  ReloadSignal reload_signal{io_context};
  Node node;
  std::unique_ptr<HttpServer> http_server;
  ThreadPool api_executor;
  ThreadPool bulk_executor;
  ThreadPool generation_executor;
  GenerationRoute generation_route{generation_executor, NEROLI_VERSION};
  ClusterConfig credential_config = node.get_options().config;  // Only its paths are used.
  ApiTokens tokens;
  std::string secret;
  CertificateFiles certificate_files;  // Empty without HTTPS.
  std::vector<std::string> confirmation_tokens;
  std::unique_ptr<HttpHandler> router;
};

NodeServer::NodeServer(NodeOptions options) : parts_(std::make_unique<Parts>(std::move(options))) {}

NodeServer::~NodeServer() = default;

void NodeServer::run_in_foreground() {
  Node& node = parts_->node;
  // An open of the store cannot be interrupted, so SIGTERM and SIGINT end the process meanwhile.
  std::optional<StopSignals> stop_signals;
  if (!node.is_opening_store()) stop_signals.emplace(parts_->io_context, node);
  request_low_thread_latency();
  parts_->api_executor.start_first_thread();
  parts_->bulk_executor.start_first_thread();
  node.start_protocols();
  if (!stop_signals) stop_signals.emplace(parts_->io_context, node);
  node.get_job_service().adopt_revocations(parts_->tokens.list_revoked_digests());
  handle_each_signal(parts_->reload_signal.signals, [this] { parts_->reload_credentials(); });
  parts_->router = create_router({*parts_, node.get_job_service(), node.get_clock(),
                                  parts_->api_executor, parts_->bulk_executor,
                                  node.get_memory_accountant(), parts_->generation_route});
  parts_->http_server->start_serving(*parts_->router);
  parts_->io_context.run();
  if (node.is_removed()) {
    try {
      const NodeOptions& options = node.get_options();
      write_removal_marker(options.data_directory, options.config.cluster_id, options.node_id);
    } catch (const StorageError& error) {
      spdlog::warn("{}", error.what());
    }
    throw InputError(
        fmt::format("node {} has been removed from the cluster by a resize; its data "
                    "directory {} is no longer used",
                    node.get_options().node_id, node.get_options().data_directory.string()));
  }
  spdlog::info("node {} stops", parts_->node.get_options().node_id);
}

void NodeServer::request_stop() { parts_->io_context.stop(); }

void run_worker_in_foreground(NodeOptions options) {
  boost::asio::io_context io_context(1);
  ReloadSignal reload_signal(io_context);
  Node node(io_context, std::move(options));
  StopSignals stop_signals(io_context, node);
  handle_each_signal(reload_signal.signals, [&node] {
    reload_credential("secret",
                      [&node] { node.set_secret(read_peer_secret(node.get_options().config)); });
  });
  request_low_thread_latency();
  node.start_protocols();
  io_context.run();
  spdlog::info("worker {} stops", node.get_options().node_id);
}

}  // namespace neroli
