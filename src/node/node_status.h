#pragma once

#include "http/http_server.h"
#include "jobs/principal.h"
#include "node/node.h"

// The replies that a node gives from its own state, on the event thread.
namespace neroli {

HttpResponse create_health_response(const Node& node, const HttpServer& http_server);
HttpResponse create_cluster_response(const Node& node, const HttpServer& http_server,
                                     const Principal& principal);
HttpResponse create_metrics_response(const Node& node, const HttpServer& http_server);

}  // namespace neroli
