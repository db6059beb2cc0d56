#pragma once

#include "api/http_message.h"
#include "api/http_server.h"
#include "node/node.h"

// The replies that a node gives from its own state, on the event thread.
namespace neroli {

HttpResponse create_health_response(const Node& node);
HttpResponse create_cluster_response(const Node& node);
HttpResponse create_metrics_response(const Node& node, const HttpCounters& http_counters);

}  // namespace neroli
