#include "api/router.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>

#include "api/configuration_routes.h"
#include "api/deletion_routes.h"
#include "api/generation_route.h"
#include "api/job_routes.h"
#include "api/recovery_route.h"
#include "api/request_parser.h"
#include "api/revocation_route.h"
#include "jobs/job_record.h"
#include "web/assets.h"

namespace neroli {
namespace {

constexpr std::string_view kJobPathPrefix = "/v1/jobs/";
constexpr std::string_view kConfigurationPath = "/v1/cluster/configuration";
constexpr std::size_t kMaxConfigurationBodySize = std::size_t{1} << 20;
constexpr std::string_view kHealthPath = "/healthz";
// For this long after its start, a node that is not yet healthy delays job requests instead of
// refusing them, so that a client of a new cluster need not poll.
constexpr Duration kStartupPeriod = std::chrono::seconds(2);
constexpr Duration kStartupPollInterval = std::chrono::milliseconds(1);

// It has no default, so a route without its roles does not compile.
class RoleSet {
 public:
  RoleSet() = delete;
  constexpr RoleSet(std::initializer_list<Role> roles) {
    for (const Role role : roles) bits_ |= get_bit(role);
  }
  [[nodiscard]] constexpr bool contains(Role role) const { return (bits_ & get_bit(role)) != 0; }

 private:
  static constexpr unsigned get_bit(Role role) { return 1U << static_cast<unsigned>(role); }

  unsigned bits_ = 0;
};

constexpr RoleSet kAllRoles{Role::kReader, Role::kDesigner, Role::kAdmin};
constexpr RoleSet kWriters{Role::kDesigner, Role::kAdmin};
constexpr RoleSet kReadersOfAllJobs{Role::kReader, Role::kAdmin};
constexpr RoleSet kAdmins{Role::kAdmin};

struct Route {
  std::string_view method;
  std::string_view path;
  RoleSet roles;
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

// tests/http/roles_test.py has a row for each route. A route that designers may call must reach
// jobs only through ApiCall::service. `context` must outlive the routes.
std::vector<Route> list_routes(const RouterContext& context) {
  constexpr std::size_t kIgnoredBodySize = 1024;  // Some clients send "{}" with every POST.
  const auto bind_service = [&](auto serve) {
    return std::bind_front(serve, std::ref(context.service));
  };
  const auto serve_generation =
      std::bind_front(&GenerationRoute::serve_attempt, &context.generation_route);
  const auto serve_cluster_status = [&context](const ApiCallPointer& call) {
    call->respond(context.host.create_cluster_response(call->principal));
  };
  const auto serve_metrics = [&context](const ApiCallPointer& call) {
    call->respond(context.host.create_metrics_response());
  };
  return {
      {"POST", "/v1/jobs", kWriters, serve_job_submission, list_submission_parameters(),
       kMaxPuzzleBytes},
      {"GET",
       "/v1/jobs",
       kAllRoles,
       serve_job_list,
       {"tag", "name", "state", "since", "until", "sort", "order", "limit", "cursor"}},
      {"GET", "/v1/jobs/{id}", kAllRoles, serve_job, {"wait"}},
      {"DELETE", "/v1/jobs/{id}", kWriters, serve_job_deletion, {}, kIgnoredBodySize},
      {"POST", "/v1/jobs/{id}/cancel", kWriters, serve_job_cancellation, {}, kIgnoredBodySize},
      {"GET", "/v1/jobs/{id}/puzzle", kAllRoles, serve_job_puzzle},
      {"GET", "/v1/jobs/{id}/start.svg", kAllRoles, serve_start_image},
      {"GET", "/v1/jobs/{id}/solution.svg", kAllRoles, serve_solution_image},
      {"GET", "/v1/jobs/{id}/histogram.svg", kAllRoles, serve_histogram_image},
      {"POST", "/v1/batch/submit", kWriters, serve_batch_submission, {"wait"}, kMaxBatchBodySize},
      {"POST", "/v1/batch/get", kAllRoles, serve_batch_read, {"wait"}, kMaxBatchBodySize},
      {"POST",
       "/v1/batch/cancel",
       kWriters,
       serve_batch_cancellation,
       {"state"},
       kMaxBatchBodySize},
      {"POST", "/v1/batch/delete", kWriters, serve_batch_deletion, {}, kMaxBatchBodySize},
      {"POST", "/v1/check", kAllRoles, serve_puzzle_check, list_check_parameters(), kMaxPuzzleBytes,
       false},
      {"POST", kGenerationPath, kWriters, serve_generation, {}, kMaxPuzzleBytes, false},
      {"GET", "/v1/records", kAllRoles, serve_record_export, {"cursor", "include"}},
      {"POST", "/v1/records", kAdmins, bind_service(serve_record_import), {}, kMaxImportBodySize},
      {"POST",
       "/v1/cluster/recover",
       kAdmins,
       bind_service(serve_cluster_recovery),
       {},
       kMaxSmallBodySize,
       false},
      {"POST",
       "/v1/cluster/revocations",
       kAdmins,
       bind_service(serve_token_revocation),
       {},
       kMaxSmallBodySize},
      {"POST",
       "/v1/cluster/forget-absent",
       kAdmins,
       bind_service(serve_absent_machine_erasure),
       {},
       kIgnoredBodySize},
      {"GET", kConfigurationPath, kAdmins, bind_service(serve_configuration)},
      {"POST",
       kConfigurationPath,
       kAdmins,
       bind_service(serve_resize_step),
       {},
       kMaxConfigurationBodySize},
      {"GET", "/v1/cluster", kAllRoles, serve_cluster_status, {}, 0, false, true},
      {"GET", "/metrics", kReadersOfAllJobs, serve_metrics, {}, 0, false, true},
  };
}

ApiError create_revocation_error() { return {ErrorCode::kUnauthorized, "the token is revoked"}; }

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
        reply_budget_(context_.memory_accountant, context_.clock, context_.bulk_executor,
                      [this]() -> std::optional<ApiError> {
                        const std::optional<ServiceError> error = context_.service.find_outage();
                        return error ? std::optional(convert_service_error(*error)) : std::nullopt;
                      }),
        routes_(list_routes(context_)),
        startup_deadline_(context_.clock.get_time() + kStartupPeriod) {}

  AdmissionResult admit_request(const HttpRequest& request) override {
    if (is_public(request)) return RequestAdmission{.is_monitoring = true};
    try {
      const Route* const route = find_route(request);
      std::ignore = authorize_request(request, route);
      if (route == nullptr) return RequestAdmission{kMaxPuzzleBytes};
      check_parameter_names(*route, request);
      return RequestAdmission{route->max_body_size, route->is_monitoring};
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
    // The token can have been withdrawn while the body arrived.
    Principal principal;
    try {
      principal = authorize_request(request, route);
    } catch (const ApiError& error) {
      return respond(error.create_response());
    }
    JobAccess& access = principal.role == Role::kDesigner
                            ? context_.service.get_owner_access(principal.name)
                            : context_.service;
    std::string job_id = extract_job_id(request.path).second;
    const bool is_large_batch =
        route->max_body_size >= kMaxBatchBodySize && request.body.size() > kMaxSmallBodySize;
    Executor& executor = is_large_batch ? context_.bulk_executor : context_.executor;
    const auto call = std::make_shared<ApiCall>(
        ApiCall{access, executor, context_.bulk_executor, reply_budget_,
                std::make_shared<const HttpRequest>(std::move(request)), std::move(job_id),
                std::move(respond), std::move(principal)});
    if ((route->needs_majority || !call->principal.token_digest.empty()) && is_starting()) {
      delayed_calls_.emplace_back(route, call);
      if (delayed_calls_.size() == 1) poll_startup();
    } else {
      verify_token(*route, call);
    }
  }

 private:
  // Throws ApiError unless the sender may call `route`, which is null for an unknown one.
  [[nodiscard]] Principal authorize_request(const HttpRequest& request, const Route* route) const {
    Principal principal = context_.host.authenticate_request(request);
    if (!principal.token_digest.empty() &&
        context_.service.is_token_revoked(principal.token_digest))
      throw create_revocation_error();
    if (route == nullptr || route->roles.contains(principal.role)) return principal;
    throw ApiError(
        ErrorCode::kForbidden,
        fmt::format("the token {:?} has the role {}, which does not allow {} {}", principal.name,
                    get_role_name(principal.role), route->method, route->path));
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

  // A node can have missed a revocation and have old files, so only the main token is served
  // without a majority.
  void verify_token(const Route& route, const std::shared_ptr<ApiCall>& call) const {
    const std::string& token_digest = call->principal.token_digest;
    if (token_digest.empty()) return serve_call(route, call);
    context_.service.read_revocation(token_digest, [=, &route](const ServiceResult<bool>& result) {
      if (const auto* const error = std::get_if<ServiceError>(&result)) {
        // The route, which logs a job's cancellation or deletion, does not run.
        if (route.method != "GET" && parse_job_id(call->job_id)) {
          spdlog::info(
              "{} {} of job {} is requested with the token {:?}, which no majority confirms",
              route.method, route.path, call->job_id, call->principal.name);
        }
        return call->respond(convert_service_error(*error).create_response());
      }
      if (std::get<bool>(result)) return call->respond(create_revocation_error().create_response());
      serve_call(route, call);
    });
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
    for (const auto& [route, call] : std::exchange(delayed_calls_, {})) verify_token(*route, call);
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
