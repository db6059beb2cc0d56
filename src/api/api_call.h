#pragma once

#include <memory>
#include <string>

#include "api/api_error.h"
#include "api/reply_budget.h"
#include "api/request_parser.h"
#include "http/http_message.h"
#include "jobs/job_service.h"
#include "jobs/principal.h"

// One request in progress, and the steps of which the routes are composed.
namespace neroli {

// A request with a larger body counts as work on many jobs, if its route allows several.
inline constexpr std::size_t kMaxSmallBodySize = 4096;

// A submission holds each stored result about this many times: as read, as written, in the store,
// in messages and decoded.
inline constexpr std::size_t kResultCopyCount = 12;
// Results up to this size need no reservation, so that one job does not wait behind pages.
inline constexpr std::size_t kMaxUnreservedResultBytes = std::size_t{16} << 10;

struct ApiCall {
  JobAccess& service;  // Reaches only the jobs that `principal` may see.
  Executor& executor;  // Parses and encodes, so that large bodies do not stall the event thread.
  Executor& bulk_executor;  // Replaces `executor` in work on many jobs.
  ReplyBudget& reply_budget;
  std::shared_ptr<const HttpRequest> request;
  std::string job_id;  // From the path, where it can be a prefix.
  Responder respond;
  Principal principal{};
};
using ApiCallPointer = std::shared_ptr<const ApiCall>;

ApiError convert_service_error(const ServiceError& error);

// Calls `serve` with a copy of `call` that has reserved `byte_count` bytes until it responds.
// Precondition: `call` is not such a copy, because waiting with a reservation could deadlock.
void reserve_memory(const ApiCallPointer& call, std::size_t byte_count,
                    std::function<void(const ApiCallPointer&)> serve);

// The same for work on as many jobs as fit into the byte count that `serve` gets.
void reserve_part(const ApiCallPointer& call,
                  std::function<void(const ApiCallPointer&, std::size_t)> serve);

// Returns a copy of `call` for a step before the last. Its response is passed on only if it is an
// error; any other is discarded, with its reservation, and `continuation` runs.
ApiCallPointer create_step(const ApiCallPointer& call, std::function<void()> continuation);

// Runs `work` on the executor, and passes its value to `on_value` on the event thread. An exception
// of `work` becomes the response.
template <typename Work, typename OnValue>
void run_in_background(const ApiCallPointer& call, Work work, OnValue on_value) {
  using Value = std::invoke_result_t<Work>;
  const auto outcome = std::make_shared<std::variant<Value, ApiError>>();
  call->executor.submit_work(
      [outcome, work = std::move(work)] {
        try {
          *outcome = work();
        } catch (const std::exception& exception) {
          *outcome = convert_exception(exception);
        }
      },
      [call, outcome, on_value = std::move(on_value)] {
        if (const auto* error = std::get_if<ApiError>(outcome.get())) {
          call->respond(error->create_response());
        } else {
          on_value(std::get<Value>(std::move(*outcome)));
        }
      });
}

// Returns a callback that responds with the error, or passes the value to `on_value`.
template <typename Value, typename OnValue>
ServiceCallback<Value> require_value(const ApiCallPointer& call, OnValue on_value) {
  return forward_errors<Value>(
      [call](const ServiceError& error) {
        call->respond(convert_service_error(error).create_response());
      },
      std::move(on_value));
}

// Returns a callback that responds with the error, or with `encode(value)` from the executor.
template <typename Value, typename Encode>
ServiceCallback<Value> bind_response(const ApiCallPointer& call, const Encode& encode) {
  return require_value<Value>(call, [call, encode = std::decay_t<Encode>(encode)](Value value) {
    run_in_background(
        call, [encode, value = std::move(value)] { return encode(value); }, call->respond);
  });
}

// Passes `parse(request)` to `on_value`. The parser's memory is reserved only while it runs.
template <typename Parse, typename OnValue>
void parse_body(const ApiCallPointer& call, Parse parse, const OnValue& on_value) {
  const auto value = std::make_shared<std::invoke_result_t<Parse, const HttpRequest&>>();
  reserve_memory(create_step(call, [=] { on_value(std::move(*value)); }),
                 estimate_parse_bytes(call->request->body), [=](const ApiCallPointer& step) {
                   const auto store_value = [=, request = step->request] {
                     *value = parse(*request);
                     return HttpResponse{};
                   };
                   run_in_background(step, store_value, step->respond);
                 });
}

}  // namespace neroli
