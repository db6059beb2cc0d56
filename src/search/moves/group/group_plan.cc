#include "search/moves/group/group_plan.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <utility>

#include "search/moves/key_batch.h"

namespace neroli {
namespace {

// A mask of keys takes 128 bytes of each generator.
constexpr std::size_t kMaxPlacementCount = 2048;
// Bounds the time of planning: the zones of all stops of all groups.
constexpr std::size_t kMaxStopZoneCount = 1 << 18;
// The same for the nodes and conjunctions of all graphs.
constexpr std::size_t kMaxGraphSize = 1 << 16;

class GroupPlanner {
 public:
  explicit GroupPlanner(const GroupTables& tables) : tables_(tables) {}

  std::optional<GroupPlan> build_plan() && {
    plan_.first_class_placements.push_back(0);
    for (const GroupTables::Class& table : tables_.classes) {
      plan_.first_class_placements.push_back(plan_.first_class_placements.back() +
                                             table.cell_by_rank.size());
    }
    if (plan_.first_class_placements.back() > kMaxPlacementCount) return std::nullopt;
    for (std::size_t index = 0; index < tables_.classes.size(); ++index) add_to_kind(index);
    if (tables_.is_push) {
      for (const Direction direction : kStepDirections) add_push_tables(direction);
    } else if (!add_carried_groups()) {
      return std::nullopt;
    }
    for (const GroupTables::GoalTest& test : tables_.goals) add_goal(test);
    return std::move(plan_);
  }

 private:
  using ZoneList = std::vector<std::uint16_t>;

  [[nodiscard]] const GroupTables::Class& get_table(const GroupPlan::Kind& kind) const {
    return tables_.classes[kind.class_indices.front()];
  }

  void add_to_kind(std::size_t class_index) {
    const GroupTables::Class& table = tables_.classes[class_index];
    const auto is_alike = [](const GroupTables::Anchor& left, const GroupTables::Anchor& right) {
      return left.steps == right.steps && left.is_stop == right.is_stop;
    };
    const auto match = std::ranges::find_if(plan_.kinds, [&](const GroupPlan::Kind& kind) {
      return get_table(kind).covered_zones == table.covered_zones &&
             get_table(kind).pocket_zones == table.pocket_zones &&
             std::ranges::equal(get_table(kind).anchors, table.anchors, is_alike);
    });
    const std::size_t kind_index = match - plan_.kinds.begin();
    if (match == plan_.kinds.end()) {
      plan_.kinds.push_back({{}, plan_.placements.size(), {}});
      unused_piece_counts_.push_back(0);
      for (const CellIndex anchor : table.cell_by_rank) {
        plan_.placements.push_back({static_cast<std::uint16_t>(kind_index), anchor});
        plan_.zones_by_placement.push_back(tables_.list_covered_zones(class_index, anchor));
      }
    }
    plan_.kinds[kind_index].class_indices.push_back(class_index);
    unused_piece_counts_[kind_index] += table.pieces.count;
    kind_by_class_.push_back(kind_index);
  }

  [[nodiscard]] std::size_t find_placement(const GroupPiece& member, CellIndex anchor) const {
    return plan_.kinds[kind_by_class_[member.class_index]].first_placement +
           tables_.classes[member.class_index].anchors[anchor + member.offset].rank;
  }

  void add_push_tables(Direction direction) {
    const int distance = tables_.step_distances[direction];
    for (GroupPlan::Kind& kind : plan_.kinds) {
      const std::size_t class_index = kind.class_indices.front();
      const std::vector<GroupTables::Anchor>& anchors = get_table(kind).anchors;
      kind.entered_zones.resize(anchors.size());
      for (std::size_t anchor = 0; anchor < anchors.size(); ++anchor) {
        if (((anchors[anchor].steps >> direction) & 1) == 0) continue;
        std::ranges::set_difference(tables_.list_covered_zones(class_index, anchor + distance),
                                    tables_.list_covered_zones(class_index, anchor),
                                    std::back_inserter(kind.entered_zones[anchor][direction]));
      }
    }
    std::vector<std::uint16_t>& order = plan_.push_orders[direction];
    order.resize(plan_.placements.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::stable_sort(order, std::greater(), [&](std::uint16_t placement) {
      return plan_.placements[placement].anchor * distance;
    });
  }

  // This and the next three functions return false if the plan exceeds a limit.
  bool add_carried_groups() {
    for (const auto [kind_index, anchor] : plan_.placements) {
      if (!add_carrier_stop(plan_.kinds[kind_index].class_indices.front(), anchor)) return false;
    }
    return std::ranges::all_of(
        stops_by_members_, [&](const auto& entry) { return add_group(entry.first, entry.second); });
  }

  bool add_carrier_stop(std::size_t class_index, CellIndex anchor) {
    const std::vector<std::uint64_t>& pockets = tables_.classes[class_index].pocket_zones;
    std::vector<GroupPiece> candidates;
    if (!pockets.empty()) {
      const ZoneList pocket = tables_.zones.list_zones(pockets, anchor);
      for (const GroupPlan::Kind& kind : plan_.kinds) {
        std::size_t placement = kind.first_placement;
        for (const CellIndex stop : get_table(kind).cell_by_rank) {
          if (std::ranges::includes(pocket, plan_.zones_by_placement[placement++]))
            candidates.push_back({kind.class_indices.front(), stop - anchor});
        }
      }
    }
    std::vector<GroupPiece> members;
    return add_subsets(anchor, members, {}, {class_index, 0}, candidates);
  }

  // Adds `anchor` as a stop of `members`, `member` and each subset of `candidates` that can be in
  // one position. `zones` are those of `members`.
  bool add_subsets(CellIndex anchor, std::vector<GroupPiece>& members, const ZoneList& zones,
                   const GroupPiece& member, std::span<const GroupPiece> candidates) {
    std::size_t& unused_piece_count = unused_piece_counts_[kind_by_class_[member.class_index]];
    const ZoneList& member_zones = plan_.zones_by_placement[find_placement(member, anchor)];
    ZoneList all_zones;
    std::ranges::set_union(zones, member_zones, std::back_inserter(all_zones));
    stop_zone_count_ += all_zones.size();
    if (stop_zone_count_ > kMaxStopZoneCount) return false;
    if (unused_piece_count == 0 || all_zones.size() < zones.size() + member_zones.size())
      return true;
    --unused_piece_count;
    members.push_back(member);
    stops_by_members_[members].push_back(anchor);
    for (std::size_t index = 0; index < candidates.size(); ++index) {
      if (!add_subsets(anchor, members, all_zones, candidates[index],
                       candidates.subspan(index + 1)))
        return false;
    }
    members.pop_back();
    ++unused_piece_count;
    return true;
  }

  bool add_group(const std::vector<GroupPiece>& members, std::span<const CellIndex> stops) {
    if (stops.size() == 1) return true;
    std::optional<GroupGraph> graph = build_group_graph(tables_, members, stops);
    if (!graph) return false;
    GroupPlan::Group group{members, {}, *std::move(graph), {}};
    graph_size_ += group.graph.anchors.size() + group.graph.conjunctions.size();
    for (const GroupPiece& member : members)
      group.member_kinds.push_back(kind_by_class_[member.class_index]);
    for (const CellIndex anchor : stops) {
      for (const GroupPiece& member : members)
        group.member_placements.push_back(
            static_cast<std::uint16_t>(find_placement(member, anchor)));
    }
    if (!group.graph.edge_lists.empty()) plan_.groups.push_back(std::move(group));
    return graph_size_ <= kMaxGraphSize;
  }

  void add_goal(const GroupTables::GoalTest& test) {
    GroupPlan::Goal& goal = plan_.goals.emplace_back();
    goal.empty_zones = tables_.zones.list_zones(test.empty_zones, 0);
    for (const GroupTables::GoalTest::Placement& required : test.placements) {
      std::vector<std::uint16_t>& placements = goal.placements.emplace_back();
      for (std::size_t index = 0; index < tables_.classes.size(); ++index) {
        const GroupTables::Class& table = tables_.classes[index];
        if (std::ranges::count(required.pieces, table.pieces.first_index) == 0) continue;
        for (std::size_t rank = 0; rank < table.cell_by_rank.size(); ++rank) {
          if (required.anchors[table.cell_by_rank[rank]])
            placements.push_back(
                static_cast<std::uint16_t>(plan_.first_class_placements[index] + rank));
        }
      }
    }
  }

  const GroupTables& tables_;
  GroupPlan plan_;
  std::vector<std::size_t> kind_by_class_;
  std::vector<std::size_t> unused_piece_counts_;  // By kind: those that are not in `members`.
  std::map<std::vector<GroupPiece>, std::vector<CellIndex>> stops_by_members_;
  std::size_t stop_zone_count_ = 0;
  std::size_t graph_size_ = 0;
};

}  // namespace

const GroupPlan* LazyGroupPlan::get_plan() const {
  if (layout_.key_word_count > KeyBatch::kMaxJoinedWordCount ||
      (tables_.is_push && layout_.piece_count > GroupPlan::kMaxPushedPieceCount))
    return nullptr;
  std::call_once(once_flag_, [&] { plan_ = GroupPlanner(tables_).build_plan(); });
  return plan_ ? &*plan_ : nullptr;
}

}  // namespace neroli
