#include "api/configuration_routes.h"

#include <nlohmann/json.hpp>

#include "api/configuration_json.h"
#include "api/json_response.h"
#include "base/errors.h"

namespace neroli {
namespace {

constexpr std::uint32_t kUnusedEpoch = UINT32_MAX;

ServiceCallback<ResizeStatus> create_status_responder(const ApiCallPointer& call) {
  return require_value<ResizeStatus>(call, [call](const ResizeStatus& status) {
    nlohmann::ordered_json body = encode_configuration_json(*status.configuration);
    body["awaited_node_ids"] = status.awaited_ids;
    call->respond(create_json_response(200, body));
  });
}

}  // namespace

void serve_configuration(JobService& service, const ApiCallPointer& call) {
  service.advance_resize(kUnusedEpoch, {}, create_status_responder(call));
}

void serve_resize_step(JobService& service, const ApiCallPointer& call) {
  // The depth of a valid body is 3, and a deeper one is not built.
  const auto body = nlohmann::ordered_json::parse(
      call->request->body,
      [](int depth, auto /*event*/, const auto& /*value*/) { return depth <= 3; },
      /*allow_exceptions=*/false);
  if (body.size() != 2 || !body.contains("nodes") || !body.contains("epoch") ||
      !body.at("epoch").is_number_unsigned() ||
      body.at("epoch").get<std::uint64_t>() >= kUnusedEpoch) {
    throw ApiError(ErrorCode::kInvalidRequest, R"(the body must be {"epoch": N, "nodes": [...]})");
  }
  try {
    service.advance_resize(body.at("epoch").get<std::uint32_t>(),
                           parse_nodes_json(body.at("nodes")), create_status_responder(call));
  } catch (const InputError& error) {
    throw ApiError(ErrorCode::kInvalidRequest, error.what());
  }
}

}  // namespace neroli
