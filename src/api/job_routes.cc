#include "api/job_routes.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include <spdlog/spdlog.h>

#include "api/batch_reply.h"
#include "api/batch_submission.h"
#include "api/job_json.h"
#include "api/request_parser.h"
#include "design/forecast/placement_count.h"
#include "design/forecast/resource_forecast.h"
#include "jobs/job_record.h"
#include "jobs/record_validation.h"
#include "puzzle/formats/native_location.h"
#include "puzzle/result_json.h"
#include "render/panels.h"
#include "render/svg.h"

namespace neroli {
namespace {

using Json = nlohmann::ordered_json;

// Returns {key: [...]}, with "next_cursor" if that is given. `append_item(item, body)` serializes
// one item at a time, because a JSON tree takes about 20 times the memory of its text.
HttpResponse create_list_response(const std::string& key, const auto& items,
                                  const auto& append_item,
                                  const std::optional<std::string>& next_cursor = std::nullopt) {
  std::string body = fmt::format("{{{}:[", format_json(key));
  for (const auto& item : items) {
    if (&item != items.data()) body += ',';
    append_item(item, body);
  }
  body += ']';
  if (next_cursor) {
    body += R"(,"next_cursor":)";
    body += format_json(next_cursor->empty() ? Json() : Json(*next_cursor));
  }
  body += "}\n";
  return {.content_type = kJsonContentType, .body = std::move(body)};
}

HttpResponse create_job_page_response(const JobPage& page) {
  const auto append_item = [](const Job& job, std::string& body) {
    append_job(job, body, JobDetail::kWithoutTimeline);
  };
  return create_list_response("jobs", page.jobs, append_item, page.next_cursor);
}

HttpResponse create_record_page_response(const RecordPage& page) {
  constexpr std::size_t kSyntaxBytes = 32;
  const auto append_item = [&](const std::string& line, std::string& body) {
    body.reserve(body.size() + line.size() + page.next_cursor.size() + kSyntaxBytes);
    body.append(1, '"').append(line).append(1, '"');  // No character of `line` needs an escape.
  };
  return create_list_response("records", page.records, append_item, page.next_cursor);
}

std::size_t estimate_job_bytes(const ApiCall& call, const std::string& job_id) {
  return call.reply_budget.limit_job_bytes(
      call.service.select_reply_part({&job_id, 1}, 0).byte_count);
}

// Responds with `encode(job)` for the job of the path. `extra_bytes` is the memory that `encode`
// needs beyond that of the job's JSON.
void respond_with_job(const ApiCallPointer& call,
                      const std::function<HttpResponse(const Job&)>& encode,
                      std::size_t extra_bytes = 0) {
  reserve_memory(call, estimate_job_bytes(*call, call->job_id) + extra_bytes,
                 [encode](const ApiCallPointer& admitted) {
                   admitted->service.get_job(admitted->job_id, {},
                                             bind_response<Job>(admitted, encode));
                 });
}

HttpResponse create_job_response(const Job& job) {
  std::string body;
  append_job(job, body);
  body += '\n';
  return {.content_type = kJsonContentType, .body = std::move(body)};
}

HttpResponse create_acceptance_response(const Job& job) {
  HttpResponse response = create_job_response(job);
  response.status = 202;
  response.headers["Location"] = "/v1/jobs/" + job.id;
  return response;
}

// Waits for the job to end. A failed read returns `accepted_job`, if there is one, because an error
// would mean "not known to be accepted".
void respond_to_submission(const ApiCallPointer& call, const std::string& job_id,
                           const std::shared_ptr<const Job>& accepted_job, Duration timeout) {
  const auto read_job = [=](const ApiCallPointer& admitted) {
    admitted->service.get_job(job_id, {}, [=](ServiceResult<Job> job) {
      const auto* const error = std::get_if<ServiceError>(&job);
      if (accepted_job && error != nullptr && error->code != ServiceErrorCode::kDeleted)
        job = *accepted_job;
      bind_response<Job>(admitted, create_acceptance_response)(std::move(job));
    });
  };
  call->service.wait_for_jobs({job_id}, timeout, call->request->disconnect_token,
                              [=](const auto& /*result*/) {
                                reserve_memory(call, estimate_job_bytes(*call, job_id), read_job);
                              });
}

// `is_large` says that the request must not hold `job` while it waits for time or memory.
void respond_with_accepted_job(const ApiCallPointer& call, Job job, bool is_large,
                               Duration timeout) {
  if (is_large) return respond_to_submission(call, job.id, nullptr, timeout);
  const auto shared_job = std::make_shared<const Job>(std::move(job));
  if (timeout > Duration::zero() && !shared_job->has_ended())
    return respond_to_submission(call, shared_job->id, shared_job, timeout);
  reserve_memory(call, estimate_job_bytes(*call, shared_job->id),
                 [shared_job](const ApiCallPointer& admitted) {
                   bind_response<Job>(admitted, create_acceptance_response)(*shared_job);
                 });
}

// Starts again with a reservation if the job exists or repeats a result, and that is large.
void submit_job(const ApiCallPointer& call, const std::shared_ptr<const JobSubmission>& submission,
                std::size_t max_result_bytes) {
  const auto result = std::make_shared<ServiceResult<std::vector<Job>>>();
  const auto handle_result = [=] {
    const auto* const error = std::get_if<ServiceError>(result.get());
    if (error == nullptr) {
      respond_with_accepted_job(call, std::move(std::get<std::vector<Job>>(*result).at(0)),
                                /*is_large=*/max_result_bytes > 0, submission->wait_timeout);
    } else if (error->required_result_bytes > 0) {
      submit_job(call, submission, error->required_result_bytes);
    } else {
      call->respond(convert_service_error(*error).create_response());
    }
  };
  reserve_memory(create_step(call, handle_result),
                 call->reply_budget.limit_job_bytes(kResultCopyCount * max_result_bytes),
                 [=](const ApiCallPointer& step) {
                   step->service.submit_jobs({*submission},
                                             std::max(max_result_bytes, kMaxUnreservedResultBytes),
                                             [=](ServiceResult<std::vector<Job>> jobs) {
                                               *result = std::move(jobs);
                                               step->respond({});
                                             });
                 });
}

void serve_image(const ApiCallPointer& call, std::string (*render)(const Job&),
                 std::size_t extra_bytes) {
  respond_with_job(
      call,
      [render](const Job& job) {
        return HttpResponse{.content_type = "image/svg+xml", .body = render(job)};
      },
      extra_bytes);
}

// Serves an image of `count_boards(job, puzzle)` boards. It reads the job twice, so that it holds
// no memory while it waits for that of the image.
void serve_boards(const ApiCallPointer& call,
                  std::size_t (*count_boards)(const Job&, const Puzzle&),
                  std::string (*render)(const Job&)) {
  // A growing string has up to three times its size allocated.
  constexpr std::size_t kImageCopyCount = 3;
  const auto image_bytes = std::make_shared<std::size_t>();
  respond_with_job(
      create_step(call, [=] { serve_image(call, render, kImageCopyCount * *image_bytes); }),
      [=](const Job& job) {
        const Puzzle puzzle = decode_job_puzzle(job);
        *image_bytes = estimate_solution_svg_bytes(puzzle, count_boards(job, puzzle));
        return HttpResponse{};
      });
}

// Also logs the request itself, because one that fails can still take effect.
void cancel_and_log_jobs(const ApiCallPointer& call, const std::vector<std::string>& job_ids,
                         CancellationScope scope, const std::function<void()>& on_success) {
  using JobIds = std::vector<std::string>;
  const std::string& token_name = call->principal.name;
  for (const std::string& job_id : job_ids) {
    if (!parse_job_id(job_id)) continue;
    spdlog::info("cancellation of job {} is requested with the token {:?}", job_id, token_name);
  }
  const auto log_cancellations = [=](const JobIds& cancelled_ids) {
    for (const std::string& job_id : cancelled_ids)
      spdlog::info("job {} is cancelled with the token {:?}", job_id, token_name);
    on_success();
  };
  call->service.cancel_jobs(job_ids, scope, require_value<JobIds>(call, log_cancellations));
}

const PuzzleResult& get_result(const Job& job) {
  if (!job.outcome) throw ApiError(ErrorCode::kNoResult, "the job is not complete");
  return job.outcome->result;
}

const PuzzleResult& get_counted_result(const Job& job) {
  if (job.options.solution_only)
    throw ApiError(ErrorCode::kNoResult, "a job with solution_only has no histogram");
  return get_result(job);
}

const std::vector<Move>& get_solution(const Job& job) {
  if (job.proven_solution) return *job.proven_solution;
  const std::optional<std::vector<Move>>& solution = get_result(job).solution;
  if (!solution) throw ApiError(ErrorCode::kNoResult, "the puzzle has no solution");
  return *solution;
}

// A growing string has up to three times its size allocated.
constexpr std::size_t kMaxUnmeasuredCheckBytes = std::size_t{4} << 20;

// Returns the response to POST /v1/check. If `measured_bytes` is 0 and the body would exceed
// kMaxUnmeasuredCheckBytes, returns the body's size instead.
std::variant<HttpResponse, std::size_t> create_check_response(const HttpRequest& request,
                                                              bool has_estimate,
                                                              std::size_t measured_bytes) {
  constexpr int kMaxEstimateCount = 10;
  int estimate_count = 0;
  std::string body;
  body.reserve(measured_bytes);
  std::size_t byte_count = 0;
  const auto append_text = [&](std::string_view text) {
    byte_count += text.size();
    if (measured_bytes > 0 || byte_count <= kMaxUnmeasuredCheckBytes) body += text;
  };
  append_text(R"({"entries":[)");
  std::string_view separator;
  parse_puzzle_request(request, [&](const PuzzleEntry& entry) {
    auto object = encode_puzzle_entry(entry);
    if (has_estimate && entry.parsed && estimate_count++ < kMaxEstimateCount) {
      object["puzzle"].update(forecast_search(entry.parsed->puzzle));
    }
    append_text(std::exchange(separator, ","));
    append_text(format_json(object));
  });
  append_text("]}\n");
  if (byte_count > body.size()) return byte_count;
  return HttpResponse{.content_type = kJsonContentType, .body = std::move(body)};
}

// Starts again with a reservation of `measured_bytes` if the response is large.
void check_puzzles(const ApiCallPointer& call, bool has_estimate, std::size_t measured_bytes) {
  // A resolved puzzle and its JSON take this multiple of a line of a pack.
  constexpr std::size_t kBytesPerBodyByte = 200;
  const std::string& body = call->request->body;
  const std::size_t reply_bytes = std::max(
      measured_bytes, std::min(kBytesPerBodyByte * body.size(), 3 * kMaxUnmeasuredCheckBytes));
  const auto required_bytes = std::make_shared<std::size_t>();
  const auto step = std::make_shared<ApiCall>(*call);
  step->respond = [=](HttpResponse response) {
    if (*required_bytes == 0) return call->respond(std::move(response));
    response.reservation.reset();
    check_puzzles(call, has_estimate, *required_bytes);
  };
  reserve_memory(
      step, estimate_parse_bytes(body) + reply_bytes + (has_estimate ? kEstimateMemoryBytes : 0),
      [=](const ApiCallPointer& admitted) {
        run_in_background(
            admitted,
            [=, request = admitted->request] {
              auto result = create_check_response(*request, has_estimate, measured_bytes);
              if (auto* response = std::get_if<HttpResponse>(&result)) return std::move(*response);
              *required_bytes = std::get<std::size_t>(result);
              return HttpResponse{};
            },
            admitted->respond);
      });
}

}  // namespace

void serve_job_submission(const ApiCallPointer& call) {
  parse_body(call, parse_submission,
             [call, timeout = parse_wait_timeout(*call->request)](JobSubmission submission) {
               submission.wait_timeout = timeout;
               submission.submitted_by = call->principal.name;
               submit_job(call, std::make_shared<const JobSubmission>(std::move(submission)),
                          /*max_result_bytes=*/0);
             });
}

void serve_job_list(const ApiCallPointer& call) {
  reserve_part(
      call, [query = parse_job_query(*call->request), page_size = parse_page_size(*call->request)](
                const ApiCallPointer& admitted, std::size_t page_bytes) {
        admitted->service.list_jobs(query, get_query_value(*admitted->request, "cursor"), page_size,
                                    page_bytes,
                                    bind_response<JobPage>(admitted, create_job_page_response));
      });
}

void serve_job(const ApiCallPointer& call) {
  call->service.wait_for_jobs(
      {call->job_id}, parse_wait_timeout(*call->request), call->request->disconnect_token,
      require_value<std::monostate>(
          call, [call](std::monostate) { respond_with_job(call, create_job_response); }));
}

void serve_job_cancellation(const ApiCallPointer& call) {
  reserve_memory(call, estimate_job_bytes(*call, call->job_id), [](const ApiCallPointer& admitted) {
    // cancel_job returns the ended job, but not whether this request has ended it.
    cancel_and_log_jobs(admitted, {admitted->job_id}, CancellationScope::kUnfinished, [admitted] {
      admitted->service.cancel_job(admitted->job_id,
                                   bind_response<Job>(admitted, create_job_response));
    });
  });
}

void serve_job_puzzle(const ApiCallPointer& call) {
  constexpr std::size_t kJsonBytesPerPuzzleByte = 20;
  respond_with_job(
      call,
      [](const Job& job) {
        return create_json_response(200, encode_resolved_puzzle(decode_job_puzzle(job)));
      },
      kJsonBytesPerPuzzleByte *
          call->service.select_reply_part({&call->job_id, 1}, 0).puzzle_bytes);
}

void serve_start_image(const ApiCallPointer& call) {
  serve_boards(
      call, [](const Job&, const Puzzle& puzzle) { return count_start_panels(puzzle) - 1; },
      [](const Job& job) { return render_start_svg(decode_job_puzzle(job)); });
}

void serve_solution_image(const ApiCallPointer& call) {
  serve_boards(
      call, [](const Job& job, const Puzzle&) { return get_solution(job).size(); },
      [](const Job& job) {
        return render_solution_svg(decode_job_puzzle(job), get_solution(job));
      });
}

void serve_histogram_image(const ApiCallPointer& call) {
  serve_image(
      call,
      [](const Job& job) {
        return render_histogram_svg(decode_job_puzzle(job), get_counted_result(job));
      },
      /*extra_bytes=*/estimate_job_bytes(*call, call->job_id));
}

void serve_batch_submission(const ApiCallPointer& call) {
  parse_body(call, parse_batch_submission,
             [call, timeout = parse_wait_timeout(*call->request)](std::vector<BatchEntry> entries) {
               submit_batch(call, std::move(entries), timeout);
             });
}

void serve_batch_read(const ApiCallPointer& call) {
  parse_body(call, parse_id_list,
             [call, timeout = parse_wait_timeout(*call->request)](
                 const std::vector<std::string>& prefixes) {
               resolve_batch(call->service, prefixes, [=](std::vector<BatchReplyEntry> entries) {
                 read_batch(call, std::move(entries), timeout);
               });
             });
}

void serve_batch_cancellation(const ApiCallPointer& call) {
  using JobIds = std::vector<std::string>;
  const bool has_state = call->request->query.contains("state");
  if (has_state && get_query_value(*call->request, "state") != "queued")
    throw ApiError(ErrorCode::kInvalidRequest, "state must be \"queued\", or absent");
  const auto scope = has_state ? CancellationScope::kQueued : CancellationScope::kUnfinished;
  const auto cancel_entries = [call, scope](const std::vector<BatchReplyEntry>& entries) {
    cancel_and_log_jobs(call, list_job_ids(entries), scope, [=] { read_batch(call, entries, {}); });
  };
  parse_body(call, parse_id_list, [=](const JobIds& prefixes) {
    resolve_batch(call->service, prefixes, cancel_entries);
  });
}

void serve_puzzle_check(const ApiCallPointer& call) {
  const bool has_estimate = is_estimate_requested(*call->request);
  const auto check_call = std::make_shared<const ApiCall>(ApiCall{
      call->service, has_estimate ? call->bulk_executor : call->executor, call->bulk_executor,
      call->reply_budget, call->request, call->job_id, call->respond, call->principal});
  check_puzzles(check_call, has_estimate, /*measured_bytes=*/0);
}

// Revocations need include=revocations, because a client of 0.5.0 counts them as deleted jobs, and
// would then replace a backup by one without jobs.
void serve_record_export(const ApiCallPointer& call) {
  const bool includes_revocations = get_query_value(*call->request, "include") == "revocations";
  const auto create_response = [includes_revocations](RecordPage& page) {
    constexpr std::size_t kMaxRevocationLineSize = 512;
    std::erase_if(page.records, [&](const std::string& line) {
      return !includes_revocations && line.size() <= kMaxRevocationLineSize &&
             is_revocation_record(*parse_exported_record(line));
    });
    return create_record_page_response(page);
  };
  reserve_part(call, [create_response](const ApiCallPointer& admitted, std::size_t page_bytes) {
    admitted->service.export_records(
        get_query_value(*admitted->request, "cursor"), page_bytes,
        require_value<RecordPage>(admitted, [=](RecordPage page) {
          run_in_background(
              admitted,
              [create_response, shared_page = std::make_shared<RecordPage>(std::move(page))] {
                return create_response(*shared_page);
              },
              admitted->respond);
        }));
  });
}

void serve_record_import(JobService& service, const ApiCallPointer& call) {
  // The records and their copies in messages and in the store take no more than the parser.
  const std::string& body = call->request->body;
  std::size_t byte_count = estimate_parse_bytes(body);
  // Any node accepts the largest puzzle, so it must also restore that job's record.
  constexpr std::size_t kMaxPuzzleRecordTextSize = 9 * kMaxPuzzleBytes;
  if (body.size() <= kMaxPuzzleRecordTextSize) {
    byte_count = std::min<std::size_t>(
        byte_count, call->reply_budget.get_accountant().get_capacity_bytes() / 3);
  }
  reserve_memory(call, byte_count, [&service](const ApiCallPointer& admitted) {
    run_in_background(
        admitted, [request = admitted->request] { return parse_import(*request); },
        [&service, admitted](std::vector<Record> records) {
          const std::size_t job_count = std::ranges::count_if(
              records, [](const Record& record) { return !record->summary.is_solution_record; });
          service.import_records(
              std::move(records),
              bind_response<std::size_t>(admitted, [job_count](std::size_t count) {
                Json body{{"imported_count", count}};
                if (count < job_count) body["deleted_count"] = job_count - count;
                return create_json_response(200, body);
              }));
        });
  });
}

}  // namespace neroli
