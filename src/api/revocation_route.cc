#include "api/revocation_route.h"

#include <nlohmann/json.hpp>

#include "api/json_response.h"

namespace neroli {

void serve_token_revocation(JobService& service, const ApiCallPointer& call) {
  const std::vector<std::string> digests = parse_string_list(call->request->body, "token_digests");
  for (const std::string& digest : digests) {
    if (is_token_digest(digest)) continue;
    throw ApiError(ErrorCode::kInvalidRequest,
                   "each of token_digests must be a SHA-256 in lowercase hexadecimal");
  }
  service.revoke_tokens(digests, require_value<std::monostate>(call, [=](std::monostate) {
                          call->respond(create_json_response(200, {{"token_digests", digests}}));
                        }));
}

}  // namespace neroli
