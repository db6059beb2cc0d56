#include "api/recovery_route.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <set>

#include "api/json_response.h"

namespace neroli {

void serve_cluster_recovery(JobService& service, const ApiCallPointer& call) {
  const std::size_t node_count = service.get_cluster_status().nodes.size();
  const auto create_error = [node_count] {
    return ApiError(
        ErrorCode::kInvalidRequest,
        fmt::format(R"(the body must be {{"without": [ID, ...]}}, with fewer than half )"
                    "of the node IDs 0 to {}",
                    node_count - 1));
  };
  const auto body = nlohmann::json::parse(call->request->body, nullptr, /*allow_exceptions=*/false);
  if (body.size() != 1 || !body.contains("without") || !body.at("without").is_array())
    throw create_error();
  std::set<NodeId> node_ids;
  for (const nlohmann::json& id : body.at("without")) {
    if (!id.is_number_unsigned() || id.get<std::uint64_t>() >= node_count) throw create_error();
    node_ids.insert(id.get<NodeId>());
  }
  if (node_ids.empty() || 2 * node_ids.size() >= node_count) throw create_error();
  service.recover_without_nodes(node_ids);
  call->respond(create_json_response(200, {{"without", node_ids}}));
}

}  // namespace neroli
