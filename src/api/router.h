#pragma once

#include <memory>
#include <string>

#include "http/http_message.h"
#include "jobs/job_service.h"
#include "jobs/principal.h"
#include "runtime/environment.h"

namespace neroli {

class GenerationRoute;

// What the router needs from its node, other than jobs. It is called on the event thread.
class RouterHost {
 public:
  virtual ~RouterHost() = default;
  // Returns the sender that this node's token files name. Throws ApiError if the request must not
  // be served.
  [[nodiscard]] virtual Principal authenticate_request(const HttpRequest& request) const = 0;
  [[nodiscard]] virtual HttpResponse create_health_response() const = 0;
  [[nodiscard]] virtual HttpResponse create_cluster_response(const Principal& principal) const = 0;
  [[nodiscard]] virtual HttpResponse create_metrics_response() const = 0;
};

// The references must stay valid while the event loop runs.
struct RouterContext {
  const RouterHost& host;
  JobService& service;
  Clock& clock;
  Executor& executor;
  Executor& bulk_executor;  // Separate, so that requests for one job do not wait for batches.
  MemoryAccountant memory_accountant;
  GenerationRoute& generation_route;
};

// Returns the handler that serves the routes of docs/openapi.yaml and the page.
std::unique_ptr<HttpHandler> create_router(RouterContext context);

}  // namespace neroli
