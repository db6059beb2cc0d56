#include "search/bounds/interval_bound.h"

#include <algorithm>
#include <utility>

#include "puzzle/position.h"
#include "puzzle/scalar_generator.h"
#include "search/bounds/interval_refiner.h"
#include "search/bounds/interval_table.h"

namespace neroli {
namespace {

// Has one value for all positions.
class UniformBound final : public LowerBound {
 public:
  explicit UniformBound(MoveBound value) : value_(value) {}

  [[nodiscard]] bool is_consistent() const override { return true; }
  [[nodiscard]] std::uint64_t get_byte_count() const override { return 0; }
  [[nodiscard]] std::unique_ptr<BoundEvaluator> create_evaluator() const override {
    return std::make_unique<Evaluator>(value_);
  }

 private:
  struct Evaluator final : BoundEvaluator {
    explicit Evaluator(MoveBound bound) : value(bound) {}
    void evaluate_keys(std::span<const KeyWord> /*keys*/, std::span<MoveBound> bounds) override {
      std::ranges::fill(bounds, value);
    }
    MoveBound value;
  };

  MoveBound value_;
};

// A level has twice the work of the one before it. The refiner continues from there, so a level
// that does not suffice wastes nothing.
constexpr std::uint32_t kIntervalLevelCount = 20;
constexpr std::uint64_t kFirstLevelWork = 100'000;

BoundCost get_refiner_budget(std::uint32_t level) {
  constexpr std::uint64_t kMinByteCount = 4 << 20;
  constexpr std::uint64_t kMaxByteCount = std::uint64_t{16} << 30;
  const std::uint64_t work = kFirstLevelWork << level;
  return {.peak_byte_count = std::min(kMinByteCount + (4 * work), kMaxByteCount), .work = work};
}

// Returns the time of an exhaustive search per position, in percent of the refiner's unit of work.
// Wider keys and more successors both add to it. journal/lane-intervals.md has the measurements.
std::uint64_t estimate_position_percent(const Puzzle& puzzle) {
  const Position start = get_start_position(puzzle);
  const std::uint64_t size = start.size() * ScalarGenerator(puzzle).list_successors(start).size();
  return std::clamp<std::uint64_t>(size * size / 3600, 60, 600);
}

class IntervalFamily final : public BoundFamily {
 public:
  IntervalFamily(LotModel model, RuleTable rules, const PositionSpace& space,
                 std::uint64_t position_percent)
      : model_(std::move(model)),
        rules_(std::move(rules)),
        space_(space),
        position_percent_(position_percent),
        refiner_(model_) {}

  [[nodiscard]] std::uint32_t get_level_count() const override { return kIntervalLevelCount; }
  [[nodiscard]] BoundCost estimate_cost(std::uint32_t level) const override {
    BoundCost cost = get_refiner_budget(level);
    cost.work = cost.work * 100 / position_percent_;
    return cost;
  }
  [[nodiscard]] bool depends_on_limit() const override { return true; }

  [[nodiscard]] std::shared_ptr<const LowerBound> build_bound(
      std::uint32_t level, std::uint32_t move_limit, const ParallelContext& context) override {
    using enum IntervalRefiner::Outcome;
    const BoundCost budget = get_refiner_budget(level);
    const auto outcome = refiner_.decide_limit(move_limit, budget, context);
    if (outcome == kUnknown) return nullptr;
    if (outcome == kRefuted) return std::make_shared<UniformBound>(move_limit + 1);
    if (outcome == kUnsolvable) return std::make_shared<UniformBound>(kInfiniteBound);
    const IntervalGraph& graph = refiner_.get_graph();
    if (graph.get_byte_count() + (graph.get_node_count() * kIntervalTableNodeBytes) >
        budget.peak_byte_count)
      return nullptr;
    if (!solved_bound_) solved_bound_ = create_interval_table(model_, graph, rules_, space_);
    return solved_bound_;
  }

 private:
  LotModel model_;
  RuleTable rules_;
  const PositionSpace& space_;
  std::uint64_t position_percent_;
  IntervalRefiner refiner_;
  std::shared_ptr<const LowerBound> solved_bound_;
};

}  // namespace

std::unique_ptr<BoundFamily> create_interval_family(const Puzzle& puzzle, const RuleTable& rules,
                                                    const PositionSpace& space) {
  std::optional<LotModel> model = create_lot_model(puzzle, rules);
  if (!model) return nullptr;
  return std::make_unique<IntervalFamily>(std::move(*model), rules, space,
                                          estimate_position_percent(puzzle));
}

}  // namespace neroli
