#include "api/recovery_route.h"

#include <nlohmann/json.hpp>
#include <set>

#include "api/json_response.h"

namespace neroli {

void serve_cluster_recovery(JobService& service, const ApiCallPointer& call) {
  const ConfigurationPointer configuration = service.get_cluster_status().configuration;
  const auto create_error = [] {
    return ApiError(
        ErrorCode::kInvalidRequest,
        R"(the body must be {"without": [ID, ...]}, with the IDs of fewer than half of the nodes, )"
        R"(and optionally "bootstrap": true)");
  };
  const auto body = nlohmann::json::parse(call->request->body, nullptr, /*allow_exceptions=*/false);
  const bool has_bootstrap_key = body.contains("bootstrap") && body.at("bootstrap").is_boolean();
  if (body.size() != (has_bootstrap_key ? 2 : 1) || !body.contains("without") ||
      !body.at("without").is_array())
    throw create_error();
  std::set<NodeId> node_ids;
  for (const nlohmann::json& id : body.at("without")) {
    if (!id.is_number_unsigned() || id.get<std::uint64_t>() >= kMinWorkerId ||
        !configuration->contains(id.get<NodeId>()))
      throw create_error();
    node_ids.insert(id.get<NodeId>());
  }
  std::vector<NodeId> remaining_ids = configuration->get_node_ids();
  std::erase_if(remaining_ids, [&](NodeId id) { return node_ids.contains(id); });
  if (!configuration->is_quorum(remaining_ids)) throw create_error();
  service.recover_without_nodes(node_ids, body.value("bootstrap", false));
  call->respond(create_json_response(200, {{"without", node_ids}}));
}

}  // namespace neroli
