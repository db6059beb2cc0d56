#pragma once

#include <memory>
#include <string>

#include "api/http_message.h"
#include "api/http_server.h"
#include "node/node.h"

namespace neroli {

// Returns the handler that checks `token` and serves the routes of docs/openapi.yaml and the page.
// The references must stay valid while the event loop runs.
std::unique_ptr<HttpHandler> create_router(Node& node, Executor& executor, Executor& bulk_executor,
                                           const HttpCounters& http_counters,
                                           const std::string& token);

}  // namespace neroli
