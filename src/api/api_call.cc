#include "api/api_call.h"

#include <array>
#include <utility>

namespace neroli {

ApiError convert_service_error(const ServiceError& error) {
  // Indexed by ServiceErrorCode.
  constexpr std::array kCodes{ErrorCode::kInvalidRequest, ErrorCode::kNotFound,
                              ErrorCode::kQueueFull, ErrorCode::kUnavailable, ErrorCode::kDeleted};
  return {kCodes.at(static_cast<std::size_t>(error.code)), error.message};
}

void reserve_memory(const ApiCallPointer& call, std::size_t byte_count,
                    std::function<void(const ApiCallPointer&)> serve) {
  const bool is_bulk = byte_count >= call->reply_budget.get_max_part_bytes();
  call->reply_budget.reserve_bytes(
      byte_count, call->respond, [call, is_bulk, serve = std::move(serve)](Responder respond) {
        serve(std::make_shared<const ApiCall>(ApiCall{
            call->service, is_bulk ? call->bulk_executor : call->executor, call->bulk_executor,
            call->reply_budget, call->request, call->job_id, std::move(respond), call->principal}));
      });
}

ApiCallPointer create_step(const ApiCallPointer& call, std::function<void()> continuation) {
  const auto step = std::make_shared<ApiCall>(*call);
  step->respond = [respond = call->respond,
                   continuation = std::move(continuation)](HttpResponse response) {
    if (response.status >= 400) return respond(std::move(response));
    response.reservation.reset();
    continuation();
  };
  return step;
}

}  // namespace neroli
