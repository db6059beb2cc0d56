#include "api/api_call.h"

#include <array>
#include <utility>

namespace neroli {
namespace {

MemoryRequest create_memory_request(const ApiCallPointer& call, std::size_t byte_count,
                                    std::function<void(const ApiCallPointer&, std::size_t)> serve) {
  const auto produce = [call, serve = std::move(serve)](Responder respond,
                                                        std::size_t granted_bytes) {
    const bool is_bulk = granted_bytes >= call->reply_budget.get_max_part_bytes();
    serve(
        std::make_shared<const ApiCall>(ApiCall{
            call->service, is_bulk ? call->bulk_executor : call->executor, call->bulk_executor,
            call->reply_budget, call->request, call->job_id, std::move(respond), call->principal}),
        granted_bytes);
  };
  return {.byte_count = byte_count,
          .produce = produce,
          .respond = call->respond,
          .refuse = [call](const ApiError& error) { call->respond(error.create_response()); }};
}

}  // namespace

ApiError convert_service_error(const ServiceError& error) {
  // Indexed by ServiceErrorCode.
  constexpr std::array kCodes{ErrorCode::kInvalidRequest, ErrorCode::kNotFound,
                              ErrorCode::kQueueFull,      ErrorCode::kUnavailable,
                              ErrorCode::kDeleted,        ErrorCode::kInsufficientMemory};
  return {kCodes.at(static_cast<std::size_t>(error.code)), error.message};
}

void reserve_memory(const ApiCallPointer& call, std::size_t byte_count,
                    std::function<void(const ApiCallPointer&)> serve) {
  call->reply_budget.reserve_bytes(create_memory_request(
      call, byte_count, [serve = std::move(serve)](const ApiCallPointer& admitted, std::size_t) {
        serve(admitted);
      }));
}

void reserve_part(const ApiCallPointer& call,
                  std::function<void(const ApiCallPointer&, std::size_t)> serve) {
  MemoryRequest request =
      create_memory_request(call, call->reply_budget.get_max_part_bytes(), std::move(serve));
  request.is_divisible = true;
  call->reply_budget.reserve_bytes(std::move(request));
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
