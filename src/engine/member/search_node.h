#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <stop_token>
#include <string>
#include <vector>

#include "engine/log/totals_store.h"
#include "engine/member/attempt_member.h"
#include "engine/member/disk_watchdog.h"
#include "jobs/search_service.h"
#include "runtime/gather/gatherer.h"

namespace neroli {

// The side of a node that serves drivers, its own included: it holds the members of attempts and
// the logs, answers the drivers' calls and dispatches the members' frames.
class SearchNode {
 public:
  SearchNode(Environment& environment, Gatherer& gatherer, MemberHost& host,
             const SearchTuning& tuning);

  Environment& get_environment() { return environment_; }
  [[nodiscard]] const NodeResources& get_resources() const { return resources_; }
  const std::shared_ptr<MemberJob>& get_job(const std::string& job_id);
  std::shared_ptr<JobCounters> get_counters(const std::string& job_id);
  // Returns the job's log entries on this node, by descending step.
  [[nodiscard]] EntryList list_entries(const std::string& job_id) const;
  [[nodiscard]] const wire::JobTotals& get_totals(const std::string& job_id) const;
  // Stores a driver's totals. If they describe a later search, it first removes the earlier one.
  void record_totals(const std::string& job_id, const wire::JobTotals& totals,
                     bool saves_progress = false);
  // Returns the latest progress of the job's own search that this node knows without its driver.
  [[nodiscard]] std::optional<SearchProgress> find_logged_progress(const std::string& job_id) const;

  // Returns an invitation to a new attempt that this node drives.
  wire::Invite create_invite(const SearchRequest& request);
  // Returns the member of the invitation's attempt, and ends that driver's earlier attempt. Returns
  // nullptr if that driver's invitation to a later attempt has overtaken `invite`.
  std::shared_ptr<AttemptMember> accept_invite(const std::string& job_id, NodeId driver_id,
                                               const wire::Invite& invite);

  // Returns true if this node's member of the attempt is active; see AttemptMember::is_active.
  [[nodiscard]] bool is_member_active(std::uint64_t attempt_id) const;
  [[nodiscard]] bool is_member_in_step(std::uint64_t attempt_id) const;
  // Returns true if AttemptMember::has_unfinished_exchange does for any member.
  [[nodiscard]] bool has_unfinished_exchange() const;

  // Sends `call` to `targets`, and counts its traffic for the job.
  void call_nodes(const wire::SearchCall& call, std::vector<NodeId> targets,
                  std::function<void(GatherReplies)> completion,
                  std::function<bool(const GatherReplies&)> is_sufficient = {},
                  double timeout_factor = 1);

  // Removes the members, counters and log of a job, or of each job that satisfies `is_ended`.
  void remove_job(const std::string& job_id);
  void remove_jobs(const std::function<bool(const std::string&)>& is_ended);
  // Removes a job that this node has driven here and on `node_ids`, although it has not ended.
  void discard_job(const std::string& job_id, std::vector<NodeId> node_ids);

  // Frees the tables of the job's puzzle. Its next attempt builds them again.
  void release_puzzle(MemberJob& shared);

  // Removes the files of ended jobs that a failed listing or removal has left behind.
  void remove_orphaned_files(std::function<bool(const std::string&)> is_ended);

  // Frees a nearly full disk for spills, and ends this node's attempts if its disk hangs. Call it
  // about once a second.
  void check_disk();
  // Retires this node from its distributed searches if its process is starved, because one round
  // could then take minutes. Call it as often.
  void check_processor();

  // Returns true if the connection to `peer` has just failed, which mostly shows a crash.
  [[nodiscard]] bool has_just_disconnected(NodeId peer) const;

  // From now on, the node tells every driver that it only hands its entries over.
  void begin_stop() { is_stopping_ = true; }
  // Returns the node that has last invited this one, by job.
  [[nodiscard]] std::map<std::string, NodeId> list_drivers() const;

  using LeaveHandler = std::function<wire::LeaveReply(const std::string& job_id, NodeId node_id,
                                                      Duration stop_duration)>;
  void set_leave_handler(LeaveHandler handler) { handle_leave_ = std::move(handler); }
  void set_readiness_check(std::function<bool(NodeId)> is_ready) {
    is_node_ready_ = std::move(is_ready);
  }
  // Call it once a second. A pause of this node thus does not count as the absence of another.
  void check_readiness();
  // How long each node has been down or unready, without interruption. Omits the ready ones.
  [[nodiscard]] const std::map<NodeId, Duration>& get_absence_times() const {
    return absence_times_;
  }

 private:
  using Reply = std::function<void(std::string)>;
  struct Job {
    std::shared_ptr<MemberJob> shared;
    std::optional<NodeId> driver_id;
    std::map<NodeId, wire::Invite> invites;  // The latest one of each driver.
    std::shared_ptr<TotalsStore> totals;
  };

  void read_files();
  // Removes the least valuable entries of all logs, and returns false if there are none.
  bool release_log_space(ReleaseScope max_scope);
  NodeResources plan_attempt_resources(const wire::Invite& invite);
  void handle_discard(NodeId driver_id, const wire::SearchCall& call);
  void handle_message(NodeId sender, std::string message);
  void handle_copy_part(NodeId sender, wire::CopyPart part);
  void handle_relayed_frame(std::string message);
  void handle_frame(NodeId sender, std::string message, bool is_relayed);
  void handle_call(NodeId origin, const wire::SearchCall& call, const Reply& reply);
  wire::ActivityReply answer_activity_query(const wire::QueryActivity& query);
  // Also ends the node's exclusion for a storage failure, if `invite` permits that.
  void describe_storage(const wire::Invite& invite, MemberJob& job, wire::InviteReply& answer);
  void answer_invite(NodeId origin, const wire::SearchCall& call, const Reply& reply);
  void send_listing(const wire::Invite& invite, EntryList entries,
                    const std::shared_ptr<wire::InviteReply>& answer, const Reply& reply);
  void check_links(const wire::Invite& invite, const std::shared_ptr<wire::InviteReply>& answer,
                   const Reply& reply);
  void find_keys(const wire::SearchCall& call, const Reply& reply);
  void end_attempt(std::uint64_t attempt_id);

  Environment& environment_;
  Gatherer& gatherer_;
  MemberHost& host_;
  NodeResources resources_;
  std::shared_ptr<CopySender::Window> copy_window_ =
      std::make_shared<CopySender::Window>(*environment_.clock, resources_);
  SpaceReclaimer reclaimer_{environment_, resources_.run_store,
                            [this] { return release_log_space(ReleaseScope::kAll); }};
  MemoryReservation worker_link_memory_ = environment_.memory_accountant.charge_bytes(0);
  DiskWatchdog disk_watchdog_{*environment_.file_executor, *environment_.file_system};
  std::map<std::uint64_t, int> hung_check_counts_;  // In the current hang, by attempt ID.
  std::uint64_t checked_work_count_ = 0;            // Of the compute threads, at the last check.
  LeaveHandler handle_leave_;
  std::function<bool(NodeId)> is_node_ready_ = [](NodeId) { return true; };
  std::map<NodeId, Duration> absence_times_;
  bool is_stopping_ = false;
  bool has_read_files_ = false;
  std::vector<std::function<void()>> deferred_calls_;  // Until has_read_files_.
  std::uint64_t attempt_count_ = 0;                    // Those that this node has driven.
  std::map<NodeId, TimePoint> disconnect_times_;       // Of nodes.
  std::map<std::string, Job> jobs_;
  std::map<std::uint64_t, std::shared_ptr<AttemptMember>> members_;  // By attempt ID.
};

}  // namespace neroli
