#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "engine/checkpoint/shard_store.h"
#include "engine/member/attempt_member.h"
#include "jobs/search_service.h"
#include "runtime/gather/gatherer.h"

namespace neroli {

// The side of a node that serves drivers, its own included: it holds the members of attempts and
// the shards, answers the drivers' calls and dispatches the members' frames.
class SearchNode {
 public:
  SearchNode(Environment& environment, Gatherer& gatherer, SearchHost& host,
             const SearchTuning& tuning);

  Environment& get_environment() { return environment_; }
  [[nodiscard]] const NodeResources& get_resources() const { return resources_; }
  ShardStore& get_shard_store() { return shard_store_; }
  std::shared_ptr<JobCounters> get_counters(const std::string& job_id);

  // Returns an invitation to a new attempt that this node drives.
  wire::Invite create_invite(const SearchRequest& request);
  // Returns the member of the invitation's attempt, and ends that driver's earlier attempt. Returns
  // nullptr if that driver's invitation to a later attempt has overtaken `invite`.
  std::shared_ptr<AttemptMember> accept_invite(const std::string& job_id, NodeId driver_id,
                                               const wire::Invite& invite);

  // Returns true if this node's member of the attempt is active; see AttemptMember::is_active.
  [[nodiscard]] bool is_member_active(std::uint64_t attempt_id) const;

  // Sends `call` to `targets`, and counts its traffic for the job.
  void call_nodes(const wire::SearchCall& call, std::vector<NodeId> targets,
                  std::function<void(GatherReplies)> completion,
                  std::function<bool(const GatherReplies&)> is_sufficient = {},
                  double timeout_factor = 1);

  // Removes the members, counters and shards of a job, or of each job that satisfies `is_ended`.
  void remove_job(const std::string& job_id);
  void remove_jobs(const std::function<bool(const std::string&)>& is_ended);

 private:
  using Reply = std::function<void(std::string)>;
  struct Job {
    std::shared_ptr<JobCounters> counters = std::make_shared<JobCounters>();
    std::map<NodeId, wire::Invite> invites;  // The latest one of each driver.
  };

  void handle_message(NodeId sender, std::string message);
  void handle_relayed_frame(std::string message);
  void handle_frame(NodeId sender, std::string message, bool is_relayed);
  void handle_call(NodeId origin, const wire::SearchCall& call, const Reply& reply);
  void answer_invite(NodeId origin, const wire::SearchCall& call, const Reply& reply);
  void copy_shards(const wire::SearchCall& call, const Reply& reply);
  void find_keys(const wire::SearchCall& call, const Reply& reply);
  void end_attempt(std::uint64_t attempt_id);

  Environment& environment_;
  Gatherer& gatherer_;
  SearchHost& host_;
  NodeResources resources_;
  ShardStore shard_store_;
  std::uint64_t attempt_count_ = 0;  // Those that this node has driven.
  std::map<std::string, Job> jobs_;
  std::map<std::uint64_t, std::shared_ptr<AttemptMember>> members_;  // By attempt ID.
};

}  // namespace neroli
