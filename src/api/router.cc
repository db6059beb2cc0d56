#include "api/router.h"
#include "api/recovery_route.h"

#include <fmt/format.h>

#include <algorithm>

#include "api/generation_route.h"
#include "api/job_routes.h"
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
  bool is_monitoring = false;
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
      {"POST", "/v1/jobs", serve_job_submission, list_submission_parameters(), kMaxPuzzleBytes},
      {"GET",
       "/v1/jobs",
       serve_job_list,
       {"tag", "name", "state", "since", "until", "sort", "order", "limit", "cursor"}},
      {"GET", "/v1/jobs/{id}", serve_job, {"wait"}},
      {"POST", "/v1/jobs/{id}/cancel", serve_job_cancellation, {}, kIgnoredBodySize},
      {"GET", "/v1/jobs/{id}/puzzle", serve_job_puzzle},
      {"GET", "/v1/jobs/{id}/start.svg", serve_start_image},
      {"GET", "/v1/jobs/{id}/solution.svg", serve_solution_image},
      {"GET", "/v1/jobs/{id}/histogram.svg", serve_histogram_image},
      {"POST", "/v1/batch/submit", serve_batch_submission, {"wait"}, kMaxBatchBodySize},
      {"POST", "/v1/batch/get", serve_batch_read, {"wait"}, kMaxBatchBodySize},
      {"POST", "/v1/check", serve_puzzle_check, list_check_parameters(), kMaxPuzzleBytes, false},
      {"POST", "/v1/batch/cancel", serve_batch_cancellation, {}, kMaxBatchBodySize},
      {"GET", "/v1/records", serve_record_export, {"cursor"}},
      {"POST", "/v1/records", serve_record_import, {}, kMaxImportBodySize},
      {"POST", "/v1/cluster/recover", serve_cluster_recovery, {}, kMaxSmallBodySize, false},
  };
}

void check_parameter_names(const Route& route, const HttpRequest& request) {
  for (const auto& [name, value] : request.query) {
    if (std::ranges::find(route.parameters, name) != route.parameters.end()) continue;
    throw ApiError(ErrorCode::kInvalidRequest,
                   fmt::format("unknown query parameter {}; {} {} takes [{}]", quote_text(name),
                               route.method, route.path, fmt::join(route.parameters, ", ")));
  }
}

class Router final : public HttpHandler {
 public:
  explicit Router(RouterContext context)
      : context_(std::move(context)),
        reply_budget_(context_.memory_accountant, context_.clock, context_.bulk_executor),
        routes_(list_job_routes()),
        startup_deadline_(context_.clock.get_time() + kStartupPeriod) {
    routes_.push_back(
        {.method = "POST",
         .path = kGenerationPath,
         .serve = std::bind_front(&GenerationRoute::serve_attempt, &context_.generation_route),
         .max_body_size = kMaxPuzzleBytes,
         .needs_majority = false});
    add_status_route("/v1/cluster", &RouterHost::create_cluster_response);
    add_status_route("/metrics", &RouterHost::create_metrics_response);
  }

  AdmissionResult admit_request(const HttpRequest& request) override {
    if (is_public(request)) return RequestAdmission{.is_monitoring = true};
    try {
      std::string client_name = context_.host.authorize_request(request);
      const Route* const route = find_route(request);
      if (route == nullptr) return RequestAdmission{kMaxPuzzleBytes};
      check_parameter_names(*route, request);
      return RequestAdmission{route->max_body_size, route->is_monitoring, std::move(client_name)};
    } catch (const ApiError& error) {
      return error.create_response();
    }
  }

  [[nodiscard]] HttpResponse create_error_response(const HttpError& error) const override {
    return ApiError(error).create_response();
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
        route->max_body_size >= kMaxBatchBodySize && request.body.size() > kMaxSmallBodySize;
    Executor& executor = is_large_batch ? context_.bulk_executor : context_.executor;
    const auto call = std::make_shared<ApiCall>(
        ApiCall{context_.service, executor, context_.bulk_executor, reply_budget_,
                std::make_shared<const HttpRequest>(std::move(request)), std::move(job_id),
                std::move(respond)});
    if (route->needs_majority && is_starting()) {
      delayed_calls_.emplace_back(route, call);
      if (delayed_calls_.size() == 1) poll_startup();
    } else {
      serve_call(*route, call);
    }
  }

 private:
  void add_status_route(std::string_view path, HttpResponse (RouterHost::*create)() const) {
    routes_.push_back(
        {.method = "GET",
         .path = path,
         .serve = [this, create](
                      const ApiCallPointer& call) { call->respond((context_.host.*create)()); },
         .needs_majority = false,
         .is_monitoring = true});
  }

  static bool is_public_path(const std::string& path) {
    return path == kHealthPath || find_web_asset(path);
  }

  static bool is_public(const HttpRequest& request) {
    return request.method == "GET" && is_public_path(request.path);
  }

  [[nodiscard]] HttpResponse create_public_response(const std::string& path) const {
    HttpResponse response;
    if (const std::optional<WebAsset> asset = find_web_asset(path)) {
      response.content_type = asset->content_type;
      response.body = asset->body;
      response.headers["Content-Security-Policy"] = kWebContentSecurityPolicy;
    } else {
      response = context_.host.create_health_response();
    }
    response.is_public = true;
    return response;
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
    if (is_public_path(path)) methods.emplace_back("GET");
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

  static void serve_call(const Route& route, const std::shared_ptr<ApiCall>& call) {
    call->service.resolve_job_id(
        call->job_id, require_value<std::string>(call, [&route, call](std::string job_id) {
          call->job_id = std::move(job_id);
          try {
            route.serve(call);
          } catch (const std::runtime_error& error) {
            call->respond(convert_exception(error).create_response());
          }
        }));
  }

  [[nodiscard]] bool is_starting() const {
    return context_.clock.get_time() < startup_deadline_ && !context_.service.is_healthy();
  }

  void poll_startup() {
    if (is_starting()) {
      startup_timer_ = context_.clock.start_timer(kStartupPollInterval, [this] { poll_startup(); });
      return;
    }
    for (const auto& [route, call] : std::exchange(delayed_calls_, {})) serve_call(*route, call);
  }

  RouterContext context_;
  ReplyBudget reply_budget_;
  std::vector<Route> routes_;
  TimePoint startup_deadline_;
  std::unique_ptr<Timer> startup_timer_;
  std::vector<std::pair<const Route*, std::shared_ptr<ApiCall>>> delayed_calls_;
};

}  // namespace

std::unique_ptr<HttpHandler> create_router(RouterContext context) {
  return std::make_unique<Router>(std::move(context));
}

}  // namespace neroli
