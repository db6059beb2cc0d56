#include "search/bounds/goal_piece_bound.h"

#include <algorithm>
#include <utility>
#include <vector>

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

class GoalPieceEvaluator final : public BoundEvaluator {
 public:
  GoalPieceEvaluator(const PositionSpace& space, const std::vector<ClassDistances>& classes,
                     bool is_additive)
      : space_(space), classes_(classes), is_additive_(is_additive) {}

  void evaluate_keys(std::span<const KeyWord> keys, std::span<MoveBound> bounds) override {
    const std::size_t word_count = space_.get_key_word_count();
    for (std::size_t index = 0; index < bounds.size(); ++index)
      bounds[index] =
          sum_distances(space_.decode_key(keys.subspan(index * word_count, word_count)));
  }

 private:
  [[nodiscard]] MoveBound sum_distances(std::span<const CellIndex> position) const {
    int sum = 0;
    for (const ClassDistances& distances : classes_) {
      MoveBound least = kInfiniteBound;
      for (const CellIndex anchor :
           position.subspan(distances.first_piece_index, distances.piece_count))
        least = std::min(least, distances.by_anchor[anchor]);
      if (least == kInfiniteBound) return kInfiniteBound;
      sum = is_additive_ ? sum + least : std::max<int>(sum, least);
    }
    return static_cast<MoveBound>(std::min(sum, kInfiniteBound - 1));
  }

  const PositionSpace& space_;
  const std::vector<ClassDistances>& classes_;
  bool is_additive_;
};

class GoalPieceBound final : public LowerBound {
 public:
  GoalPieceBound(const Puzzle& puzzle, const RuleTable& rules, const PositionSpace& space)
      : space_(space),
        cell_count_(rules.get_cell_count()),
        is_additive_(!rules.uses_rule(kGroupRules)) {
    std::size_t piece_index = 0;
    for (std::size_t class_index = 0; class_index < puzzle.classes.size(); ++class_index) {
      const std::size_t piece_count = puzzle.classes[class_index].pieces.size();
      const std::vector<CellIndex> anchors = list_class_goal_anchors(puzzle, class_index);
      if (!anchors.empty()) {
        classes_.push_back(
            {piece_index, piece_count, compute_empty_board_distances(rules, class_index, anchors)});
      }
      piece_index += piece_count;
    }
  }

  [[nodiscard]] bool is_consistent() const override { return true; }

  [[nodiscard]] std::uint64_t get_byte_count() const override {
    return classes_.size() * cell_count_ * sizeof(MoveBound);
  }

  [[nodiscard]] std::unique_ptr<BoundEvaluator> create_evaluator() const override {
    return std::make_unique<GoalPieceEvaluator>(space_, classes_, is_additive_);
  }

 private:
  const PositionSpace& space_;
  std::size_t cell_count_;
  bool is_additive_;  // The move of a group can bring several pieces nearer to their goals.
  std::vector<ClassDistances> classes_;
};

class GoalPieceFamily final : public BoundFamily {
 public:
  GoalPieceFamily(const Puzzle& puzzle, const RuleTable& rules, const PositionSpace& space)
      : bound_(std::make_shared<GoalPieceBound>(puzzle, rules, space)) {}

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
