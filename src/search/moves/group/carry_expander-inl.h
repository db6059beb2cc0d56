// One flood fill on a GroupGraph finds the moves of one group in all keys, whatever its stop in
// each. Highway includes this file once per target.

#if defined(NEROLI_SEARCH_CARRY_EXPANDER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEROLI_SEARCH_CARRY_EXPANDER_INL_H
#undef NEROLI_SEARCH_CARRY_EXPANDER_INL_H
#else
#define NEROLI_SEARCH_CARRY_EXPANDER_INL_H
#endif

#include <hwy/highway.h>

#include <algorithm>
#include <ranges>
#include <vector>

#include "search/moves/group/carry_encoder-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

class CarryExpander {
 public:
  CarryExpander(const BoardLayout& layout, const GroupTables& tables, const GroupPlan& plan)
      : decoder_(layout, tables, plan),
        tables_(tables),
        plan_(plan),
        piece_count_(layout.piece_count),
        encoder_(layout, tables, plan, decoder_) {
    std::size_t node_count = 0;
    std::size_t conjunction_count = 0;
    for (const GroupPlan::Group& group : plan.groups) {
      node_count = std::max(node_count, group.graph.anchors.size());
      conjunction_count = std::max(conjunction_count, group.graph.conjunctions.size());
    }
    conditions_.resize(tables.zones.get_zone_count() + conjunction_count);
    for (std::vector<StoredMask>* masks : {&pending_, &starts_, &reached_})
      masks->resize(node_count);
    is_open_.resize(node_count);
  }

  static constexpr std::size_t kMinKeyCount = SuccessorRowBuffer::kFlushRowCount;

  // Decodes `keys`, unless it returns false because the group generator is probably faster.
  bool try_decode_batch(std::span<const KeyWord> keys) {
    // The group generator's time per key and piece, in vector operations (journal/rule-speed.md).
    constexpr std::size_t kScalarPieceCost = 48;
    decoder_.decode_keys(keys);
    present_groups_.clear();
    std::size_t cost = 0;
    for (const GroupPlan::Group& group : plan_.groups) {
      const GroupPlan::Kind& kind = plan_.kinds[group.member_kinds.front()];
      const bool is_present = group.members.size() == 1 || is_group_present(group);
      if (!is_present) continue;
      present_groups_.push_back(&group);
      for (const std::size_t class_index : kind.class_indices) {
        cost += tables_.classes[class_index].pieces.count *
                (tables_.zones.get_zone_count() + group.graph.conjunctions.size() +
                 (4 * group.graph.anchors.size()) + (4 * group.graph.stop_count));
      }
    }
    return cost * KeyMask::kVectorCount <=
           decoder_.get_batch().get_key_count() * piece_count_ * kScalarPieceCost;
  }

  MoveGenerator::Expansion expand_batch(std::size_t word_limit,
                                        const MoveGenerator::SuccessorSink& sink) {
    encoder_.get_buffer().start_batch(word_limit, sink);
    for (const GroupPlan::Group* group : present_groups_) {
      for (const std::size_t class_index : plan_.kinds[group->member_kinds.front()].class_indices)
        add_class_moves(*group, class_index);
    }
    return {encoder_.get_buffer().finish_batch(), decoder_.find_goal_keys()};
  }

 private:
  // Returns the keys of `keys` that have the group's carried pieces as at its stop `stop`.
  [[nodiscard]] HWY_INLINE KeyMask select_carried(const GroupPlan::Group& group, std::size_t stop,
                                                  KeyMask keys) const {
    for (const std::uint16_t placement : group.get_placements(stop).subspan(1))
      keys = keys & load_mask(decoder_.get_kind_mask(placement));
    return keys;
  }

  [[nodiscard]] bool is_group_present(const GroupPlan::Group& group) const {
    for (std::size_t stop = 0; stop < group.graph.stop_count; ++stop) {
      const KeyMask keys = load_mask(decoder_.get_kind_mask(group.get_placements(stop).front()));
      if (!select_carried(group, stop, keys).is_empty()) return true;
    }
    return false;
  }

  // A key can have the group once per piece of the carrier's class. Each pass takes the first.
  void add_class_moves(const GroupPlan::Group& group, std::size_t class_index) {
    const GroupGraph& graph = group.graph;
    const GroupTables::Anchor* const anchors = tables_.classes[class_index].anchors.data();
    for (std::size_t stop = 0; stop < graph.stop_count; ++stop) {
      const StoredMask& keys =
          decoder_.get_class_mask(class_index, anchors[graph.anchors[stop]].rank);
      store_mask(select_carried(group, stop, load_mask(keys)), pending_[stop]);
    }
    for (std::size_t pass = 0; pass < tables_.classes[class_index].pieces.count; ++pass) {
      KeyMask taken = create_empty_mask();
      for (std::size_t stop = 0; stop < graph.stop_count; ++stop) {
        const KeyMask pending = load_mask(pending_[stop]);
        store_mask(pending.remove_keys(taken), starts_[stop]);
        store_mask(pending & taken, pending_[stop]);
        taken = taken | pending;
      }
      if (taken.is_empty()) return;
      find_open_nodes(group, taken);
      for (const std::vector<GroupGraph::Edge>& edges : graph.edge_lists) {
        find_moves(graph, edges);
        encoder_.add_moves(group, class_index, starts_.data(), reached_.data());
      }
    }
  }

  // Computes the conditions for `keys`, which have the group on starts_.
  HWY_NOINLINE void find_open_nodes(const GroupPlan::Group& group, const KeyMask& keys) {
    const GroupGraph& graph = group.graph;
    StoredMask* const conditions = conditions_.data();
    StoredMask* output = conditions;
    for (const StoredMask& covered : decoder_.get_zone_masks())
      store_mask(keys.remove_keys(load_mask(covered)), *output++);
    for (std::size_t stop = 0; stop < graph.stop_count; ++stop) {
      const KeyMask starts = load_mask(starts_[stop]);
      if (starts.is_empty()) continue;
      for (const std::uint16_t placement : group.get_placements(stop)) {
        for (const std::uint16_t zone : plan_.zones_by_placement[placement])
          add_keys(starts, conditions[zone]);
      }
    }
    for (const auto& [first, second, third, fourth] : graph.conjunctions) {
      store_mask(load_mask(conditions[first]) & load_mask(conditions[second]) &
                     load_mask(conditions[third]) & load_mask(conditions[fourth]),
                 *output++);
    }
    std::uint8_t* is_open = is_open_.data();
    for (const std::uint16_t condition : graph.free_conditions)
      *is_open++ = load_mask(conditions[condition]).is_empty() ? 0 : 1;
  }

  // Sets reached_, which may include starts_.
  HWY_NOINLINE void find_moves(const GroupGraph& graph, std::span<const GroupGraph::Edge> edges) {
    open_edges_.resize(edges.size());
    GroupGraph::Edge* const first_edge = open_edges_.data();
    GroupGraph::Edge* last_edge = first_edge;
    const std::uint8_t* const is_open = is_open_.data();
    for (const GroupGraph::Edge edge : edges) {
      *last_edge = edge;
      last_edge += is_open[edge.first_node] & is_open[edge.second_node];
    }
    const std::span open_edges(first_edge, last_edge);
    StoredMask* const reached = reached_.data();
    for (std::size_t stop = 0; stop < graph.stop_count; ++stop)
      store_mask(load_mask(starts_[stop]), reached[stop]);
    fill_masks({reached + graph.stop_count, reached + graph.anchors.size()}, create_empty_mask());

    const bool is_step = tables_.next_directions[kDown] == 0;
    const StoredMask* const conditions = conditions_.data();
    const std::uint16_t* const free_conditions = graph.free_conditions.data();
    KeyMask changed = create_empty_mask();
    const auto take_step = [&](const StoredMask& source, std::size_t node) NEROLI_INLINE_LAMBDA {
      const KeyMask old_keys = load_mask(reached[node]);
      const KeyMask keys = load_mask(source) & load_mask(conditions[free_conditions[node]]);
      changed = changed | keys.remove_keys(old_keys);
      store_mask(old_keys | keys, reached[node]);
    };
    if (is_step) {
      for (const auto [first, second] : open_edges) {
        if (first < graph.stop_count) take_step(starts_[first], second);
        if (second < graph.stop_count) take_step(starts_[second], first);
      }
      return;
    }
    for (const auto [first, second] : open_edges) take_step(reached[first], second);
    while (true) {
      changed = create_empty_mask();
      for (const auto [first, second] : open_edges | std::views::reverse)
        take_step(reached[second], first);
      if (changed.is_empty() || tables_.next_directions[kDown] != kAllDirections) return;
      changed = create_empty_mask();
      for (const auto [first, second] : open_edges) take_step(reached[first], second);
      if (changed.is_empty()) return;
    }
  }

  GroupDecoder decoder_;
  const GroupTables& tables_;
  const GroupPlan& plan_;
  std::size_t piece_count_;
  CarryEncoder encoder_;
  std::vector<const GroupPlan::Group*> present_groups_;

  std::vector<StoredMask> conditions_;
  // By node of the current graph.
  std::vector<StoredMask> pending_;  // The keys that have the group there in a later pass.
  std::vector<StoredMask> starts_;
  std::vector<StoredMask> reached_;
  std::vector<std::uint8_t> is_open_;  // Whether the node is free in any key.
  std::vector<GroupGraph::Edge> open_edges_;
};

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
