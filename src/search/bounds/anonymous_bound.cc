#include "search/bounds/anonymous_bound.h"

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "search/bounds/anonymous_table.h"
#include "search/bounds/column_evaluator.h"
#include "search/bounds/column_kernels.h"
#include "search/bounds/construction_log.h"
#include "search/bounds/level_cache.h"
#include "search/bounds/piece_search.h"

namespace neroli {
namespace {

struct AnonymousTables {
  const AbstractBoard& board;
  const AnonymousPlan& plan;
  std::shared_ptr<const AnonymousTable> table;
  std::uint64_t byte_count = table->get_byte_count();
};

DecoderRequest create_anonymous_request(const AbstractBoard& board, const AnonymousPlan& plan) {
  DecoderRequest request{{}, plan.tracked_cells, plan.empty_cell_count};
  for (const std::size_t class_index : board.rules.get_piece_classes())
    request.is_piece_needed.push_back(std::ranges::count(plan.kept_classes, class_index) > 0);
  return request;
}

class AnonymousEvaluator final : public ColumnEvaluator {
 public:
  AnonymousEvaluator(const PositionSpace& space, const AnonymousTables& tables)
      : ColumnEvaluator(space, tables.board.rules,
                        create_anonymous_request(tables.board, tables.plan)),
        tables_(tables),
        slot_by_cell_(tables.board.rules.get_cell_count()),
        piece_slots_(tables.table->placement_ranker.get_piece_count()),
        empty_slots_(tables.plan.empty_cell_count) {
    for (std::size_t slot = 0; slot < tables.plan.tracked_cells.size(); ++slot)
      slot_by_cell_[tables.plan.tracked_cells[slot]] = static_cast<Slot>(slot);
  }

 private:
  void evaluate_columns(const BatchDecoder& decoder, std::span<MoveBound> bounds) override {
    const AbstractBoard& board = tables_.board;
    const AnonymousTable& table = *tables_.table;
    auto slots = piece_slots_.begin();
    for (const std::size_t class_index : tables_.plan.kept_classes) {
      const std::vector<Slot>& slot_by_anchor =
          board.kinds[board.kind_indices[class_index]].slot_by_anchor;
      for (const BatchColumn<CellIndex>& anchors : decoder.get_anchors().subspan(
               board.first_piece_indices[class_index], board.count_pieces(class_index)))
        map_column(anchors, slot_by_anchor, bounds.size(), *slots++);
    }
    for (std::size_t index = 0; index < empty_slots_.size(); ++index) {
      map_column(decoder.get_empty_cells()[index], slot_by_cell_, bounds.size(),
                 empty_slots_[index]);
    }
    BatchColumn<std::uint32_t> placements;
    BatchColumn<std::uint32_t> rows;
    table.placement_ranker.rank_columns(piece_slots_, bounds.size(), placements);
    table.row_ranker.rank_columns(empty_slots_, bounds.size(), rows);
    BatchColumn<const std::uint8_t*> entries;
    for (std::size_t index = 0; index < bounds.size(); ++index) {
      entries[index] = table.find_entry(placements[index], rows[index]);
      __builtin_prefetch(entries[index]);
    }
    for (std::size_t index = 0; index < bounds.size(); ++index)
      bounds[index] = convert_distance(*entries[index]);
  }

  const AnonymousTables& tables_;
  std::vector<Slot> slot_by_cell_;
  std::vector<BatchColumn<Slot>> piece_slots_;
  std::vector<BatchColumn<Slot>> empty_slots_;
};

class AnonymousFamily final : public BoundFamily {
 public:
  AnonymousFamily(const Puzzle& puzzle, const RuleTable& rules, const PositionSpace& space,
                  std::span<const double> entry_limits)
      : board_(puzzle, rules), space_(space) {
    for (const double limit : entry_limits) {
      if (std::optional<AnonymousPlan> plan = plan_anonymous_bound(board_, limit))
        add_level(std::move(*plan), limit);
    }
  }

  [[nodiscard]] std::uint32_t get_level_count() const override {
    return static_cast<std::uint32_t>(levels_.size());
  }

  [[nodiscard]] BoundCost estimate_cost(std::uint32_t level_index) const override {
    return costs_.get_value(level_index, [&] {
      const Level& level = levels_[level_index];
      if (!has_coarse_floors(level))
        return estimate_anonymous_cost(board_, level.plan, level.state_budget);
      const BoundCost floor_cost =
          estimate_anonymous_cost(board_, levels_[0].plan, level.state_budget);
      const BoundCost cost = estimate_anonymous_cost(board_, level.plan, 0);
      return BoundCost{std::max(floor_cost.peak_byte_count, cost.peak_byte_count),
                       floor_cost.work + cost.work};
    });
  }

  [[nodiscard]] std::shared_ptr<const LowerBound> build_bound(
      std::uint32_t level_index, std::uint32_t /*move_limit*/,
      const ParallelContext& context) override {
    const Level& level = levels_[level_index];
    FloorSource source{.state_budget = level.state_budget};
    std::vector<std::uint8_t> floors;
    if (has_coarse_floors(level)) {
      floors = run_logged_steps(context, [&](const ParallelContext& steps) {
        return build_anonymous_table(board_, levels_[0].plan, source, steps)->floors;
      });
      source = {.coarse_floors = floors};
    }
    return std::make_shared<TableBound<AnonymousTables, AnonymousEvaluator>>(
        space_,
        AnonymousTables{board_, level.plan,
                        build_anonymous_table(board_, level.plan, source, context)},
        level.state_budget == 0);
  }

 private:
  struct Level {
    AnonymousPlan plan;
    std::int64_t state_budget = 0;  // Of the floors, which always come from the plan of level 0.
  };

  [[nodiscard]] bool has_coarse_floors(const Level& level) const {
    return level.state_budget > 0 && level.plan.kept_classes != levels_[0].plan.kept_classes;
  }

  // Returns the budget of the floors that take as long as `entry_cost` entries of a table.
  [[nodiscard]] std::int64_t choose_state_budget(const AnonymousPlan& plan,
                                                 double entry_cost) const {
    constexpr double kStateCost = 40;
    constexpr double kMinStateBudget = 16;
    constexpr double kMaxStateBudget = 0x1p22;
    // A probe must afford level 0 early.
    if (levels_.empty()) return 0;
    const AnonymousPlan& first_plan = levels_[0].plan;
    const double budget = entry_cost / kStateCost / first_plan.max_column_count;
    const bool extends_first_plan =
        std::ranges::mismatch(first_plan.kept_classes, plan.kept_classes).in1 ==
        first_plan.kept_classes.end();
    // The other metrics gain more from omitted successors, which need a consistent bound.
    if (board_.rules.get_metric() != Metric::kPiece || !PieceSearch::supports_plan(first_plan) ||
        !extends_first_plan || budget < kMinStateBudget)
      return 0;
    return static_cast<std::int64_t>(std::min(budget, kMaxStateBudget));
  }

  // Adds nothing unless the level keeps other classes than the last, or has much higher floors.
  void add_level(AnonymousPlan plan, double entry_limit) {
    constexpr std::int64_t kMinBudgetFactor = 8;
    constexpr double kMinLevelCostFactor = 3;
    const bool is_new_plan =
        levels_.empty() || plan.kept_classes != levels_.back().plan.kept_classes;
    std::int64_t budget =
        choose_state_budget(plan, is_new_plan ? plan.estimate_entry_cost() / 2 : entry_limit);
    const std::int64_t last_budget = levels_.empty() ? 0 : levels_.back().state_budget;
    if (budget > 0) budget = std::max(budget, last_budget);
    const bool outweighs_table = entry_limit >= kMinLevelCostFactor * plan.estimate_entry_cost();
    if (is_new_plan || (outweighs_table && budget > kMinBudgetFactor * last_budget))
      levels_.push_back({std::move(plan), budget});
  }

  AbstractBoard board_;
  const PositionSpace& space_;
  std::vector<Level> levels_;
  LevelCache<BoundCost> costs_;
};

}  // namespace

std::unique_ptr<BoundFamily> create_anonymous_family(const Puzzle& puzzle, const RuleTable& rules,
                                                     const PositionSpace& space,
                                                     std::span<const double> entry_limits) {
  if (!can_build_tables(puzzle, rules)) return nullptr;
  auto family = std::make_unique<AnonymousFamily>(puzzle, rules, space, entry_limits);
  if (family->get_level_count() == 0) return nullptr;
  return family;
}

}  // namespace neroli
