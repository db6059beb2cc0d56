#include "cluster/replication/catch_up.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "cluster/replication/replica_query.h"
#include "jobs/awaited_nodes.h"

namespace neroli {
namespace {

constexpr Duration kMinCatchUpRetryDelay = std::chrono::milliseconds(2);
constexpr Duration kMaxCatchUpRetryDelay = std::chrono::milliseconds(250);
// Spreads the replica query requests of a large cluster that starts at once.
constexpr Duration kCatchUpSpreadPerNode = std::chrono::microseconds(500);
// Longer than the election timeout, after which a process without heartbeats dials all nodes.
constexpr Duration kFencePeriod = std::chrono::seconds(5);
constexpr Duration kRecoveryTimeout = std::chrono::seconds(30);

}  // namespace

std::vector<NodeId> list_awaited_nodes(const RecordContext& context) {
  const Membership& membership = context.membership;
  if (!membership.get_coordinator_id() || !membership.has_quorum(NodeState::kLive) ||
      membership.has_quorum(NodeState::kReady)) {
    return {};
  }
  std::vector<NodeId> node_ids = list_all_nodes(context.environment);
  std::erase_if(node_ids, [&](NodeId node) {
    if (node == context.environment.node_id && context.replica.has_index())
      return context.replica.is_writable();
    return membership.get_state(node) != NodeState::kDead &&
           std::ranges::count(context.metrics.missing_source_ids, node) == 0;
  });
  return node_ids;
}

CatchUp::CatchUp(RecordContext context, const Membership& membership)
    : context_(context), membership_(membership) {
  // A peer keeps one connection per node ID, so it closes this one when another process dials it.
  context.environment.network->add_disconnect_handler([this](NodeId peer) {
    if (membership_.get_state(peer) != NodeState::kDead) extend_fence();
  });
}

template <typename Action>
auto CatchUp::bind_attempt(Action action) {
  return [attempt = std::weak_ptr(attempt_), action = std::move(action)](auto&&... arguments) {
    if (!attempt.expired()) action(std::forward<decltype(arguments)>(arguments)...);
  };
}

NodeId CatchUp::get_querier_id() const {
  return membership_.get_coordinator_id().value_or(context_.environment.node_id);
}

bool CatchUp::has_ready_quorum_in_view() const {
  return context_.environment.configuration->intersects_majorities(
      membership_.list_nodes(NodeState::kReady));
}

bool CatchUp::has_waited_for_absent_nodes() const {
  return majority_time_ &&
         context_.environment.clock->get_time() - *majority_time_ >= kAbsentNodeTimeout;
}

bool CatchUp::is_fenced() const {
  const Replica& replica = context_.replica;
  return replica.is_superseded() && (queried_boot_id_ != replica.get_boot_id() ||
                                     context_.environment.clock->get_time() < fence_end_time_);
}

void CatchUp::recover_without_nodes(std::set<NodeId> node_ids, bool may_bootstrap) {
  if (context_.replica.is_caught_up()) return;
  spdlog::warn("the operator has ended the wait: without=[{}] may_bootstrap={}",
               fmt::join(node_ids, ", "), may_bootstrap);
  context_.metrics.has_empty_majority = false;
  recovery_ = Recovery{std::move(node_ids), may_bootstrap};
  recovery_deadline_ = context_.environment.clock->get_time() + kRecoveryTimeout;
}

void CatchUp::extend_fence() {
  fence_end_time_ = context_.environment.clock->get_time() + kFencePeriod;
}

void CatchUp::update_attempt() {
  Environment& environment = context_.environment;
  const Replica& replica = context_.replica;
  if (attempt_ && attempt_->boot_id != replica.get_boot_id()) attempt_.reset();
  if (attempt_ && attempt_->configuration != environment.configuration) attempt_.reset();
  if (attempt_ && attempt_->querier_id && attempt_->querier_id != get_querier_id()) {
    attempt_.reset();
  }
  if (replica.is_caught_up() || !replica.is_writable()) return majority_time_.reset();
  const std::size_t live_count = membership_.list_nodes(NodeState::kLive).size();
  if (!membership_.has_quorum(NodeState::kLive)) {
    context_.metrics.has_empty_majority = false;
    return majority_time_.reset();
  }
  if (!majority_time_) {
    majority_time_ = environment.clock->get_time();
    absent_node_timer_ =
        environment.clock->start_timer(kAbsentNodeTimeout, [this] { update_attempt(); });
  }
  const bool can_succeed = live_count == environment.get_node_count() ||
                           has_waited_for_absent_nodes() || has_ready_quorum_in_view();
  if (attempt_ || !can_succeed) return;
  Duration delay{};
  if (!is_full_mesh(environment)) {
    delay = kCatchUpSpreadPerNode *
            static_cast<int>(environment.generate_random() % environment.get_node_count());
  }
  attempt_ = std::make_shared<Attempt>();
  attempt_->boot_id = replica.get_boot_id();
  attempt_->configuration = environment.configuration;
  attempt_->timer = environment.clock->start_timer(delay, [this] { start_attempt(); });
}

void CatchUp::start_attempt() {
  Replica& replica = context_.replica;
  if (replica.has_boot_record() || replica.is_empty() || is_fenced())
    return request_replica_query();
  replica.write_boot_record(/*is_bootstrap=*/false, bind_attempt([this](bool is_synced) {
                              is_synced ? request_replica_query() : schedule_retry();
                            }));
}

void CatchUp::request_replica_query() {
  const NodeId self = context_.environment.node_id;
  const bool has_waited = has_waited_for_absent_nodes();
  if (context_.environment.clock->get_time() < recovery_deadline_) attempt_->recovery = recovery_;
  BootTable own_record;
  own_record.set_record(self, context_.replica.get_boot_table().get_record(self));
  wire::RecordRequest request;
  *request.mutable_replica_query()->mutable_boot_records() =
      own_record.encode_differences(BootTable());
  // The request waits for the replica query in progress and then for its own.
  Duration timeout = 5 * kReplicaQueryRoundTimeout;
  if (has_ready_quorum_in_view()) {
    // The first reply can be lost on a connection to the previous process, so it is awaited less.
    timeout = (has_requested_replica_query_ ? 3 : 1) * kReplicaQueryRoundTimeout;
  }
  has_requested_replica_query_ = true;
  attempt_->querier_id = get_querier_id();
  context_.gatherer.gather_replies(
      {GatherService::kRecords, {get_querier_id()}, request.SerializeAsString(), timeout},
      bind_attempt([this, has_waited](const GatherReplies& replies) {
        attempt_->querier_id.reset();
        if (replies.empty()) return schedule_retry();
        const auto reply = parse_message<wire::RecordReply>(replies.begin()->second.payload);
        merge_replica_query(decode_summary_result(reply),
                            has_waited && reply.may_omit_absent_nodes());
      }));
}

void CatchUp::merge_replica_query(const SummaryResult& replica_query, bool may_omit_absent_nodes) {
  const NodeId self = context_.environment.node_id;
  const auto own_summary = replica_query.summaries.find(self);
  if (own_summary == replica_query.summaries.end()) {
    // A replica query omits a replica that has yet to learn that its boot record is outranked.
    return context_.replica.merge_boot_table(
        replica_query.boot_table, bind_attempt([this](bool /*is_synced*/) { schedule_retry(); }));
  }
  const BootId boot_id = own_summary->second.boot_id;
  const bool has_changed = std::exchange(queried_boot_id_, boot_id) != boot_id;
  if (has_changed) extend_fence();
  if (boot_id != attempt_->boot_id) {
    record_probe("catch_up_fenced");
    if (has_changed) spdlog::error("another process answers as node {}; this one is fenced", self);
    return schedule_retry();
  }
  std::vector<NodeId>& missing_ids = context_.metrics.missing_source_ids;
  missing_ids = list_all_nodes(context_.environment);
  std::erase_if(missing_ids, [&](NodeId node) { return replica_query.summaries.contains(node); });
  const auto count_sources = [=, this](ReplicaSummaries sources) {
    const Replica& replica = context_.replica;
    const bool is_merge_complete = sources.size() == replica_query.summaries.size();
    std::erase_if(sources, [&](const auto& source) {
      const NodeId node = source.first;
      return node == self ||
             replica_query.boot_table.get_record(node) < replica.get_boot_table().get_record(node);
    });
    const CatchUpEvidence evidence{
        .has_waited_for_absent_nodes = may_omit_absent_nodes && is_merge_complete,
        .has_offered_boot_record = replica.has_boot_record(),
        .has_complete_history = replica.has_complete_history(),
        .is_empty = replica.is_empty(),
        .has_job_records = replica.get_index().get_record_count() > 0,
        .is_established = replica.is_established()};
    apply_action(choose_action(evidence, sources, is_merge_complete), sources.size() + 1);
  };
  merge_replicas(context_, replica_query, bind_attempt(count_sources));
}

CatchUpAction CatchUp::choose_action(CatchUpEvidence evidence, const ReplicaSummaries& sources,
                                     bool is_merge_complete) const {
  const NodeId self = context_.environment.node_id;
  CatchUpAction action = CatchUpAction::kRetry;
  if (attempt_->configuration->get_epoch() < context_.environment.min_ready_epoch) return action;
  const std::optional<Recovery>& recovery = attempt_->recovery;
  const bool is_new_cluster = context_.environment.may_bootstrap &&
                              attempt_->configuration->get_epoch() == 0 &&
                              !context_.replica.has_corrupt_store();
  for (const std::vector<NodeId>& voter_ids : attempt_->configuration->get_voter_sets()) {
    ReplicaSummaries voters = sources;
    std::erase_if(voters, [&](const auto& source) {
      return !std::ranges::binary_search(voter_ids, source.first);
    });
    evidence.node_count = voter_ids.size();
    evidence.is_voter = std::ranges::binary_search(voter_ids, self);
    evidence.source_count = voters.size();
    evidence.ready_source_count = select_summaries(voters, &ReplicaSummary::is_ready).size();
    evidence.marked_source_count =
        select_summaries(voters, &ReplicaSummary::has_complete_history).size();
    evidence.established_source_count =
        select_summaries(voters, &ReplicaSummary::is_established).size();
    evidence.is_recovering =
        recovery && is_merge_complete && std::ranges::all_of(voter_ids, [&](NodeId node) {
          return node == self || voters.contains(node) || recovery->omitted_ids.contains(node);
        });
    evidence.may_bootstrap = is_new_cluster || (evidence.is_recovering && recovery->may_bootstrap);
    action = choose_catch_up_action(evidence);
    if (!is_finishing_action(action)) break;
  }
  return action;
}

void CatchUp::apply_action(CatchUpAction action, std::size_t store_count) {
  Replica& replica = context_.replica;
  const auto start_next_attempt = bind_attempt([this](bool /*is_synced*/) { end_attempt(); });
  const bool has_empty_majority = action == CatchUpAction::kWaitForOperator;
  if (!std::exchange(context_.metrics.has_empty_majority, has_empty_majority) && has_empty_majority)
    spdlog::warn("this node waits for the operator{}", format_start_advice({}, has_empty_majority));
  // This write precedes those of the action, which can make the node ready.
  if (attempt_->recovery && action > CatchUpAction::kWaitForOperator)
    replica.merge_records({create_claim_record(kStoreLossRecordId, /*term=*/1)},
                          [](bool /*is_synced*/) {});
  switch (action) {
    case CatchUpAction::kRetry:
    case CatchUpAction::kWaitForOperator:
      return schedule_retry();
    case CatchUpAction::kWriteBootstrapHistoryFlag:
      return replica.write_mark(start_next_attempt);
    case CatchUpAction::kWriteBootstrapBootRecord:
      record_probe("catch_up_bootstrapped_cluster");
      return replica.write_boot_record(/*is_bootstrap=*/true, start_next_attempt);
    case CatchUpAction::kFinishFromReadyNodes:
      record_probe("catch_up_from_ready_nodes");
      break;
    case CatchUpAction::kFinishFromAllNodes:
      record_probe("catch_up_from_all_nodes");
      break;
    case CatchUpAction::kFinishFromMarkedStores:
      record_probe("catch_up_from_marked_stores");
      break;
    case CatchUpAction::kFinishFromRemainingNodes:
      record_probe("catch_up_from_remaining_nodes");
      break;
  }
  replica.write_mark(bind_attempt([this, store_count](bool is_synced) {
    if (!is_synced) return schedule_retry();
    spdlog::info("caught up from {} nodes with {} job records", store_count,
                 context_.metrics.record_count);
    attempt_.reset();
    retry_delay_ = {};
    recovery_.reset();
    context_.metrics.missing_source_ids.clear();
    context_.replica.mark_caught_up();
  }));
}

void CatchUp::schedule_retry() {
  retry_delay_ = std::clamp(2 * retry_delay_, kMinCatchUpRetryDelay, kMaxCatchUpRetryDelay);
  attempt_->timer =
      context_.environment.clock->start_timer(retry_delay_, [this] { end_attempt(); });
}

void CatchUp::end_attempt() {
  attempt_.reset();
  update_attempt();
}

}  // namespace neroli
