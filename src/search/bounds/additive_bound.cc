#include "search/bounds/additive_bound.h"

#include <algorithm>
#include <array>
#include <map>
#include <utility>
#include <vector>

#include "search/bounds/additive_plan.h"
#include "search/bounds/class_partition.h"
#include "search/bounds/column_evaluator.h"
#include "search/bounds/column_kernels.h"
#include "search/bounds/construction_log.h"
#include "search/bounds/level_cache.h"
#include "search/bounds/pattern_table.h"

namespace neroli {
namespace {

// What an AdditivePlan needs at run time.
struct AdditiveTables {
  const AbstractBoard& board;
  const std::vector<BoardSymmetry>& symmetries;
  const AdditivePlan& plan;
  std::vector<std::shared_ptr<const PatternTable>> tables;  // By pattern.
  // By symmetry and kind, then by anchor: the slot of its image.
  std::map<std::pair<std::size_t, std::size_t>, std::vector<Slot>> slot_maps;
  std::uint64_t byte_count = 0;
};

DecoderRequest create_additive_request(const AdditiveTables& tables) {
  DecoderRequest request{std::vector<bool>(tables.board.rules.get_piece_classes().size()), {}, 0};
  for (const PatternLookup& lookup : tables.plan.lookups) {
    for (const std::size_t index : lookup.piece_indices) request.is_piece_needed[index] = true;
  }
  if (tables.plan.patterns.front().tracks_region) {
    request.tracked_cells = tables.board.floor_cells;
    request.empty_cell_count = 1;
  }
  return request;
}

class AdditiveEvaluator final : public ColumnEvaluator {
 public:
  AdditiveEvaluator(const PositionSpace& space, const AdditiveTables& tables)
      : ColumnEvaluator(space, tables.board.rules, create_additive_request(tables)),
        tables_(tables),
        distances_(tables.plan.lookups.size()) {
    for (const PatternLookup& lookup : tables.plan.lookups) {
      std::vector<const std::vector<Slot>*>& maps = slot_maps_.emplace_back();
      for (const std::size_t kind : tables.plan.patterns[lookup.pattern_index].list_piece_kinds())
        maps.push_back(&tables.slot_maps.at({lookup.symmetry_index, kind}));
      slots_.resize(std::max(slots_.size(), maps.size()));
    }
  }

 private:
  void evaluate_columns(const BatchDecoder& decoder, std::span<MoveBound> bounds) override {
    // Each lookup's entries are read after the next lookup, which hides the latency of memory.
    for (std::size_t index = 0; index <= distances_.size(); ++index) {
      if (index < distances_.size()) find_entries(decoder, index, bounds.size());
      if (index == 0) continue;
      const BatchColumn<const std::uint8_t*>& entries = entries_[(index - 1) % 2];
      BatchColumn<std::uint8_t>& distances = distances_[index - 1];
      for (std::size_t row = 0; row < bounds.size(); ++row) distances[row] = *entries[row];
    }
    BatchColumn<MoveBound> least;
    least.fill(kInfiniteBound);
    for (const std::vector<AdditivePlan::LookupSum>& sums : tables_.plan.sums_by_goal_set) {
      BatchColumn<MoveBound> greatest{};
      for (const AdditivePlan::LookupSum& sum : sums) {
        const BatchColumn<MoveBound> totals = add_distances(sum);
        for (std::size_t row = 0; row < kDecoderBatchSize; ++row)
          greatest[row] = std::max(greatest[row], totals[row]);
      }
      for (std::size_t row = 0; row < kDecoderBatchSize; ++row)
        least[row] = std::min(least[row], greatest[row]);
    }
    std::copy_n(least.begin(), bounds.size(), bounds.begin());
  }

  void find_entries(const BatchDecoder& decoder, std::size_t lookup_index, std::size_t row_count) {
    const PatternLookup& lookup = tables_.plan.lookups[lookup_index];
    for (std::size_t index = 0; index < lookup.piece_indices.size(); ++index) {
      map_column(decoder.get_anchors()[lookup.piece_indices[index]],
                 *slot_maps_[lookup_index][index], row_count, slots_[index]);
    }
    if (!decoder.get_empty_cells().empty()) {
      map_column(decoder.get_empty_cells()[0], tables_.symmetries[lookup.symmetry_index].images,
                 row_count, empty_cells_);
    }
    tables_.tables[lookup.pattern_index]->find_entries(slots_, empty_cells_, row_count,
                                                       entries_[lookup_index % 2]);
  }

  // A sum of at most 255 finite distances is finite.
  [[nodiscard]] BatchColumn<MoveBound> add_distances(const AdditivePlan::LookupSum& sum) const {
    BatchColumn<MoveBound> totals{};
    BatchColumn<std::uint8_t> greatest{};
    for (const std::size_t lookup_index : sum) {
      const BatchColumn<std::uint8_t>& distances = distances_[lookup_index];
      for (std::size_t row = 0; row < kDecoderBatchSize; ++row) {
        totals[row] += distances[row];
        greatest[row] = std::max(greatest[row], distances[row]);
      }
    }
    for (std::size_t row = 0; row < kDecoderBatchSize; ++row)
      totals[row] |= greatest[row] == kNoDistance ? kInfiniteBound : 0;
    return totals;
  }

  const AdditiveTables& tables_;
  std::vector<std::vector<const std::vector<Slot>*>> slot_maps_;  // By lookup, then by piece.
  std::vector<BatchColumn<Slot>> slots_;
  BatchColumn<CellIndex> empty_cells_{};
  std::array<BatchColumn<const std::uint8_t*>, 2> entries_{};
  std::vector<BatchColumn<std::uint8_t>> distances_;  // By lookup.
};

// Returns the indices of the patterns, in lists that can share a graph.
std::vector<std::vector<std::size_t>> group_patterns_by_graph(const AdditivePlan& plan) {
  std::map<std::vector<std::size_t>, std::vector<std::size_t>> indices_by_kinds;
  for (std::size_t index = 0; index < plan.patterns.size(); ++index)
    indices_by_kinds[plan.patterns[index].list_piece_kinds()].push_back(index);
  std::vector<std::vector<std::size_t>> groups;
  for (auto& [kinds, indices] : indices_by_kinds) groups.push_back(std::move(indices));
  return groups;
}

struct AdditiveLevel {
  AdditivePlan plan;
  std::vector<PatternCost> pattern_costs;
  BoundCost cost;
};

AdditiveLevel estimate_level(const AbstractBoard& board, AdditivePlan plan) {
  AdditiveLevel level{std::move(plan), {}, {}};
  level.pattern_costs.resize(level.plan.patterns.size());
  std::uint64_t temporary_byte_count = 0;
  for (const std::vector<std::size_t>& indices : group_patterns_by_graph(level.plan)) {
    const GraphSize size = estimate_graph_size(board, level.plan.patterns[indices[0]]);
    for (const std::size_t index : indices) {
      const PatternCost& cost = level.pattern_costs[index] =
          estimate_pattern_cost(board, level.plan.patterns[index], size);
      temporary_byte_count = std::max(temporary_byte_count, cost.temporary_byte_count);
      level.cost.peak_byte_count += cost.table_byte_count;
      level.cost.work += cost.table_work;
    }
    level.cost.peak_byte_count += level.pattern_costs[indices[0]].index_byte_count;
    level.cost.work += level.pattern_costs[indices[0]].graph_work;
  }
  level.cost.peak_byte_count += temporary_byte_count;
  return level;
}

class AdditiveFamily final : public BoundFamily {
 public:
  AdditiveFamily(const Puzzle& puzzle, const RuleTable& rules, const PositionSpace& space,
                 std::span<const double> entry_limits)
      : board_(puzzle, rules), space_(space), symmetries_(list_board_symmetries(board_)) {
    std::vector<ClassPartition> previous;
    for (const double limit : entry_limits) {
      std::vector<ClassPartition> partitions = choose_partitions(board_, puzzle.goals, limit, 1);
      if (partitions != previous) entry_limits_.push_back(limit);
      previous = std::move(partitions);
    }
  }

  [[nodiscard]] std::uint32_t get_level_count() const override {
    return static_cast<std::uint32_t>(entry_limits_.size());
  }

  [[nodiscard]] BoundCost estimate_cost(std::uint32_t level) const override {
    return get_level(level).cost;
  }

  [[nodiscard]] std::shared_ptr<const LowerBound> build_bound(
      std::uint32_t level_index, std::uint32_t /*move_limit*/,
      const ParallelContext& context) override {
    const AdditiveLevel& level = get_level(level_index);
    const std::vector<Pattern>& patterns = level.plan.patterns;
    AdditiveTables tables{board_, symmetries_, level.plan, {}, {}, 0};
    tables.tables.resize(patterns.size());
    for (const std::vector<std::size_t>& indices : group_patterns_by_graph(level.plan)) {
      const TableGroup group = run_logged_steps(context, [&](const ParallelContext& steps) {
        return build_table_group(level, indices, steps);
      });
      if (group.tables.empty()) return nullptr;
      tables.byte_count += group.byte_count;
      for (std::size_t index = 0; index < indices.size(); ++index)
        tables.tables[indices[index]] = group.tables[index];
    }
    for (const PatternLookup& lookup : level.plan.lookups) {
      for (const PatternSection& section : patterns[lookup.pattern_index].sections) {
        std::vector<Slot>& slots = tables.slot_maps[{lookup.symmetry_index, section.kind_index}];
        slots.clear();
        for (const CellIndex image : symmetries_[lookup.symmetry_index].images)
          slots.push_back(board_.kinds[section.kind_index].slot_by_anchor[image]);
      }
    }
    return std::make_shared<TableBound<AdditiveTables, AdditiveEvaluator>>(space_,
                                                                           std::move(tables));
  }

 private:
  // The tables of the patterns that share a graph, or none if that exceeds its estimate.
  struct TableGroup {
    std::vector<std::shared_ptr<const PatternTable>> tables;
    std::uint64_t byte_count = 0;
  };

  [[nodiscard]] TableGroup build_table_group(const AdditiveLevel& level,
                                             std::span<const std::size_t> indices,
                                             const ParallelContext& steps) const {
    const std::vector<Pattern>& patterns = level.plan.patterns;
    const auto graph = run_logged_step(steps, [&](const ParallelContext& step) {
      return std::make_shared<PatternGraph>(
          build_pattern_graph(board_, patterns[indices[0]], step));
    });
    if (graph->index->first_nodes.back() > level.pattern_costs[indices[0]].node_count) return {};
    TableGroup group{{}, graph->index->get_byte_count()};
    for (const std::size_t index : indices) {
      group.tables.push_back(PatternTable::build_table(board_, patterns[index], *graph, steps));
      group.byte_count += group.tables.back()->get_byte_count();
    }
    return group;
  }

  [[nodiscard]] const AdditiveLevel& get_level(std::uint32_t level) const {
    return levels_.get_value(level, [&] {
      return estimate_level(board_, plan_additive_bound(board_, symmetries_, entry_limits_[level]));
    });
  }

  AbstractBoard board_;
  const PositionSpace& space_;
  std::vector<BoardSymmetry> symmetries_;
  std::vector<double> entry_limits_;  // By level.
  LevelCache<AdditiveLevel> levels_;
};

}  // namespace

std::unique_ptr<BoundFamily> create_additive_family(const Puzzle& puzzle, const RuleTable& rules,
                                                    const PositionSpace& space,
                                                    std::span<const double> entry_limits) {
  if (!can_build_tables(puzzle, rules)) return nullptr;
  auto family = std::make_unique<AdditiveFamily>(puzzle, rules, space, entry_limits);
  if (family->get_level_count() == 0) return nullptr;
  return family;
}

}  // namespace neroli
