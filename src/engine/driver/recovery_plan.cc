#include "engine/driver/recovery_plan.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/probe.h"
#include "engine/algorithm/search_state.h"
#include "engine/balance/partition_plan.h"

namespace neroli {
namespace {

// Returns the members of `state` by slot, then the other nodes that have replied.
std::vector<NodeId> list_members_first(const wire::SearchState& state,
                                       const InviteReplies& replies) {
  std::vector<NodeId> node_ids = list_member_node_ids(state);
  const std::set<NodeId> member_ids(node_ids.begin(), node_ids.end());
  for (const auto& [node_id, reply] : replies) {
    if (!member_ids.contains(node_id)) node_ids.push_back(node_id);
  }
  return node_ids;
}

}  // namespace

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

bool may_lack_shards(const InviteReplies& replies, const std::optional<wire::SearchState>& manifest,
                     const wire::SearchState& state) {
  const std::uint64_t progress = manifest ? manifest->pending_checkpoint().progress() : 0;
  // A new driver knows the confirmed checkpoints only from the manifests.
  const bool lacks_manifest = !manifest && state.progress() == 0;
  for (const auto& [node_id, reply] : replies) {
    for (const wire::ShardDescription& shard : reply.shards()) {
      if (lacks_manifest || get_confirmed_progress(shard.manifest()) > progress) return true;
    }
  }
  return get_confirmed_progress(state) > progress;
}

SumList recover_counters(const InviteReplies& replies, SumList known_counters,
                         std::uint32_t earlier_driver_count) {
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
  recovery_count = std::max<std::uint64_t>(recovery_count + 1, earlier_driver_count);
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
  const std::vector<NodeId> node_ids = list_members_first(state, replies);

  std::vector<std::vector<Slot>> holders(checkpoint.shard_count());
  for (Slot slot = 0; slot < node_ids.size(); ++slot) {
    for (const wire::ShardDescription& shard : replies.at(node_ids[slot]).shards()) {
      if (shard.set().id() == checkpoint.id()) holders.at(shard.index()).push_back(slot);
    }
  }

  LoadPlan plan;
  plan.copies.set_set_id(checkpoint.id());
  plan.join.set_checkpoint_id(checkpoint.id());
  *plan.join.mutable_state() = state;
  *plan.join.mutable_partition_plan() =
      encode_partition_plan(create_load_partition_plan(width, node.node_count, node.tuning));
  plan.loader_ids.assign(node_ids.begin(), node_ids.begin() + width);
  std::vector<std::uint32_t> shard_counts(node_ids.size());
  const auto rank_loader = [&](Slot slot) {
    return std::pair(slot < first_slot || slot >= width, shard_counts[slot]);
  };
  // Returns each source slot with each loader slot that it has reached.
  const auto list_checked_links = [&](const std::vector<Slot>& sources) {
    std::vector<std::pair<Slot, Slot>> links;
    for (const Slot source : sources) {
      for (const NodeId node_id : replies.at(node_ids[source]).reachable_node_ids()) {
        const auto slot =
            static_cast<Slot>(std::ranges::find(node_ids, node_id) - node_ids.begin());
        if (slot >= first_slot && slot < width) links.emplace_back(source, slot);
      }
    }
    return links;
  };
  for (std::uint32_t index = 0; index < holders.size(); ++index) {
    Slot loader = std::ranges::min(holders[index], {}, rank_loader);
    if (rank_loader(loader).first) {
      // Without a link check, a slot in the source's column is best: their connection is open.
      Slot source = loader;
      loader = std::max(source % width, first_slot);
      if (const auto links = list_checked_links(holders[index]); !links.empty()) {
        std::tie(source, loader) = std::ranges::min(
            links, {}, [&](const auto& link) { return shard_counts[link.second]; });
      }
      wire::ShardCopy& copy = *plan.copies.add_copies();
      copy.set_index(index);
      copy.set_source_id(node_ids[source]);
      copy.set_destination_id(node_ids[loader]);
    }
    ++shard_counts[loader];
    plan.join.add_shard_loaders(loader);
  }
  return plan;
}

}  // namespace neroli
