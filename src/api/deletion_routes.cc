#include "api/deletion_routes.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>
#include <string>
#include <utility>
#include <vector>

#include "api/batch_reply.h"

namespace neroli {
namespace {

// Responds with `encode(deletion)`. Also logs the request itself, because one that fails can still
// take effect.
void delete_and_log_jobs(const ApiCallPointer& call, const std::vector<std::string>& job_ids,
                         const std::function<HttpResponse(const Deletion&)>& encode) {
  const auto delete_jobs = [=](const ApiCallPointer& admitted, std::size_t part_bytes) {
    const auto log_job = [token_name = admitted->principal.name](const std::string& job_id,
                                                                 const char* verb) {
      spdlog::info("job {} {} with the token {:?}", job_id, verb, token_name);
    };
    for (const std::string& job_id : job_ids) {
      if (parse_job_id(job_id)) log_job(job_id, "is to be deleted");
    }
    const auto log_and_encode = [=](const Deletion& deletion) {
      for (std::size_t index = 0; index < job_ids.size(); ++index) {
        if (deletion.is_deleted[index]) log_job(job_ids[index], "is deleted");
      }
      return encode(deletion);
    };
    admitted->service.delete_jobs(job_ids, part_bytes,
                                  bind_response<Deletion>(admitted, log_and_encode));
  };
  if (job_ids.size() > 1) return reserve_part(call, delete_jobs);
  const std::size_t job_bytes =
      call->reply_budget.limit_job_bytes(call->service.select_reply_part(job_ids, 0).byte_count);
  reserve_memory(call, job_bytes,
                 [=](const ApiCallPointer& admitted) { delete_jobs(admitted, job_bytes); });
}

nlohmann::ordered_json encode_unconfirmed_machines(const Deletion& deletion) {
  return {{"unconfirmed_nodes", deletion.unconfirmed_node_ids},
          {"unconfirmed_workers", deletion.unconfirmed_worker_ids}};
}

nlohmann::ordered_json encode_deleted_job(const std::string& job_id) {
  return {{"id", format_job_id(parse_job_id(job_id).value())}, {"state", "deleted"}};
}

HttpResponse create_batch_deletion_response(const std::vector<BatchReplyEntry>& entries,
                                            const Deletion& deletion) {
  // A JSON tree of all entries would take about 20 times the memory of their text.
  std::string body = format_json(encode_unconfirmed_machines(deletion));
  body.replace(body.size() - 1, 1, R"(,"entries":[)");
  for (std::size_t index = 0; index < entries.size(); ++index) {
    if (index > 0) body += ',';
    body += deletion.is_deleted[index]
                ? format_json({{"status", 200}, {"job", encode_deleted_job(entries[index].job_id)}})
                : format_error_entry(entries[index]);
  }
  body += "]}\n";
  return {.content_type = kJsonContentType, .body = std::move(body)};
}

}  // namespace

void serve_job_deletion(const ApiCallPointer& call) {
  delete_and_log_jobs(call, {call->job_id}, [job_id = call->job_id](const Deletion& deletion) {
    if (!deletion.is_deleted.front()) throw ApiError(ErrorCode::kNotFound, "no job has this ID");
    nlohmann::ordered_json body = encode_deleted_job(job_id);
    body.update(encode_unconfirmed_machines(deletion));
    return create_json_response(200, body);
  });
}

void serve_batch_deletion(const ApiCallPointer& call) {
  parse_body(call, parse_id_list, [call](const std::vector<std::string>& prefixes) {
    resolve_batch(call->service, prefixes, [call](const std::vector<BatchReplyEntry>& entries) {
      delete_and_log_jobs(call, list_job_ids(entries),
                          std::bind_front(create_batch_deletion_response, entries));
    });
  });
}

void serve_absent_machine_erasure(JobService& service, const ApiCallPointer& call) {
  spdlog::info("the token {:?} states that the absent machines are erased", call->principal.name);
  service.forget_absent_machines(require_value<std::monostate>(call, [call](std::monostate) {
    call->respond(create_json_response(200, {{"status", "ok"}}));
  }));
}

}  // namespace neroli
