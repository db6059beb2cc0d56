#include "api/router.h"

#include <fmt/format.h>
#include <openssl/crypto.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>

#include "api/job_routes.h"
#include "api/node_status.h"
#include "api/request_parser.h"
#include "web/assets.h"

namespace neroli {
namespace {

constexpr std::string_view kJobPathPrefix = "/v1/jobs/";
constexpr std::string_view kHealthPath = "/healthz";
// For this long after its start, a node that is not yet healthy delays job requests instead of
// refusing them, so that a client of a new cluster need not poll.
constexpr Duration kStartupPeriod = std::chrono::seconds(2);
constexpr Duration kStartupPollInterval = std::chrono::milliseconds(1);

struct Route {
  std::string_view method;
  std::string_view path;
  std::function<void(const ApiCallPointer&)> serve;
  std::vector<std::string_view> parameters{};
  std::size_t max_body_size = 0;
  bool needs_majority = true;
};

// Returns `path` with its job ID replaced by "{id}", and that ID.
std::pair<std::string, std::string> extract_job_id(std::string path) {
  if (!path.starts_with(kJobPathPrefix)) return {path, ""};
  const std::size_t begin = kJobPathPrefix.size();
  const std::string job_id = path.substr(begin, path.find('/', begin) - begin);
  return {path.replace(begin, job_id.size(), "{id}"), job_id};
}

std::vector<Route> list_job_routes() {
  constexpr std::size_t kIgnoredBodySize = 1024;  // Some clients send "{}" with every POST.
  return {
      {"POST",
       "/v1/jobs",
       serve_job_submission,
       {"format", "metric", "kind", "target", "board_size", "name", "max_positions",
        "hardest_start", "force", "representation", "wait"},
       kMaxPuzzleBytes},
      {"GET", "/v1/jobs", serve_job_list, {"limit", "cursor"}},
      {"GET", "/v1/jobs/{id}", serve_job, {"wait"}},
      {"POST", "/v1/jobs/{id}/cancel", serve_job_cancellation, {}, kIgnoredBodySize},
      {"GET", "/v1/jobs/{id}/puzzle", serve_job_puzzle},
      {"GET", "/v1/jobs/{id}/start.svg", serve_start_image},
      {"GET", "/v1/jobs/{id}/solution.svg", serve_solution_image},
      {"GET", "/v1/jobs/{id}/histogram.svg", serve_histogram_image},
      {"POST", "/v1/batch/submit", serve_batch_submission, {"wait"}, kMaxBatchBodySize},
      {"POST", "/v1/batch/get", serve_batch_read, {"wait"}, kMaxBatchBodySize},
      {"POST",
       "/v1/check",
       serve_puzzle_check,
       {"format", "metric", "kind", "target", "board_size", "name"},
       kMaxPuzzleBytes,
       false},
      {"GET", "/v1/records", serve_record_export, {"cursor"}},
      {"POST", "/v1/records", serve_record_import, {}, kMaxBatchBodySize},
  };
}

class Router final : public HttpHandler {
 public:
  Router(Node& node, Executor& executor, Executor& bulk_executor, const HttpCounters& http_counters,
         std::string token)
      : node_(node),
        executor_(executor),
        bulk_executor_(bulk_executor),
        reply_budget_(std::clamp<std::uint64_t>(node.get_options().memory_limit_bytes / 16, 4 << 20,
                                                256 << 20)),
        token_(std::move(token)),
        routes_(list_job_routes()),
        startup_deadline_(node.get_clock().get_time() + kStartupPeriod) {
    add_status_route("/v1/cluster", [&node] { return create_cluster_response(node); });
    add_status_route("/metrics", [&] { return create_metrics_response(node, http_counters); });
  }

  std::size_t admit_request(const HttpRequest& request) override {
    if (is_public(request)) return 0;
    if (!has_token(request.authorization)) {
      throw ApiError(ErrorCode::kUnauthorized,
                     "send the cluster's token in the header `Authorization: Bearer TOKEN`");
    }
    const std::string cluster_id = format_cluster_id(node_.get_options().config.cluster_id);
    if (!request.cluster_id.empty() && request.cluster_id != cluster_id) {
      throw ApiError(ErrorCode::kWrongCluster,
                     fmt::format("this node belongs to cluster {}, but the client's cluster.toml "
                                 "describes cluster {}; {}",
                                 cluster_id, quote_text(request.cluster_id), kResizeAdvice));
    }
    const Route* const route = find_route(request);
    if (route == nullptr) return kMaxPuzzleBytes;
    for (const auto& [name, value] : request.query) {
      if (std::ranges::find(route->parameters, name) == route->parameters.end()) {
        throw ApiError(ErrorCode::kInvalidRequest,
                       fmt::format("unknown query parameter {}; {} {} takes [{}]", quote_text(name),
                                   route->method, route->path, fmt::join(route->parameters, ", ")));
      }
    }
    return route->max_body_size;
  }

  void handle_request(HttpRequest request, Responder respond) override {
    if (is_public(request)) {
      respond(create_public_response(request.path));
      return;
    }
    const Route* const route = find_route(request);
    if (route == nullptr) {
      respond(create_unknown_route_response(request));
      return;
    }
    std::string job_id = extract_job_id(request.path).second;
    const bool is_large_batch =
        route->max_body_size == kMaxBatchBodySize && request.body.size() > kMaxSmallBodySize;
    Executor& executor = is_large_batch ? bulk_executor_ : executor_;
    const auto call = std::make_shared<const ApiCall>(
        ApiCall{node_.get_job_service(), executor, bulk_executor_, reply_budget_,
                std::move(request), std::move(job_id), std::move(respond)});
    if (route->needs_majority && is_starting()) {
      delayed_calls_.emplace_back(route, call);
      if (delayed_calls_.size() == 1) poll_startup();
    } else {
      serve_call(*route, call);
    }
  }

 private:
  void add_status_route(std::string_view path, const std::function<HttpResponse()>& create) {
    routes_.push_back({.method = "GET",
                       .path = path,
                       .serve = [create](const ApiCallPointer& call) { call->respond(create()); },
                       .needs_majority = false});
  }

  static bool is_public(const HttpRequest& request) {
    return request.method == "GET" && (request.path == kHealthPath || find_web_asset(request.path));
  }

  [[nodiscard]] HttpResponse create_public_response(const std::string& path) const {
    HttpResponse response;
    if (const std::optional<WebAsset> asset = find_web_asset(path)) {
      response.content_type = asset->content_type;
      response.body = asset->body;
      response.headers["Content-Security-Policy"] = kWebContentSecurityPolicy;
    } else {
      response = create_health_response(node_);
    }
    response.is_public = true;
    return response;
  }

  // The time of the comparison reveals only the token's length.
  [[nodiscard]] bool has_token(std::string_view authorization) const {
    constexpr std::string_view kScheme = "Bearer ";
    return authorization.size() == kScheme.size() + token_.size() &&
           boost::istarts_with(authorization, kScheme) &&
           CRYPTO_memcmp(&authorization[kScheme.size()], token_.data(), token_.size()) == 0;
  }

  [[nodiscard]] const Route* find_route(const HttpRequest& request) const {
    const std::string path = extract_job_id(request.path).first;
    const auto route = std::ranges::find_if(routes_, [&](const Route& candidate) {
      return candidate.path == path && candidate.method == request.method;
    });
    return route == routes_.end() ? nullptr : &*route;
  }

  [[nodiscard]] HttpResponse create_unknown_route_response(const HttpRequest& request) const {
    const std::string path = extract_job_id(request.path).first;
    std::vector<std::string_view> methods;
    for (const Route& route : routes_) {
      if (route.path == path) methods.push_back(route.method);
    }
    if (methods.empty()) {
      const std::string message =
          fmt::format("no route for {} {}", quote_text(request.method), quote_text(request.path));
      return ApiError(ErrorCode::kNotFound, message).create_response();
    }
    const std::string allowed = fmt::format("{}", fmt::join(methods, ", "));
    HttpResponse response =
        ApiError(ErrorCode::kMethodNotAllowed, path + " allows " + allowed).create_response();
    response.headers["Allow"] = allowed;
    return response;
  }

  static void serve_call(const Route& route, const ApiCallPointer& call) {
    try {
      route.serve(call);
    } catch (const ApiError& error) {
      call->respond(error.create_response());
    }
  }

  [[nodiscard]] bool is_starting() const {
    return node_.get_clock().get_time() < startup_deadline_ &&
           !node_.get_job_service().is_healthy();
  }

  void poll_startup() {
    if (is_starting()) {
      startup_timer_ =
          node_.get_clock().start_timer(kStartupPollInterval, [this] { poll_startup(); });
      return;
    }
    for (const auto& [route, call] : std::exchange(delayed_calls_, {})) serve_call(*route, call);
  }

  Node& node_;
  Executor& executor_;
  Executor& bulk_executor_;
  ReplyBudget reply_budget_;
  std::string token_;
  std::vector<Route> routes_;
  TimePoint startup_deadline_;
  std::unique_ptr<Timer> startup_timer_;
  std::vector<std::pair<const Route*, ApiCallPointer>> delayed_calls_;
};

}  // namespace

std::unique_ptr<HttpHandler> create_router(Node& node, Executor& executor, Executor& bulk_executor,
                                           const HttpCounters& http_counters,
                                           const std::string& token) {
  return std::make_unique<Router>(node, executor, bulk_executor, http_counters, token);
}

}  // namespace neroli
