#include "engine/recovery_plan.h"

#include <algorithm>

#include "base/probe.h"
#include "engine/layout.h"

namespace neroli {

std::optional<wire::SearchState> choose_checkpoint(const InviteReplies& replies,
                                                   bool is_solution_known,
                                                   const std::set<std::uint64_t>& rejected_ids) {
  std::map<std::uint64_t, std::set<std::uint32_t>> indices_by_set;
  std::multimap<std::uint64_t, const wire::SearchState*, std::greater<>> manifests_by_progress;
  for (const auto& [node_id, reply] : replies) {
    for (const wire::ShardDescription& shard : reply.shards()) {
      indices_by_set[shard.set().id()].insert(shard.index());
      if (shard.has_manifest() && !rejected_ids.contains(shard.set().id())) {
        manifests_by_progress.emplace(shard.set().progress(), &shard.manifest());
      }
    }
  }
  const auto is_whole = [&](const wire::ShardSet& set) {
    return indices_by_set[set.id()].size() == set.shard_count();
  };
  for (const auto& [progress, manifest] : manifests_by_progress) {
    const auto& layers = manifest->trace_layers();
    const bool is_traceable = is_solution_known || !manifest->solution_keys().empty() ||
                              std::all_of(layers.begin(), layers.end(), is_whole);
    if (is_whole(manifest->pending_checkpoint()) && is_traceable) return *manifest;
    record_probe("engine.skip_incomplete_checkpoint");
  }
  return std::nullopt;
}

SumList recover_counters(const InviteReplies& replies, SumList known_counters) {
  const auto get_expanded_count = [](const SumList& counters) {
    return get_sum(counters, kExpandedCounter);
  };
  // The totals with the most expansions can be an earlier driver's, which has fewer recoveries.
  std::uint64_t recovery_count = get_sum(known_counters, kRecoveryCounter);
  const auto keep_newer = [&](const SumList& counters) {
    recovery_count = std::max(recovery_count, get_sum(counters, kRecoveryCounter));
    if (get_expanded_count(counters) > get_expanded_count(known_counters))
      known_counters = counters;
  };
  for (const auto& [node_id, reply] : replies) {
    keep_newer(reply.counters());
    // The nodes that saw a checkpoint's totals may all have restarted since.
    for (const wire::ShardDescription& shard : reply.shards()) {
      keep_newer(shard.manifest().counters());
    }
  }
  add_sum(known_counters, kRecoveryCounter,
          recovery_count - get_sum(known_counters, kRecoveryCounter));
  // The report of a node with older totals is already part of the newest ones.
  const std::uint64_t expanded_count = get_expanded_count(known_counters);
  for (const auto& [node_id, reply] : replies) {
    if (get_expanded_count(reply.counters()) == expanded_count) {
      add_sums(known_counters, reply.unreported_counters());
    }
  }
  return known_counters;
}

LoadPlan plan_checkpoint_load(const wire::SearchState& state, const InviteReplies& replies,
                              const NodeResources& node) {
  const wire::ShardSet& checkpoint = state.pending_checkpoint();
  const std::uint32_t min_width = state.is_driver_diskless() ? 2 : 1;
  const std::uint32_t width = round_down_width(
      std::min<std::uint32_t>(std::max(checkpoint.shard_count(), min_width), state.members_size()),
      node.node_count, node.tuning);
  const Slot first_slot = std::min(min_width, width) - 1;

  std::vector<std::vector<Slot>> holders(checkpoint.shard_count());
  for (int slot = 0; slot < state.members_size(); ++slot) {
    for (const wire::ShardDescription& shard : replies.at(state.members(slot).node_id()).shards()) {
      if (shard.set().id() == checkpoint.id()) holders.at(shard.index()).push_back(slot);
    }
  }

  LoadPlan plan;
  plan.copies.set_set_id(checkpoint.id());
  plan.join.set_checkpoint_id(checkpoint.id());
  *plan.join.mutable_state() = state;
  *plan.join.mutable_layout() =
      encode_layout(create_load_layout(width, node.node_count, node.tuning));
  std::vector<std::uint32_t> shard_counts(state.members_size());
  const auto rank_loader = [&](Slot slot) {
    return std::pair(slot < first_slot || slot >= width, shard_counts[slot]);
  };
  for (std::uint32_t index = 0; index < holders.size(); ++index) {
    Slot loader = std::ranges::min(holders[index], {}, rank_loader);
    if (rank_loader(loader).first) {
      wire::ShardCopy& copy = *plan.copies.add_copies();
      copy.set_index(index);
      copy.set_source_id(state.members(static_cast<int>(loader)).node_id());
      loader = std::max(loader % width, first_slot);
      copy.set_destination_id(state.members(static_cast<int>(loader)).node_id());
    }
    ++shard_counts[loader];
    plan.join.add_shard_loaders(loader);
  }
  return plan;
}

}  // namespace neroli
