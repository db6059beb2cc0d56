#include "cluster/scheduling/queued_jobs.h"

#include <algorithm>
#include <set>
#include <string>
#include <utility>

#include "cluster/membership/membership.h"

namespace neroli {
namespace {

// Well below the time for which a driver holds a job.
constexpr Duration kHoldRequestTimeout = std::chrono::milliseconds(500);

using HeldRecordsCallback = std::function<void(const std::vector<Record>&)>;

// A replaced driver can still take a job for its own, so only the named one counts.
void request_holds(RecordContext context, std::vector<Record> records,
                   const HeldRecordsCallback& callback) {
  wire::SchedulerRequest request;
  std::set<NodeId> driver_ids;
  for (const Record& record : records) {
    request.mutable_hold_queued_jobs()->add_ids(format_job_id(record->id));
    const NodeId driver_id = parse_fields(*record).driver_id();
    if (context.environment.configuration->contains(driver_id)) driver_ids.insert(driver_id);
  }
  if (driver_ids.empty()) return callback({});
  context.gatherer.gather_replies(
      {GatherService::kScheduler,
       {driver_ids.begin(), driver_ids.end()},
       request.SerializeAsString(),
       kHoldRequestTimeout},
      [records = std::move(records), callback](const GatherReplies& replies) mutable {
        std::set<std::pair<NodeId, std::string>> holds;
        for (const auto& [node_id, reply] : replies) {
          const auto message = parse_message<wire::JobIds>(reply.payload);
          for (const std::string& job_id : message.ids()) holds.emplace(node_id, job_id);
        }
        std::erase_if(records, [&](const Record& record) {
          return !holds.contains({parse_fields(*record).driver_id(), format_job_id(record->id)});
        });
        callback(records);
      });
}

}  // namespace

// A job's next driver queues it again, whatever its earlier ones have logged.
void hold_queued_jobs(RecordContext context, std::vector<Record> records,
                      const HeldRecordsCallback& callback) {
  wire::SchedulerRequest request;
  for (const Record& record : records) {
    if (record->version.generation > 0)
      request.mutable_logged_progress()->add_ids(format_job_id(record->id));
  }
  if (!request.has_logged_progress()) return request_holds(context, std::move(records), callback);
  std::vector<NodeId> node_ids = context.membership.list_nodes(NodeState::kReady);
  const std::size_t node_count = node_ids.size();
  if (node_count == 0) return callback({});
  context.gatherer.gather_replies(
      {GatherService::kScheduler, std::move(node_ids), request.SerializeAsString(),
       kHoldRequestTimeout},
      [=, records = std::move(records)](const GatherReplies& replies) mutable {
        std::set<std::string> logged_ids;
        for (const auto& [node_id, reply] : replies) {
          const auto message = parse_message<wire::ProgressReply>(reply.payload);
          for (const wire::SearchProgress& search : message.searches())
            logged_ids.insert(search.job_id());
        }
        std::erase_if(records, [&](const Record& record) {
          return record->version.generation > 0 &&
                 (replies.size() < node_count || logged_ids.contains(format_job_id(record->id)));
        });
        request_holds(context, std::move(records), callback);
      });
}

}  // namespace neroli
