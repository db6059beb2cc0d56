#include "api/job_routes.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "api/batch_reply.h"
#include "api/batch_submission.h"
#include "api/job_json.h"
#include "api/request_parser.h"
#include "jobs/record_validation.h"
#include "render/svg.h"

namespace neroli {
namespace {

using Json = nlohmann::ordered_json;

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

// Returns a callback that responds with the error, or with `encode(value)` from the executor.
template <typename Value, typename Encode>
ServiceCallback<Value> bind_response(const ApiCallPointer& call, Encode encode) {
  return [call, encode](ServiceResult<Value> result) {
    if (const auto* error = std::get_if<ServiceError>(&result)) {
      call->respond(convert_service_error(*error).create_response());
      return;
    }
    run_in_background(
        call, [encode, value = std::get<Value>(std::move(result))] { return encode(value); },
        call->respond);
  };
}

ServiceCallback<Job> bind_job_response(const ApiCallPointer& call) {
  return bind_response<Job>(
      call, [](const Job& job) { return create_json_response(200, encode_job(job)); });
}

// Returns {key: [encode(item)...]}, with "next_cursor" if that is given. The items are serialized
// one at a time, because a JSON tree takes about 20 times the memory of its text.
HttpResponse create_list_response(const std::string& key, const auto& items, const auto& encode,
                                  const std::optional<std::string>& next_cursor = std::nullopt) {
  std::string body = fmt::format("{{{}:[", format_json(key));
  for (const auto& item : items) {
    if (&item != items.data()) body += ',';
    body += format_json(encode(item));
  }
  body += ']';
  if (next_cursor) {
    body += R"(,"next_cursor":)";
    body += format_json(next_cursor->empty() ? Json() : Json(*next_cursor));
  }
  body += "}\n";
  return {.content_type = kJsonContentType, .body = std::move(body)};
}

// Calls `serve` with a copy of `call` for the bulk executor, once the reply budget admits a page.
void reserve_page(const ApiCallPointer& call, std::function<void(const ApiCallPointer&)> serve) {
  ReplyBudget& budget = call->reply_budget;
  budget.reserve_bytes(budget.get_max_part_bytes(), call->respond,
                       [call, serve = std::move(serve)](Responder respond) {
                         serve(std::make_shared<const ApiCall>(
                             ApiCall{call->service, call->bulk_executor, call->bulk_executor,
                                     call->reply_budget, call->request, "", std::move(respond)}));
                       });
}

void check_puzzles(const ApiCallPointer& call) {
  run_in_background(
      call,
      [call] {
        return create_list_response("entries", parse_puzzle_request(call->request),
                                    encode_puzzle_entry);
      },
      call->respond);
}

// Submits the job and waits for it to end. Once it is accepted, a failed read returns it as it was
// at acceptance, because an error would mean "not known to be accepted".
void submit_and_wait(JobService& service, JobSubmission submission, Duration timeout,
                     const ServiceCallback<Job>& callback) {
  service.submit_jobs({std::move(submission)}, [&service, timeout, callback](auto result) {
    if (const auto* error = std::get_if<ServiceError>(&result)) return callback(*error);
    Job& job = std::get<std::vector<Job>>(result).at(0);
    if (timeout == Duration::zero() || job.has_ended()) return callback(std::move(job));
    service.get_job(job.id, timeout, [callback, job](ServiceResult<Job> latest) {
      if (std::holds_alternative<ServiceError>(latest)) latest = job;
      callback(std::move(latest));
    });
  });
}

void serve_image(const ApiCallPointer& call, std::string (*render)(const Job&)) {
  call->service.get_job(call->job_id, {}, bind_response<Job>(call, [render](const Job& job) {
                          return HttpResponse{.content_type = "image/svg+xml", .body = render(job)};
                        }));
}

const PuzzleResult& get_result(const Job& job) {
  if (!job.outcome) throw ApiError(ErrorCode::kNoResult, "the job is not complete");
  return job.outcome->result;
}

}  // namespace

ApiError convert_service_error(const ServiceError& error) {
  // Indexed by ServiceErrorCode.
  constexpr std::array kCodes{ErrorCode::kInvalidRequest, ErrorCode::kNotFound,
                              ErrorCode::kQueueFull, ErrorCode::kUnavailable};
  return {kCodes.at(static_cast<std::size_t>(error.code)), error.message};
}

void serve_job_submission(const ApiCallPointer& call) {
  run_in_background(
      call, [call] { return parse_submission(call->request); },
      [call, timeout = parse_wait_timeout(call->request)](JobSubmission submission) {
        submit_and_wait(call->service, std::move(submission), timeout,
                        bind_response<Job>(call, [](const Job& job) {
                          HttpResponse response = create_json_response(202, encode_job(job));
                          response.headers["Location"] = "/v1/jobs/" + job.id;
                          return response;
                        }));
      });
}

void serve_job_list(const ApiCallPointer& call) {
  reserve_page(call, [page_size = parse_page_size(call->request)](const ApiCallPointer& admitted) {
    admitted->service.list_jobs(
        get_query_value(admitted->request, "cursor"), page_size,
        admitted->reply_budget.get_max_part_bytes(),
        bind_response<JobPage>(admitted, [](const JobPage& page) {
          return create_list_response(
              "jobs", page.jobs,
              [](const Job& job) { return encode_job(job, JobDetail::kWithoutTimeline); },
              page.next_cursor);
        }));
  });
}

void serve_job(const ApiCallPointer& call) {
  call->service.get_job(call->job_id, parse_wait_timeout(call->request), bind_job_response(call));
}

void serve_job_cancellation(const ApiCallPointer& call) {
  call->service.cancel_job(call->job_id, bind_job_response(call));
}

void serve_job_puzzle(const ApiCallPointer& call) {
  call->service.get_job(call->job_id, {}, bind_response<Job>(call, [](const Job& job) {
                          return create_json_response(
                              200, encode_resolved_puzzle(decode_job_puzzle(job)));
                        }));
}

void serve_start_image(const ApiCallPointer& call) {
  serve_image(call, [](const Job& job) { return render_start_svg(decode_job_puzzle(job)); });
}

void serve_solution_image(const ApiCallPointer& call) {
  serve_image(call, [](const Job& job) {
    const std::optional<std::vector<Move>>& solution = get_result(job).solution;
    if (!solution) throw ApiError(ErrorCode::kNoResult, "the puzzle has no solution");
    return render_solution_svg(decode_job_puzzle(job), *solution);
  });
}

void serve_histogram_image(const ApiCallPointer& call) {
  serve_image(call, [](const Job& job) {
    return render_histogram_svg(decode_job_puzzle(job), get_result(job));
  });
}

void serve_batch_submission(const ApiCallPointer& call) {
  run_in_background(
      call, [call] { return parse_batch_submission(call->request); },
      [call, timeout = parse_wait_timeout(call->request)](std::vector<BatchEntry> entries) {
        submit_batch(call, std::move(entries), timeout);
      });
}

void serve_batch_read(const ApiCallPointer& call) {
  run_in_background(
      call, [call] { return parse_string_list(call->request, "ids"); },
      [call, timeout = parse_wait_timeout(call->request)](std::vector<std::string> job_ids) {
        std::vector<BatchReplyEntry> entries;
        entries.reserve(job_ids.size());
        for (std::string& job_id : job_ids) entries.push_back({.job_id = std::move(job_id)});
        read_batch(call, std::move(entries), timeout);
      });
}

void serve_puzzle_check(const ApiCallPointer& call) {
  call->request.body.size() > kMaxSmallBodySize ? reserve_page(call, check_puzzles)
                                                : check_puzzles(call);
}

void serve_record_export(const ApiCallPointer& call) {
  reserve_page(call, [](const ApiCallPointer& admitted) {
    admitted->service.export_records(
        get_query_value(admitted->request, "cursor"), admitted->reply_budget.get_max_part_bytes(),
        bind_response<RecordPage>(admitted, [](const RecordPage& page) {
          return create_list_response("records", page.records, std::identity(), page.next_cursor);
        }));
  });
}

void serve_record_import(const ApiCallPointer& call) {
  run_in_background(
      call, [call] { return parse_import(call->request); },
      [call](std::vector<Record> records) {
        call->service.import_records(
            std::move(records), bind_response<std::size_t>(call, [](std::size_t count) {
              return create_json_response(200, {{"imported_count", count}});
            }));
      });
}

}  // namespace neroli
