#include "search/moves/group/group_graph.h"

#include <algorithm>
#include <bitset>
#include <map>
#include <set>
#include <utility>

namespace neroli {
namespace {

using IndexList = std::vector<std::uint16_t>;
using ZoneBits = std::bitset<64 * ZoneMap::kWordCounts.back()>;

class GroupGraphBuilder {
 public:
  GroupGraphBuilder(const GroupTables& tables, std::span<const GroupPiece> members)
      : tables_(tables), members_(members) {}

  std::optional<GroupGraph> build_graph(std::span<const CellIndex> stops) && {
    for (const CellIndex anchor : stops) find_node(anchor);
    graph_.stop_count = stops.size();
    for (std::size_t node = 0; node < nodes_.size(); ++node) add_neighbors(node);
    if (tables_.next_directions[kDown] == kAllDirections) remove_redundant_nodes();
    for (Node& node : nodes_) {
      if (node.is_removed) continue;
      node.final_index = static_cast<std::uint16_t>(graph_.anchors.size());
      graph_.anchors.push_back(node.anchor);
      graph_.free_conditions.push_back(add_node_condition(node));
      if (graph_.conjunctions.size() > GroupGraph::kMaxConjunctionCount) return std::nullopt;
    }
    add_edges();
    return std::move(graph_);
  }

 private:
  struct Node {
    CellIndex anchor = 0;
    IndexList zones;  // Ascending.
    ZoneBits zone_bits;
    std::set<std::size_t> neighbors;
    bool is_removed = false;
    std::uint16_t final_index = 0;
  };

  std::size_t find_node(CellIndex anchor) {
    const auto [entry, is_new] = node_by_anchor_.try_emplace(anchor, nodes_.size());
    if (!is_new) return entry->second;
    Node& node = nodes_.emplace_back();
    node.anchor = anchor;
    for (const auto& [class_index, offset] : members_) {
      const IndexList zones = tables_.list_covered_zones(class_index, anchor + offset);
      node.zones.insert(node.zones.end(), zones.begin(), zones.end());
    }
    sort_indices(node.zones);
    for (const std::uint16_t zone : node.zones) node.zone_bits.set(zone);
    return entry->second;
  }

  void add_neighbors(std::size_t node) {
    const CellIndex anchor = nodes_[node].anchor;
    unsigned steps = kAllDirections;
    for (const auto& [class_index, offset] : members_)
      steps &= tables_.classes[class_index].anchors[anchor + offset].steps;
    for (const Direction direction : kStepDirections) {
      if (((steps >> direction) & 1) == 0) continue;
      const std::size_t neighbor =
          find_node(static_cast<CellIndex>(anchor + tables_.step_distances[direction]));
      nodes_[node].neighbors.insert(neighbor);
    }
  }

  void remove_redundant_nodes() {
    for (bool has_changed = true; std::exchange(has_changed, false);) {
      for (std::size_t index = graph_.stop_count; index < nodes_.size(); ++index)
        has_changed |= !nodes_[index].is_removed && try_remove_node(index);
    }
  }

  // Removes the node if each pair of its neighbors has a detour, or can get an edge because the
  // node is free whenever both are. The number of edges must not grow.
  bool try_remove_node(std::size_t index) {
    Node& node = nodes_[index];
    std::vector<std::pair<std::size_t, std::size_t>> new_edges;
    for (const std::size_t first : node.neighbors) {
      for (const std::size_t second : node.neighbors) {
        if (second >= first || nodes_[first].neighbors.contains(second)) continue;
        const ZoneBits end_zones = nodes_[first].zone_bits | nodes_[second].zone_bits;
        const ZoneBits blocking_zones = ~(end_zones | node.zone_bits);
        const auto is_detour = [&](std::size_t other) {
          return other != index && nodes_[second].neighbors.contains(other) &&
                 (nodes_[other].zone_bits & blocking_zones).none();
        };
        if (std::ranges::any_of(nodes_[first].neighbors, is_detour)) continue;
        if ((node.zone_bits & ~end_zones).any()) return false;
        new_edges.emplace_back(first, second);
      }
    }
    if (new_edges.size() > node.neighbors.size()) return false;
    for (const std::size_t neighbor : std::exchange(node.neighbors, {}))
      nodes_[neighbor].neighbors.erase(index);
    for (const auto& [first, second] : new_edges) {
      nodes_[first].neighbors.insert(second);
      nodes_[second].neighbors.insert(first);
    }
    node.is_removed = true;
    return true;
  }

  // Zones are numbered row by row, so nearby nodes share the conditions of consecutive zones.
  std::uint16_t add_node_condition(const Node& node) {
    IndexList run_conditions;
    IndexList run;
    for (const std::uint16_t zone : node.zones) {
      if (!run.empty() && run.back() + 1 != zone)
        run_conditions.push_back(add_condition(std::exchange(run, {})));
      run.push_back(zone);
    }
    run_conditions.push_back(add_condition(std::move(run)));
    return add_condition(std::move(run_conditions));
  }

  // Returns the conjunction of `conditions`. Precondition: they are not empty.
  std::uint16_t add_condition(IndexList conditions) {
    std::array<std::uint16_t, 4> operands{};
    for (std::size_t first = 0;; first += operands.size()) {
      const std::size_t count = std::min(operands.size(), conditions.size() - first);
      if (count == 1) return conditions.back();
      operands.fill(conditions[first]);
      std::copy_n(&conditions[first], count, operands.begin());
      const auto [entry, is_new] = condition_by_operands_.try_emplace(
          operands, tables_.zones.get_zone_count() + graph_.conjunctions.size());
      if (is_new) graph_.conjunctions.push_back(operands);
      if (first + count == conditions.size()) return entry->second;
      conditions.push_back(entry->second);
    }
  }

  void add_edges() {
    const int column_count = tables_.step_distances[kDown];
    const auto get_order = [&](std::uint16_t node) {
      const int anchor = graph_.anchors[node];
      return std::pair((anchor / column_count) + (anchor % column_count), anchor);
    };
    const bool is_slide = tables_.next_directions[kDown] == 1U << kDown;
    graph_.edge_lists.resize(is_slide ? 2 : 1);
    for (const Node& node : nodes_) {
      for (const std::size_t index : node.neighbors) {
        const Node& neighbor = nodes_[index];
        if (get_order(node.final_index) > get_order(neighbor.final_index)) continue;
        const bool is_vertical = neighbor.anchor - node.anchor == column_count;
        graph_.edge_lists[is_slide && is_vertical ? 1 : 0].push_back(
            {node.final_index, neighbor.final_index});
      }
    }
    std::erase_if(graph_.edge_lists, [](const auto& edges) { return edges.empty(); });
    for (std::vector<GroupGraph::Edge>& edges : graph_.edge_lists) {
      std::ranges::stable_sort(edges, {},
                               [&](GroupGraph::Edge edge) { return get_order(edge.first_node); });
    }
  }

  static void sort_indices(IndexList& indices) {
    std::ranges::sort(indices);
    indices.erase(std::ranges::unique(indices).begin(), indices.end());
  }

  const GroupTables& tables_;
  std::span<const GroupPiece> members_;
  std::vector<Node> nodes_;
  std::map<CellIndex, std::size_t> node_by_anchor_;
  std::map<std::array<std::uint16_t, 4>, std::uint16_t> condition_by_operands_;
  GroupGraph graph_;
};

}  // namespace

std::optional<GroupGraph> build_group_graph(const GroupTables& tables,
                                            std::span<const GroupPiece> members,
                                            std::span<const CellIndex> stops) {
  return GroupGraphBuilder(tables, members).build_graph(stops);
}

}  // namespace neroli
