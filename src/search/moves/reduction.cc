#include "search/moves/reduction.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "puzzle/position.h"

namespace neroli {
namespace {

// A breadth-first search tree over the anchors of one piece.
struct AnchorNode {
  std::uint32_t distance = 0;
  CellIndex parent = 0;  // The least one.
};
using AnchorTree = std::map<CellIndex, AnchorNode>;

// Finds the implicit anchors of one piece. An anchor is private if it is not the start, and no
// other piece can cover any of its cells.
class ImplicitAnchorFinder {
 public:
  ImplicitAnchorFinder(const Puzzle& puzzle, const RuleTable& rules, const PieceView& piece,
                       const BoardMask& anchors, const BoardMask& shared_cells)
      : puzzle_(puzzle), rules_(rules), piece_(piece), anchors_(anchors) {
    const BoardMask shape = create_shape_mask(puzzle, *piece.piece_class);
    for (std::size_t anchor = 0; anchor < puzzle.terrain.size(); ++anchor) {
      private_anchors_[anchor] = anchors[anchor] && anchor != piece.piece->start_anchor &&
                                 ((shape << anchor) & shared_cells).none();
    }
  }

  [[nodiscard]] std::vector<ImplicitAnchor> list_anchors() const {
    std::vector<ImplicitAnchor> anchors;
    BoardMask unvisited = private_anchors_;
    for (std::size_t anchor = 0; anchor < puzzle_.terrain.size(); ++anchor) {
      if (!unvisited[anchor]) continue;
      const AnchorTree component = search_private_anchors(anchor, /*slides=*/false);
      for (const auto& [member, node] : component) unvisited.reset(member);
      add_component(component, anchors);
    }
    std::ranges::sort(anchors, {}, &ImplicitAnchor::anchor);
    return anchors;
  }

 private:
  [[nodiscard]] std::optional<CellIndex> take_step(CellIndex anchor, Direction direction) const {
    return rules_.take_step(piece_.class_index, anchor, direction);
  }

  // A move is one step, or with `slides` any number in one direction.
  [[nodiscard]] AnchorTree search_private_anchors(CellIndex root, bool slides) const {
    AnchorTree tree{{root, {0, root}}};
    std::vector<CellIndex> queue{root};
    for (std::size_t index = 0; index < queue.size(); ++index) {
      const AnchorNode child{tree[queue[index]].distance + 1, queue[index]};
      for (const Direction direction : kStepDirections) {
        for (auto next = take_step(child.parent, direction); next && private_anchors_[*next];
             next = slides ? take_step(*next, direction) : std::nullopt) {
          const auto [entry, is_new] = tree.try_emplace(*next, child);
          if (is_new) queue.push_back(*next);
          AnchorNode& node = entry->second;
          if (node.distance == child.distance) node.parent = std::min(node.parent, child.parent);
        }
      }
    }
    return tree;
  }

  // Returns the steps into `component`, as pairs of the inner and the outer anchor, ascending.
  [[nodiscard]] std::vector<std::pair<CellIndex, CellIndex>> list_entering_steps(
      const AnchorTree& component) const {
    std::vector<std::pair<CellIndex, CellIndex>> steps;
    for (const auto& [anchor, node] : component) {
      for (const Direction direction : kStepDirections) {
        const std::optional<CellIndex> outer = take_step(anchor, direction);
        if (outer && anchors_[*outer] && !private_anchors_[*outer])
          steps.emplace_back(anchor, *outer);
      }
    }
    return steps;
  }

  void add_component(const AnchorTree& component, std::vector<ImplicitAnchor>& anchors) const {
    const auto steps = list_entering_steps(component);
    const auto [entrance, outer_anchor] = steps.front();
    const bool slides = puzzle_.metric == Metric::kSlide;
    if (slides && steps.size() > 1) return;
    if (puzzle_.metric == Metric::kStep && steps.back().first != entrance) return;
    const AnchorTree tree = search_private_anchors(slides ? outer_anchor : entrance, slides);
    // The stored anchors must connect all entrances.
    std::set<CellIndex> stored_anchors;
    for (auto [anchor, outer] : steps) {
      while (stored_anchors.insert(anchor).second) anchor = tree.at(anchor).parent;
    }
    for (const auto& [anchor, node] : tree) {
      if (stored_anchors.contains(anchor) || !component.contains(anchor)) continue;
      const std::uint32_t delay =
          puzzle_.metric == Metric::kPiece ? 0 : node.distance - tree.at(entrance).distance;
      anchors.push_back({anchor, entrance, delay, node.parent, can_be_goal(anchor)});
    }
  }

  [[nodiscard]] bool can_be_goal(CellIndex anchor) const {
    return std::ranges::any_of(puzzle_.goals, [&](const Goal& goal) {
      return std::ranges::all_of(goal.placements, [&](const GoalPlacement& placement) {
        return placement.class_index != piece_.class_index ||
               std::ranges::count(placement.anchors, anchor) > 0;
      });
    });
  }

  const Puzzle& puzzle_;
  const RuleTable& rules_;
  PieceView piece_;
  const BoardMask& anchors_;
  BoardMask private_anchors_;
};

}  // namespace

const ImplicitAnchor* Reduction::find_anchor(const Position& position) const {
  const auto found =
      std::ranges::equal_range(anchors, position[piece_index], {}, &ImplicitAnchor::anchor);
  return found.empty() ? nullptr : &found.front();
}

std::uint32_t Reduction::get_delay(const Position& position) const {
  const ImplicitAnchor* anchor = find_anchor(position);
  return anchor == nullptr ? 0 : anchor->delay;
}

std::optional<Reduction> find_reduction(const Puzzle& puzzle, const RuleTable& rules,
                                        const std::vector<BoardMask>& anchors) {
  if (!rules.is_supported_by(kReductionRules)) return std::nullopt;
  const std::vector<PieceView> pieces = list_pieces(puzzle);
  BoardMask coverable_cells;
  BoardMask shared_cells;
  for (std::size_t index = 0; index < pieces.size(); ++index) {
    BoardMask cells;
    for (const CellOffset offset : pieces[index].piece_class->shape) {
      cells |= anchors[index] << ((offset.row * puzzle.column_count) + offset.column);
    }
    shared_cells |= coverable_cells & cells;
    coverable_cells |= cells;
  }
  Reduction best;
  for (std::size_t index = 0; index < pieces.size(); ++index) {
    if (pieces[index].piece_class->pieces.size() > 1) continue;
    std::vector<ImplicitAnchor> found =
        ImplicitAnchorFinder(puzzle, rules, pieces[index], anchors[index], shared_cells)
            .list_anchors();
    if (found.size() > best.anchors.size()) best = {index, std::move(found)};
  }
  return best.anchors.empty() ? std::nullopt : std::optional(std::move(best));
}

}  // namespace neroli
