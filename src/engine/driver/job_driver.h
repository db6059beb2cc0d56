#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "engine/balance/straggler_detector.h"
#include "engine/checkpoint/checkpoint_schedule.h"
#include "engine/driver/exclusion_list.h"
#include "engine/driver/failure_policy.h"
#include "engine/driver/member_selector.h"
#include "engine/driver/recovery_plan.h"
#include "engine/driver/stall_detector.h"
#include "engine/driver/trace_query_runner.h"
#include "engine/member/search_node.h"
#include "jobs/search_service.h"

namespace neroli {

// Takes one job through as many attempts as it needs. It starts alone, invites the other nodes when
// the frontier outgrows this one, requests checkpoints, traces the solution, and after a failure
// resumes from the newest whole checkpoint.
class JobDriver : public AttemptObserver, public std::enable_shared_from_this<JobDriver> {
 public:
  // Receives the outcome, or the error of a failed job. It may destroy the driver.
  using EndHandler = std::function<void(std::variant<SearchOutcome, std::string>)>;

  JobDriver(SearchNode& node, SearchHost& host, ExclusionList& exclusions, SearchRequest request,
            EndHandler handle_end);

  void start_job();
  // No callback has an effect afterwards.
  void stop_job();
  [[nodiscard]] SearchProgress get_progress() const;

 private:
  enum class Turn : std::uint8_t { kNone, kRequested, kGranted };

  // Everything that ends with an attempt. Callbacks hold it weakly.
  struct Attempt {
    CheckpointSchedule checkpoint_schedule;
    std::uint64_t id = 0;
    std::shared_ptr<AttemptMember> member;
    std::shared_ptr<TraceQueryRunner> tracer;
    std::shared_ptr<MemberSelector> selector;
    std::shared_ptr<StallDetector> stall_detector;  // While its members run.
    wire::RoundSummary directives;
    StragglerDetector straggler_detector;
    std::uint64_t checkpoint_id = 0;  // The checkpoint that it resumed from.
    std::function<void()> continue_on_turn;
    bool has_failed = false;
  };

  wire::RoundSummary take_directives() override;
  bool handle_round_end(const wire::SearchState& state, const wire::RoundSummary& summary,
                        Duration elapsed) override;
  void handle_failure(const wire::Failure& failure) override;

  // Returns `callback`, made inert once the current attempt has ended.
  template <typename Callback>
  auto bind_to_attempt(Callback callback);

  void begin_attempt(bool is_recovery);
  void end_attempt();
  void invite_first_members();
  [[nodiscard]] std::optional<wire::SearchState> choose_manifest(
      const InviteReplies& replies) const;
  void resume_search(const MemberSelection& selection);
  // `members` starts with this node.
  void start_at_depth_zero(const std::vector<wire::MemberId>& members);
  void load_checkpoint(const LoadPlan& plan);
  void install_state(wire::SearchState state, const std::vector<wire::MemberId>& members);
  void start_stall_detector();
  void request_turn();
  void release_turn();
  void wait_for_turn(std::function<void()> action);
  void invite_missing_nodes();
  [[nodiscard]] std::vector<NodeId> list_usable_nodes() const;
  void retire_straggler(const wire::RoundSummary& summary, Duration elapsed);
  void handle_representation_error(const std::string& error);
  void start_trace();
  void apply_response(const FailureResponse& response);
  void resign_job();
  void restart_attempt(const std::string& reason);
  void schedule_recovery(Duration delay);
  void complete_if_ready();
  void fail_job(std::string error);
  void end_job(std::variant<SearchOutcome, std::string> outcome);

  SearchNode& node_;
  Environment& environment_;
  const SearchTuning& tuning_;
  SearchHost& host_;
  ExclusionList& exclusions_;
  SearchRequest request_;
  RepresentationKind representation_ = request_.options.representation;  // Of the next attempt.
  EndHandler handle_end_;

  std::shared_ptr<Attempt> attempt_;
  wire::SearchState state_;  // At the end of the last round.
  std::vector<KeyWord> solution_keys_;
  std::vector<DepthTiming> timeline_;
  std::uint32_t width_ = 1;
  Turn turn_ = Turn::kNone;
  std::string waiting_reason_;
  FailurePolicy failure_policy_;
  bool is_waiting_for_storage_ = false;
  std::unique_ptr<Timer> timer_;
};

}  // namespace neroli
