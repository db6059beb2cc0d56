#include "search/bounds/anonymous_bound.h"

#include <utility>
#include <vector>

#include "search/bounds/anonymous_table.h"
#include "search/bounds/column_evaluator.h"
#include "search/bounds/column_kernels.h"
#include "search/bounds/level_cache.h"

namespace neroli {
namespace {

struct AnonymousTables {
  const AbstractBoard& board;
  const AnonymousPlan& plan;
  AnonymousTable table;
  std::uint64_t byte_count = table.get_byte_count();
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
        piece_slots_(tables.table.placement_ranker.get_piece_count()),
        empty_slots_(tables.plan.empty_cell_count) {
    for (std::size_t slot = 0; slot < tables.plan.tracked_cells.size(); ++slot)
      slot_by_cell_[tables.plan.tracked_cells[slot]] = static_cast<Slot>(slot);
  }

 private:
  void evaluate_columns(const BatchDecoder& decoder, std::span<MoveBound> bounds) override {
    const AbstractBoard& board = tables_.board;
    const AnonymousTable& table = tables_.table;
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
      std::optional<AnonymousPlan> plan = plan_anonymous_bound(board_, limit);
      if (plan && (plans_.empty() || plan->kept_classes != plans_.back().kept_classes))
        plans_.push_back(std::move(*plan));
    }
  }

  [[nodiscard]] std::uint32_t get_level_count() const override {
    return static_cast<std::uint32_t>(plans_.size());
  }

  [[nodiscard]] BoundCost estimate_cost(std::uint32_t level) const override {
    return costs_.get_value(level, [&] { return estimate_anonymous_cost(board_, plans_[level]); });
  }

  [[nodiscard]] std::shared_ptr<const LowerBound> build_bound(
      std::uint32_t level, std::uint32_t /*move_limit*/, const ParallelContext& context) override {
    const AnonymousPlan& plan = plans_[level];
    return std::make_shared<TableBound<AnonymousTables, AnonymousEvaluator>>(
        space_, AnonymousTables{board_, plan, build_anonymous_table(board_, plan, context)});
  }

 private:
  AbstractBoard board_;
  const PositionSpace& space_;
  std::vector<AnonymousPlan> plans_;  // By level.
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
