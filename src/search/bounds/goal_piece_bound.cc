#include "search/bounds/goal_piece_bound.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "search/bounds/column_evaluator.h"

namespace neroli {
namespace {

struct ClassDistances {
  std::size_t first_piece_index = 0;  // In a Position.
  std::size_t piece_count = 0;
  std::vector<MoveBound> by_anchor;
};

// Returns the anchors of the class in all goals, or none if a goal does not name the class.
std::vector<CellIndex> list_class_goal_anchors(const Puzzle& puzzle, std::size_t class_index) {
  std::vector<CellIndex> anchors;
  for (const Goal& goal : puzzle.goals) {
    const auto placement =
        std::ranges::find(goal.placements, class_index, &GoalPlacement::class_index);
    if (placement == goal.placements.end()) return {};
    anchors.insert(anchors.end(), placement->anchors.begin(), placement->anchors.end());
  }
  return anchors;
}

// A move may end on any anchor here, which can only shorten a distance.
std::vector<MoveBound> compute_empty_board_distances(const RuleTable& rules,
                                                     std::size_t class_index,
                                                     const std::vector<CellIndex>& goal_anchors) {
  std::vector<MoveBound> distances(rules.get_cell_count(), kInfiniteBound);
  std::vector<CellIndex> queue;
  const auto visit_anchor = [&](CellIndex anchor, int distance) {
    if (distances[anchor] != kInfiniteBound) return;
    distances[anchor] = static_cast<MoveBound>(distance);
    queue.push_back(anchor);
  };
  for (const CellIndex anchor : goal_anchors) visit_anchor(anchor, 0);
  const Metric metric = rules.get_metric();
  for (std::size_t index = 0; index < queue.size(); ++index) {  // NOLINT(modernize-loop-convert)
    const CellIndex origin = queue[index];
    const int distance = metric == Metric::kPiece ? 1 : distances[origin] + 1;
    for (const Direction direction : kStepDirections) {
      std::optional<CellIndex> anchor = rules.take_step(class_index, origin, direction);
      for (; anchor; anchor = rules.take_step(class_index, *anchor, direction)) {
        visit_anchor(*anchor, distance);
        if (metric != Metric::kSlide && metric != Metric::kPush) break;
      }
    }
  }
  return distances;
}

struct GoalPieceTables {
  GoalPieceTables(const Puzzle& puzzle, RuleTable source_rules) : rules(std::move(source_rules)) {
    for (std::size_t class_index = 0; class_index < puzzle.classes.size(); ++class_index) {
      const std::size_t piece_count = puzzle.classes[class_index].pieces.size();
      const std::vector<CellIndex> anchors = list_class_goal_anchors(puzzle, class_index);
      if (!anchors.empty()) {
        classes.push_back({request.is_piece_needed.size(), piece_count,
                           compute_empty_board_distances(rules, class_index, anchors)});
      }
      request.is_piece_needed.insert(request.is_piece_needed.end(), piece_count, !anchors.empty());
    }
    byte_count = classes.size() * rules.get_cell_count() * sizeof(MoveBound);
  }

  RuleTable rules;
  DecoderRequest request;
  std::vector<ClassDistances> classes;
  std::uint64_t byte_count = 0;
};

class GoalPieceEvaluator final : public ColumnEvaluator {
 public:
  GoalPieceEvaluator(const PositionSpace& space, const GoalPieceTables& tables)
      : ColumnEvaluator(space, tables.rules, tables.request),
        classes_(tables.classes),
        is_additive_(!tables.rules.uses_rule(kGroupRules)) {}

 private:
  void evaluate_columns(const BatchDecoder& decoder, std::span<MoveBound> bounds) override {
    std::ranges::fill(bounds, 0);
    for (const ClassDistances& distances : classes_) {
      BatchColumn<MoveBound> least;
      least.fill(kInfiniteBound);
      for (const BatchColumn<CellIndex>& anchors :
           decoder.get_anchors().subspan(distances.first_piece_index, distances.piece_count)) {
        for (std::size_t row = 0; row < bounds.size(); ++row)
          least[row] = std::min(least[row], distances.by_anchor[anchors[row]]);
      }
      for (std::size_t row = 0; row < bounds.size(); ++row)
        bounds[row] = combine_bounds(bounds[row], least[row]);
    }
  }

  [[nodiscard]] MoveBound combine_bounds(MoveBound left, MoveBound right) const {
    const MoveBound greater = std::max(left, right);
    if (!is_additive_ || greater == kInfiniteBound) return greater;
    return static_cast<MoveBound>(std::min(left + right, kInfiniteBound - 1));
  }

  const std::vector<ClassDistances>& classes_;
  bool is_additive_;  // The move of a group can bring several pieces nearer to their goals.
};

class GoalPieceFamily final : public BoundFamily {
 public:
  GoalPieceFamily(const Puzzle& puzzle, const RuleTable& rules, const PositionSpace& space)
      : bound_(std::make_shared<TableBound<GoalPieceTables, GoalPieceEvaluator>>(
            space, GoalPieceTables(puzzle, rules))) {}

  [[nodiscard]] std::uint32_t get_level_count() const override { return 1; }

  [[nodiscard]] BoundCost estimate_cost(std::uint32_t /*level*/) const override {
    return {.peak_byte_count = bound_->get_byte_count()};
  }

  [[nodiscard]] std::shared_ptr<const LowerBound> build_bound(
      std::uint32_t /*level*/, std::uint32_t /*move_limit*/,
      const ParallelContext& /*context*/) override {
    return bound_;
  }

 private:
  std::shared_ptr<const LowerBound> bound_;
};

}  // namespace

std::unique_ptr<BoundFamily> create_goal_piece_family(const Puzzle& puzzle, const RuleTable& rules,
                                                      const PositionSpace& space) {
  return std::make_unique<GoalPieceFamily>(puzzle, rules, space);
}

}  // namespace neroli
