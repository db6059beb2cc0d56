#include "api/job_routes.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "api/job_json.h"
#include "api/request_parser.h"
#include "render/svg.h"

namespace neroli {
namespace {

using Json = nlohmann::ordered_json;
using JobOutcome = std::variant<Job, ApiError>;

ApiError convert_service_error(const ServiceError& error) {
  // Indexed by ServiceErrorCode.
  constexpr std::array kCodes{ErrorCode::kInvalidRequest, ErrorCode::kNotFound,
                              ErrorCode::kQueueFull, ErrorCode::kUnavailable};
  return {kCodes.at(static_cast<std::size_t>(error.code)), error.message};
}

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

// Submits the jobs and waits for them to end. Once they are accepted, a failed read returns them as
// they were at acceptance, because an error would mean "not known to be accepted".
void submit_and_wait(JobService& service, std::vector<JobSubmission> submissions, Duration timeout,
                     const ServiceCallback<std::vector<Job>>& callback) {
  service.submit_jobs(std::move(submissions), [&service, timeout, callback](auto result) {
    auto* const jobs = std::get_if<std::vector<Job>>(&result);
    if (!jobs || timeout == Duration::zero() || std::ranges::all_of(*jobs, &Job::has_ended)) {
      callback(std::move(result));
      return;
    }
    std::vector<std::string> job_ids;
    std::ranges::transform(*jobs, std::back_inserter(job_ids), &Job::id);
    service.get_jobs(std::move(job_ids), timeout,
                     [callback, latest = std::move(*jobs)](auto read) mutable {
                       if (auto* read_jobs = std::get_if<std::vector<std::optional<Job>>>(&read)) {
                         for (std::size_t index = 0; index < latest.size(); ++index) {
                           if (auto& job = read_jobs->at(index)) latest[index] = std::move(*job);
                         }
                       }
                       callback(std::move(latest));
                     });
  });
}

void send_batch_response(const ApiCallPointer& call, unsigned job_status,
                         std::vector<JobOutcome> outcomes) {
  const auto encode_outcome = [job_status](const JobOutcome& outcome) -> Json {
    if (const auto* error = std::get_if<ApiError>(&outcome)) {
      return {{"status", error->get_status()}, {"error", error->encode_json()}};
    }
    return {{"status", job_status}, {"job", encode_job(std::get<Job>(outcome))}};
  };
  run_in_background(
      call,
      [encode_outcome, outcomes = std::move(outcomes)] {
        return create_list_response("entries", outcomes, encode_outcome);
      },
      call->respond);
}

void submit_batch(const ApiCallPointer& call, std::vector<BatchEntry> entries, Duration timeout) {
  std::vector<JobSubmission> submissions;
  for (BatchEntry& entry : entries) {
    if (auto* submission = std::get_if<JobSubmission>(&entry)) {
      submissions.push_back(std::move(*submission));
    }
  }
  const bool has_submissions = !submissions.empty();
  auto respond = [call, entries = std::move(entries)](ServiceResult<std::vector<Job>> result) {
    std::vector<JobOutcome> outcomes;
    std::size_t job_index = 0;
    for (const BatchEntry& entry : entries) {
      if (const auto* entry_error = std::get_if<ApiError>(&entry)) {
        outcomes.emplace_back(*entry_error);
      } else if (const auto* service_error = std::get_if<ServiceError>(&result)) {
        outcomes.emplace_back(convert_service_error(*service_error));
      } else {
        outcomes.emplace_back(std::move(std::get<std::vector<Job>>(result).at(job_index++)));
      }
    }
    send_batch_response(call, 202, std::move(outcomes));
  };
  if (has_submissions) {
    submit_and_wait(call->service, std::move(submissions), timeout, std::move(respond));
  } else {
    respond(std::vector<Job>());
  }
}

void read_batch(const ApiCallPointer& call, std::vector<std::string> job_ids, Duration timeout) {
  const std::size_t job_count = job_ids.size();
  call->service.get_jobs(std::move(job_ids), timeout, [call, job_count](auto result) {
    std::vector<JobOutcome> outcomes;
    if (const auto* error = std::get_if<ServiceError>(&result)) {
      outcomes.assign(job_count, convert_service_error(*error));
    } else {
      for (std::optional<Job>& job : std::get<std::vector<std::optional<Job>>>(result)) {
        outcomes.push_back(job ? JobOutcome(std::move(*job))
                               : ApiError(ErrorCode::kNotFound, "no job has this ID"));
      }
    }
    send_batch_response(call, 200, std::move(outcomes));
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

void serve_job_submission(const ApiCallPointer& call) {
  run_in_background(
      call, [call] { return parse_submission(call->request); },
      [call, timeout = parse_wait_timeout(call->request)](JobSubmission submission) {
        submit_and_wait(call->service, {std::move(submission)}, timeout,
                        bind_response<std::vector<Job>>(call, [](const std::vector<Job>& jobs) {
                          HttpResponse response = create_json_response(202, encode_job(jobs.at(0)));
                          response.headers["Location"] = "/v1/jobs/" + jobs.at(0).id;
                          return response;
                        }));
      });
}

void serve_job_list(const ApiCallPointer& call) {
  call->service.list_jobs(
      get_query_value(call->request, "cursor"), parse_page_size(call->request),
      bind_response<JobPage>(call, [](const JobPage& page) {
        return create_list_response(
            "jobs", page.jobs,
            [](const Job& job) { return encode_job(job, JobDetail::kWithoutTimeline); },
            page.next_cursor);
      }));
}

void serve_job(const ApiCallPointer& call) {
  call->service.get_job(call->job_id, parse_wait_timeout(call->request), bind_job_response(call));
}

void serve_job_cancellation(const ApiCallPointer& call) {
  call->service.cancel_job(call->job_id, bind_job_response(call));
}

void serve_job_puzzle(const ApiCallPointer& call) {
  call->service.get_job(call->job_id, {}, bind_response<Job>(call, [](const Job& job) {
                          return create_json_response(200,
                                                      encode_resolved_puzzle(get_job_puzzle(job)));
                        }));
}

void serve_start_image(const ApiCallPointer& call) {
  serve_image(call, [](const Job& job) { return render_start_svg(get_job_puzzle(job)); });
}

void serve_solution_image(const ApiCallPointer& call) {
  serve_image(call, [](const Job& job) {
    const std::optional<std::vector<Move>>& solution = get_result(job).solution;
    if (!solution) throw ApiError(ErrorCode::kNoResult, "the puzzle has no solution");
    return render_solution_svg(get_job_puzzle(job), *solution);
  });
}

void serve_histogram_image(const ApiCallPointer& call) {
  serve_image(call, [](const Job& job) {
    return render_histogram_svg(get_job_puzzle(job), get_result(job));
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
        read_batch(call, std::move(job_ids), timeout);
      });
}

void serve_puzzle_check(const ApiCallPointer& call) {
  run_in_background(
      call,
      [call] {
        return create_list_response("entries", parse_puzzle_request(call->request),
                                    encode_puzzle_entry);
      },
      call->respond);
}

void serve_record_export(const ApiCallPointer& call) {
  call->service.export_records(get_query_value(call->request, "cursor"),
                               bind_response<RecordPage>(call, [](const RecordPage& page) {
                                 return create_list_response("records", page.records,
                                                             std::identity(), page.next_cursor);
                               }));
}

void serve_record_import(const ApiCallPointer& call) {
  run_in_background(
      call, [call] { return parse_string_list(call->request, "records"); },
      [call](std::vector<std::string> records) {
        call->service.import_records(
            std::move(records), bind_response<std::size_t>(call, [](std::size_t count) {
              return create_json_response(200, {{"imported_count", count}});
            }));
      });
}

}  // namespace neroli
