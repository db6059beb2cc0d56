#include "jobs/recovery_policy.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>
#include <tuple>

namespace neroli {
namespace {

// Long enough for a reboot of the absent node's machine.
constexpr std::chrono::minutes kAbsentNodeTimeout{10};
// Each retry recomputes the rejected step, so a mismatch that recurs this often is deterministic.
constexpr std::uint32_t kMaxMismatchCount = 8;
// Among many machines, almost every search is disturbed, also one that fits on no disks.
constexpr std::uint64_t kMaxNewStartCount = 3;

bool has_memory(const RecoverySituation& situation, const NodeCondition& node) {
  return node.capacity_bytes >= situation.min_capacity_bytes;
}

bool can_run_job(const RecoverySituation& situation, const NodeCondition& node) {
  return !node.storage_fault && (has_memory(situation, node) || situation.fallback_delay);
}

// Returns the fittest nodes, unless the driver is as fit.
std::vector<NodeId> list_successors(const RecoverySituation& situation) {
  const auto compute_fitness = [&](const NodeCondition& node) {
    const bool can_run = can_run_job(situation, node);
    return std::tuple(can_run, has_memory(situation, node), can_run && !node.is_stopping,
                      can_run && !node.is_leaving);
  };
  const NodeCondition& driver = situation.nodes.at(situation.driver_id);
  // A node that has just restarted is soon ready, so a driver that merely leaves waits for that.
  const bool accepts_unready_node = !driver.storage_fault && has_memory(situation, driver);
  // min_capacity_bytes can be only a lower bound.
  const auto compute_rank = [&](const NodeCondition& node) {
    return std::tuple(compute_fitness(node), node.is_ready,
                      has_memory(situation, driver) ? 0 : node.capacity_bytes);
  };
  std::vector<NodeId> node_ids;
  for (NodeId node_id = 0; node_id < situation.nodes.size(); ++node_id) {
    const NodeCondition& node = situation.nodes[node_id];
    if (!node.is_reachable || node.is_stopping || !(node.is_ready || accepts_unready_node) ||
        compute_fitness(node) <= compute_fitness(driver))
      continue;
    const auto best_rank = compute_rank(node_ids.empty() ? node : situation.nodes[node_ids[0]]);
    if (compute_rank(node) > best_rank) node_ids.clear();
    if (compute_rank(node) >= best_rank) node_ids.push_back(node_id);
  }
  return node_ids;
}

// Precondition: the driver has a storage fault, and no successor.
RecoveryDecision decide_without_storage(const RecoverySituation& situation) {
  std::size_t failed_count = 0;
  std::size_t absent_count = 0;
  bool is_repeated = true;
  std::optional<NodeId> unreadable_id;
  for (NodeId node_id = 0; node_id < situation.nodes.size(); ++node_id) {
    const NodeCondition& node = situation.nodes[node_id];
    if (node.is_removed) continue;
    if (can_run_job(situation, node)) {
      absent_count += node.absence_time >= kAbsentNodeTimeout ? 1 : 0;
      continue;
    }
    ++failed_count;
    if (!node.storage_fault) continue;
    is_repeated &= node.storage_fault->is_repeated;
    if (node.storage_fault->is_read_error) unreadable_id = node_id;
  }
  // The other nodes may have failed only because they were too small to replace that one.
  const NodeId named_id = unreadable_id.value_or(situation.driver_id);
  const std::size_t node_count =
      std::ranges::count(situation.nodes, false, &NodeCondition::is_removed);
  const std::string cause = fmt::format(
      "{} of {} nodes cannot {} (node {}: {})", failed_count, node_count,
      unreadable_id ? "continue the search" : "store the positions that exceed their memory",
      named_id, situation.nodes[named_id].storage_fault.value_or(StorageFault{}).detail);
  const char* const remedy =
      unreadable_id ? "repair or replace that disk" : "add disk space, memory or nodes";
  // Several disks fail one after another, and some may work again: they get one later retry. So
  // does an unreadable one.
  const bool have_all_failed =
      failed_count == node_count && ((node_count == 1 && !unreadable_id) || is_repeated);
  const bool has_majority_failed = 2 * failed_count > node_count;
  const bool has_timed_out = has_majority_failed && failed_count + absent_count == node_count &&
                             is_repeated && situation.storage_wait_time >= kAbsentNodeTimeout;
  // Each retry can advance by a depth, so the waits end once they have cost as much as a new start.
  // A replay of much of the search holds its widest steps beside the open one, unlike a new start.
  const bool is_new_start_cheaper =
      has_majority_failed && (situation.total_retry_delay > situation.search_time ||
                              situation.replayed_share >= kMinWideReplayShare);
  if (situation.is_disturbed && situation.new_start_count < kMaxNewStartCount && !unreadable_id &&
      (have_all_failed || has_timed_out || is_new_start_cheaper))
    return {RecoveryAction::kStartAgain, cause};
  if (have_all_failed) return {RecoveryAction::kFail, fmt::format("{}; {}", cause, remedy)};
  if (has_timed_out) {
    return {RecoveryAction::kFail,
            fmt::format("{}, and no other node has been ready for {} minutes; {}", cause,
                        kAbsentNodeTimeout.count(), remedy)};
  }
  return {RecoveryAction::kWaitForStorage, fmt::format("{}; waiting for {} or other nodes", cause,
                                                       unreadable_id ? "that disk" : "disk space")};
}

// Decides as if each reachable node had filled its disk in turn.
RecoveryDecision decide_without_room(RecoverySituation situation) {
  const auto is_repeated = [](const NodeCondition& node) {
    return node.storage_fault && node.storage_fault->is_repeated;
  };
  const StorageFault fault{.detail = "no room for the positions of the nodes with full disks",
                           .is_repeated = std::ranges::any_of(situation.nodes, is_repeated)};
  for (NodeCondition& node : situation.nodes) {
    if (!node.is_reachable) continue;
    node.storage_fault = node.storage_fault.value_or(fault);
    node.storage_fault->is_repeated = fault.is_repeated;
  }
  return decide_without_storage(situation);
}

// Precondition: the driver is too small, and has no successor.
RecoveryDecision decide_without_memory(const RecoverySituation& situation) {
  constexpr const char* kReason =
      "it needs more memory than its driver has, and waits for a larger node";
  std::vector<NodeId> awaited_ids;
  bool is_stopping = false;
  for (NodeId node_id = 0; node_id < situation.nodes.size(); ++node_id) {
    const NodeCondition& node = situation.nodes[node_id];
    if (node.is_removed || !has_memory(situation, node) ||
        (node.storage_fault && situation.fallback_delay))
      continue;
    awaited_ids.push_back(node_id);
    is_stopping |= node.is_stopping;
  }
  if (situation.fallback_delay) {
    if (awaited_ids.empty() || situation.memory_wait_time >= *situation.fallback_delay) return {};
    return {RecoveryAction::kWaitForRestart, kReason};
  }
  if (awaited_ids.empty()) return {RecoveryAction::kFail, situation.memory_error};
  if (situation.memory_wait_time < kAbsentNodeTimeout)
    return {is_stopping ? RecoveryAction::kWaitForRestart : RecoveryAction::kWaitForLargerNode,
            kReason};
  constexpr int kMaxListedNodeCount = 8;
  return {
      RecoveryAction::kFail,
      fmt::format(
          "the job needs more memory than any running node has, and has waited {} minutes for node "
          "{}{}; start a larger node or raise --memory, and submit the puzzle again",
          kAbsentNodeTimeout.count(),
          fmt::join(awaited_ids | std::views::take(kMaxListedNodeCount), " or "),
          std::ssize(awaited_ids) > kMaxListedNodeCount ? " or others" : "")};
}

}  // namespace

RecoveryDecision decide_recovery(const RecoverySituation& situation) {
  if (situation.lacks_room && !situation.nodes.at(situation.driver_id).is_stopping) {
    RecoveryDecision decision = decide_without_room(situation);
    if (decision.action != RecoveryAction::kFail) return decision;
  }
  if (std::vector<NodeId> node_ids = list_successors(situation); !node_ids.empty())
    return {.action = RecoveryAction::kHandOver, .successor_ids = std::move(node_ids)};
  const NodeCondition& driver = situation.nodes[situation.driver_id];
  if (!has_memory(situation, driver)) {
    RecoveryDecision decision = decide_without_memory(situation);
    if (decision.action != RecoveryAction::kRun) return decision;
  }
  if (driver.storage_fault && !situation.can_driver_idle) return decide_without_storage(situation);
  if (situation.mismatch_count < kMaxMismatchCount) return {};
  return {RecoveryAction::kFail,
          fmt::format("{} attempts without progress have failed a consistency check ({}); this is "
                      "a hardware fault or a bug in neroli",
                      situation.mismatch_count, situation.mismatch_detail)};
}

// A replay also reads and sends logged input, and has neither balancing nor a lookahead. See
// journal/streamed-replay.md.
std::uint64_t estimate_cost(const Resumption& resumption) {
  return resumption.repeated_work + resumption.replayed_work + (resumption.replayed_work / 2);
}

std::size_t choose_resumption(std::span<const Resumption> resumptions, std::uint64_t min_saving) {
  const auto cheapest = std::ranges::min_element(resumptions, {}, estimate_cost);
  const std::uint64_t saving = estimate_cost(resumptions.front()) - estimate_cost(*cheapest);
  return saving > min_saving ? cheapest - resumptions.begin() : 0;
}

}  // namespace neroli
