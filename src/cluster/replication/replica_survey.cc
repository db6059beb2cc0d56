#include "cluster/replication/replica_survey.h"

#include <map>
#include <memory>
#include <utility>

namespace neroli {

wire::RecordRequest create_summary_request() {
  wire::RecordRequest request;
  request.mutable_summary();
  return request;
}

void ReplicaSurvey::request_survey(std::function<void(std::string)> reply) {
  waiting_replies_.push_back(std::move(reply));
  start_survey();
}

void ReplicaSurvey::start_survey() {
  if (is_running_ || waiting_replies_.empty()) return;
  is_running_ = true;
  struct Survey {
    std::map<std::pair<std::uint64_t, bool>, wire::SummaryGroup> groups;
    std::size_t ready_count = 0;
  };
  const auto survey = std::make_shared<Survey>();
  gatherer_.gather_replies(
      {.service = GatherService::kRecords,
       .targets = list_all_nodes(environment_),
       .payload = create_summary_request().SerializeAsString(),
       .timeout = kMaxSurveyDuration / 2,
       .is_sufficient =
           [this, survey](const GatherReplies&) {
             return survey->ready_count >= get_catch_up_quorum_size(environment_);
           },
       .on_reply =
           [survey](NodeId node, const GatherReply& reply) {
             const auto summary = parse_message<wire::RecordReply>(reply.payload);
             wire::SummaryGroup& group =
                 survey->groups[{summary.root_digest(), summary.is_ready()}];
             group.set_root_digest(summary.root_digest());
             group.set_is_ready(summary.is_ready());
             group.add_node_ids(node);
             group.add_boot_ids(reply.boot_id);
             if (summary.is_ready()) ++survey->ready_count;
           }},
      [this, survey, replies = std::exchange(waiting_replies_, {})](const GatherReplies&) {
        wire::RecordReply message;
        for (auto& [key, group] : survey->groups) *message.add_groups() = std::move(group);
        const std::string payload = message.SerializeAsString();
        for (const auto& reply : replies) reply(payload);
        is_running_ = false;
        start_survey();
      });
}

}  // namespace neroli
