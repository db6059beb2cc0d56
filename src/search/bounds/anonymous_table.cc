// A breadth-first search from the goals, with one bit per column. An anonymous move is the same for
// all columns whose kept pieces leave it room, so one word operation makes it for 64 entries. Each
// row pulls from its neighbors, so no two threads write one entry. The entries of a column that it
// reaches before the column's floor are deferred until then.

#include "search/bounds/anonymous_table.h"

#include <algorithm>
#include <functional>
#include <optional>
#include <span>
#include <utility>

#include "base/bits.h"
#include "search/bounds/column_floors.h"
#include "search/bounds/construction_log.h"
#include "search/bounds/empty_set_graph.h"
#include "search/bounds/pattern_table.h"

namespace neroli {
namespace {

using ColumnWord = std::uint64_t;

void set_column_bit(std::span<ColumnWord> words, std::size_t bit) {
  words[bit / 64] |= ColumnWord{1} << (bit % 64);
}

void intersect_columns(std::span<ColumnWord> words, std::span<const ColumnWord> mask) {
  for (std::size_t index = 0; index < words.size(); ++index) words[index] &= mask[index];
}

// Sets of columns.
class ColumnSets {
 public:
  ColumnSets(std::size_t set_count, std::size_t word_count, std::size_t extra_word_count = 0)
      : word_count_(word_count), words_((set_count * word_count) + extra_word_count) {}

  [[nodiscard]] std::span<ColumnWord> get_set(std::size_t index) {
    return std::span(words_).subspan(index * word_count_, word_count_);
  }
  // Returns the words from a set to the end.
  [[nodiscard]] std::span<ColumnWord> get_tail(std::size_t index) {
    return std::span(words_).subspan(index * word_count_);
  }

 private:
  std::size_t word_count_;
  std::vector<ColumnWord> words_;
};

std::vector<std::uint32_t> list_column_placements(const AnonymousTable& table) {
  std::vector<std::uint32_t> placements;
  for (std::uint32_t rank = 0; rank < table.columns.size(); ++rank) {
    if (table.columns[rank] != AnonymousTable::kNoColumn) placements.push_back(rank);
  }
  return placements;
}

class AnonymousSearch {
 public:
  AnonymousSearch(const AbstractBoard& board, const AnonymousPlan& plan, const EmptySetGraph& graph,
                  std::int64_t state_budget, AnonymousTable& table)
      : board_(board),
        plan_(plan),
        graph_(graph),
        table_(table),
        column_placements_(list_column_placements(table)),
        row_count_(graph.row_ranker.get_placement_count()),
        word_count_((column_placements_.size() + 63) / 64),
        valid_columns_(word_count_),
        uncovering_columns_(board.rules.get_cell_count(), word_count_),
        goal_columns_(board.puzzle.goals.size(), word_count_),
        mover_columns_(graph.movers.size(), word_count_),
        kept_moves_(graph.movers.size()),
        open_columns_(row_count_, word_count_),
        frontier_{{row_count_, word_count_, (table.columns.size() / 64) + 1},
                  std::vector<std::uint8_t>(row_count_ + 1)},
        next_frontier_(frontier_),
        state_budget_(state_budget),
        deferring_columns_(word_count_),
        floors_(table.floors,
                state_budget > 0
                    ? std::make_optional<PieceSearch>(board, plan, graph, kept_moves_, table)
                    : std::nullopt,
                graph.parts.size()) {}

  void prepare_search(const ParallelContext& context) {
    index_columns(context);
    context.run_parts(graph_.movers.size(), [&](std::size_t index) { index_mover(index); });
    const std::span<std::uint8_t> entries = table_.distances.get_bytes();
    constexpr std::size_t kFillSize = std::size_t{2} << 20;
    context.run_parts((entries.size() + kFillSize - 1) / kFillSize, [&](std::size_t index) {
      const std::span<std::uint8_t> rest = entries.subspan(index * kFillSize);
      std::ranges::fill(rest.first(std::min(rest.size(), kFillSize)), kNoDistance);
    });
    context.run_parts(graph_.parts.size(), [&](std::size_t part) { find_goals(part); });
  }

  // Consists of logged steps.
  void search_all_depths(const ParallelContext& context) {
    std::uint8_t depth = 0;
    const auto complete_depth = [&](const ParallelContext& step_context) {
      step_context.throw_if_stopped();
      release_columns(depth, step_context);
      const bool has_next_depth = add_outside_placements(depth) || floors_.has_entries();
      std::swap(frontier_, next_frontier_);
      return has_next_depth;
    };
    while (run_logged_step(context, complete_depth)) {
      if (++depth == kMaxDistance) return table_.distances.saturate_distances();
      run_logged_parts(context, graph_.parts.size(),
                       [&](std::size_t part) { pull_moves(part, depth); });
    }
  }

 private:
  // The entries of one depth. One more row has the placements without a column, by placement.
  struct Frontier {
    ColumnSets columns;                     // By row. Undefined if the row has none.
    std::vector<std::uint8_t> has_columns;  // By row.
  };

  void index_columns(const ParallelContext& context) {
    for (const PatternSection& section : plan_.kept_pattern.sections) {
      columns_by_slot_.emplace_back(board_.kinds[section.kind_index].anchors.size());
      piece_sections_.insert(piece_sections_.end(), section.count_pieces(),
                             columns_by_slot_.size() - 1);
    }
    PatternPlacement placement(board_, plan_.kept_pattern, table_.placement_ranker);
    for (std::uint32_t column = 0; column < column_placements_.size(); ++column) {
      context.throw_if_stopped();
      placement.load_rank(column_placements_[column]);
      set_column_bit(valid_columns_, column);
      for (const CellIndex cell : plan_.tracked_cells) {
        if (!placement.is_covered(cell)) set_column_bit(uncovering_columns_.get_set(cell), column);
      }
      for (std::size_t index = 0; index < piece_sections_.size(); ++index)
        columns_by_slot_[piece_sections_[index]][placement.get_slots()[index]].push_back(column);
      if (table_.kept_distances[column_placements_[column]] > 0) {
        defer_column(column, placement);
        continue;
      }
      for (std::size_t goal = 0; goal < board_.puzzle.goals.size(); ++goal) {
        if (placement.can_meet_goal(goal)) set_column_bit(goal_columns_.get_set(goal), column);
      }
    }
  }

  void defer_column(std::uint32_t index, const PatternPlacement& placement) {
    ColumnFloors::Column column{index, column_placements_[index], 0, state_budget_};
    if (state_budget_ == 0 && table_.floors[column.placement] == 0) return;
    for (std::size_t slot = 0; state_budget_ > 0 && slot < plan_.tracked_cells.size(); ++slot) {
      if (!placement.is_covered(plan_.tracked_cells[slot]))
        column.uncovered_cells |= std::uint64_t{1} << slot;
    }
    floors_.add_column(column);
    set_column_bit(deferring_columns_, index);
  }

  // Finds the columns in which an anonymous mover fits, or the moves of a kept one.
  void index_mover(std::size_t mover_index) {
    const EmptySetGraph::Mover& mover = graph_.movers[mover_index];
    const PieceKind& kind = board_.kinds[mover.kind_index];
    const CellIndex origin = kind.anchors[mover.slot];
    if (mover.section_index == EmptySetGraph::kAnonymous) {
      const std::span<ColumnWord> columns = mover_columns_.get_set(mover_index);
      std::ranges::copy(valid_columns_, columns.begin());
      for (const int offset : board_.get_cell_offsets(mover.kind_index))
        intersect_columns(columns, uncovering_columns_.get_set(origin + offset));
      return;
    }
    kept_moves_[mover_index].resize(kind.anchors.size());
    PatternPlacement placement(board_, plan_.kept_pattern, table_.placement_ranker);
    for (const std::uint32_t column : columns_by_slot_[mover.section_index][mover.slot]) {
      placement.load_rank(column_placements_[column]);
      std::size_t index = 0;
      while (piece_sections_[index] != mover.section_index || placement.get_anchor(index) != origin)
        ++index;
      for (const PatternPlacement::Move& move : placement.list_moves(index, index + 1)) {
        if (table_.kept_distances[move.rank] == kNoDistance) continue;
        const std::uint32_t neighbor = table_.columns[move.rank];
        kept_moves_[mover_index][kind.slot_by_anchor[move.destination]].push_back(
            {column, neighbor == AnonymousTable::kNoColumn ? move.rank : neighbor});
      }
    }
  }

  // Adds the placements without a column to the next frontier, which has `depth`. Returns false if
  // the search is complete.
  bool add_outside_placements(int depth) {
    const std::span<ColumnWord> words = next_frontier_.columns.get_tail(row_count_);
    std::ranges::fill(words, 0);
    bool has_placements = false;
    for (std::size_t rank = 0; rank < table_.columns.size(); ++rank) {
      const std::uint8_t distance = table_.kept_distances[rank];
      if (table_.columns[rank] != AnonymousTable::kNoColumn || distance == kNoDistance) continue;
      if (distance == depth) set_column_bit(words, rank);
      has_placements |= distance >= depth;
    }
    next_frontier_.has_columns[row_count_] = static_cast<std::uint8_t>(has_placements);
    return std::ranges::find(next_frontier_.has_columns, 1) != next_frontier_.has_columns.end();
  }

  // Keeps those columns of the next frontier's row that are open, and gives them `distance`.
  void accept_columns(std::uint32_t row, std::uint8_t distance) {
    const std::span<ColumnWord> columns = next_frontier_.columns.get_set(row);
    const std::span<ColumnWord> open_columns = open_columns_.get_set(row);
    ColumnWord any_columns = 0;
    for (std::size_t index = 0; index < columns.size(); ++index) {
      any_columns |= columns[index] &= open_columns[index];
      open_columns[index] ^= columns[index];
    }
    next_frontier_.has_columns[row] = static_cast<std::uint8_t>(any_columns != 0);
    std::uint8_t* entries = table_.distances.get_bytes().data();
    const std::size_t row_count = row_count_;
    visit_bits(columns,
               [=](std::size_t column) { entries[(column * row_count) + row] = distance; });
  }

  void find_goals(std::size_t part_index) {
    const EmptySetGraph::Part& part = graph_.parts[part_index];
    std::vector<Slot> empty_slots(plan_.empty_cell_count);
    for (auto row = part.first_row; row < part.first_row + part.edge_ends.size(); ++row) {
      graph_.row_ranker.unrank_placement(row, empty_slots);
      std::ranges::copy(valid_columns_, open_columns_.get_set(row).begin());
      for (const Slot slot : empty_slots) {
        intersect_columns(open_columns_.get_set(row),
                          uncovering_columns_.get_set(plan_.tracked_cells[slot]));
      }
      const auto is_covered = [&](CellIndex cell) {
        return std::ranges::binary_search(plan_.tracked_cells, cell) &&
               std::ranges::none_of(empty_slots,
                                    [&](Slot slot) { return plan_.tracked_cells[slot] == cell; });
      };
      const std::span<ColumnWord> columns = next_frontier_.columns.get_set(row);
      for (std::size_t goal = 0; goal < board_.puzzle.goals.size(); ++goal) {
        if (std::ranges::any_of(board_.puzzle.goals[goal].empty_cells, is_covered)) continue;
        std::ranges::transform(columns, goal_columns_.get_set(goal), columns.begin(),
                               std::bit_or{});
      }
      accept_columns(row, 0);
    }
  }

  void pull_moves(std::size_t part_index, std::uint8_t distance) {
    const EmptySetGraph::Part& part = graph_.parts[part_index];
    std::uint32_t row = part.first_row;
    std::uint32_t first_edge = 0;
    const bool defers_entries = std::ranges::any_of(deferring_columns_, std::identity{});
    for (const std::uint32_t end_edge : part.edge_ends) {
      const std::span<ColumnWord> columns = next_frontier_.columns.get_set(row);
      std::ranges::fill(columns, 0);
      if (std::ranges::any_of(open_columns_.get_set(row), std::identity{})) {
        for (const auto edge : std::span(part.edges).first(end_edge).subspan(first_edge)) {
          if (frontier_.has_columns[edge.neighbor] != 0) pull_edge(edge, columns);
        }
      }
      if (defers_entries) defer_entries(part_index, row);
      accept_columns(row++, distance);
      first_edge = end_edge;
    }
  }

  // Closes those entries of the next frontier's row whose columns can be below their floors.
  void defer_entries(std::size_t part_index, std::uint32_t row) {
    const std::span<const ColumnWord> columns = next_frontier_.columns.get_set(row);
    const std::span<ColumnWord> open_columns = open_columns_.get_set(row);
    for (std::size_t index = 0; index < columns.size(); ++index) {
      const ColumnWord word = columns[index] & open_columns[index] & deferring_columns_[index];
      open_columns[index] ^= word;
      visit_bits({&word, 1}, [&](std::size_t bit) {
        floors_.defer_entry(part_index, (64 * index) + bit, row);
      });
    }
  }

  // Adds the deferred entries of the columns whose floor is `distance` to the next frontier.
  void release_columns(std::uint8_t distance, const ParallelContext& context) {
    for (const ColumnFloors::Column& column : floors_.release_columns(distance, context)) {
      deferring_columns_[column.index / 64] ^= ColumnWord{1} << (column.index % 64);
      for (const std::uint32_t row : column.rows) {
        table_.distances.get_bytes()[(std::size_t{column.index} * row_count_) + row] = distance;
        set_column_bit(next_frontier_.columns.get_set(row), column.index);
        next_frontier_.has_columns[row] = 1;
      }
    }
  }

  void pull_edge(EmptySetGraph::Edge edge, std::span<ColumnWord> columns) {
    const ColumnWord* neighbor_columns = frontier_.columns.get_tail(edge.neighbor).data();
    ColumnWord* __restrict words = columns.data();
    if (kept_moves_[edge.mover_index].empty()) {
      const ColumnWord* mask = mover_columns_.get_set(edge.mover_index).data();
      for (std::size_t index = 0; index < columns.size(); ++index)
        words[index] |= neighbor_columns[index] & mask[index];
      return;
    }
    for (const auto [column, bit] : kept_moves_[edge.mover_index][edge.destination])
      words[column / 64] |= ((neighbor_columns[bit / 64] >> (bit % 64)) & 1) << (column % 64);
  }

  const AbstractBoard& board_;
  const AnonymousPlan& plan_;
  const EmptySetGraph& graph_;
  AnonymousTable& table_;
  std::vector<std::uint32_t> column_placements_;
  std::uint32_t row_count_;
  std::size_t word_count_;                   // Of a set of columns.
  std::vector<std::size_t> piece_sections_;  // By kept piece.
  // By section, then by slot: the columns that have a piece there.
  std::vector<std::vector<std::vector<std::uint32_t>>> columns_by_slot_;
  std::vector<ColumnWord> valid_columns_;
  ColumnSets uncovering_columns_;  // By tracked cell: those in which no kept piece covers it.
  ColumnSets goal_columns_;        // By goal.
  ColumnSets mover_columns_;       // By anonymous mover.
  KeptMoveLists kept_moves_;
  ColumnSets open_columns_;  // By row: the valid entries without a distance.
  Frontier frontier_;
  Frontier next_frontier_;
  std::int64_t state_budget_;
  std::vector<ColumnWord> deferring_columns_;  // Those that floors_ has not released.
  ColumnFloors floors_;
};

// Returns the distance of each placement of the kept pieces on a board without the others.
std::vector<std::uint8_t> compute_kept_distances(const AbstractBoard& board, const Pattern& pattern,
                                                 const ParallelContext& context) {
  const PatternGraph graph = build_pattern_graph(board, pattern, context);
  const auto table = PatternTable::build_table(board, pattern, graph, context);
  const std::vector<std::uint32_t>& first_nodes = graph.index->first_nodes;
  std::vector<std::uint8_t> distances(first_nodes.size() - 1, kNoDistance);
  for (std::size_t rank = 0; rank < distances.size(); ++rank) {
    if (first_nodes[rank] < first_nodes[rank + 1])
      distances[rank] = *table->get_row(first_nodes[rank]);
  }
  return distances;
}

bool are_pieces_inside(const AnonymousPlan& plan, std::span<const Slot> slots) {
  auto slot = slots.begin();
  for (std::size_t section = 0; section < plan.is_slot_inside.size(); ++section) {
    for (auto count = plan.kept_pattern.sections[section].count_pieces(); count > 0; --count) {
      if (!plan.is_slot_inside[section][*slot++]) return false;
    }
  }
  return true;
}

// Returns a table whose distances are uninitialized.
AnonymousTable allocate_table(const AbstractBoard& board, const AnonymousPlan& plan,
                              const EmptySetGraph& graph,
                              std::span<const std::uint8_t> coarse_floors,
                              const ParallelContext& context) {
  PlacementRanker ranker(plan.kept_pattern.list_sections(board));
  std::vector<std::uint8_t> distances = compute_kept_distances(board, plan.kept_pattern, context);
  std::vector<std::uint32_t> columns(distances.size(), AnonymousTable::kNoColumn);
  std::uint32_t column_count = 0;
  std::vector<Slot> slots(ranker.get_piece_count());
  for (std::uint32_t rank = 0; rank < distances.size(); ++rank) {
    if (distances[rank] == kNoDistance) continue;
    context.throw_if_stopped();
    ranker.unrank_placement(rank, slots);
    if (are_pieces_inside(plan, slots)) columns[rank] = column_count++;
  }
  std::vector<std::uint8_t> floors;
  for (const std::uint8_t floor : coarse_floors)
    floors.insert(floors.end(), distances.size() / coarse_floors.size(), floor);
  floors.resize(distances.size());
  return {std::move(ranker),
          graph.row_ranker,
          std::move(distances),
          std::move(columns),
          std::move(floors),
          DistanceArray(std::size_t{column_count} * graph.row_ranker.get_placement_count())};
}

}  // namespace

std::shared_ptr<const AnonymousTable> build_anonymous_table(const AbstractBoard& board,
                                                            const AnonymousPlan& plan,
                                                            const FloorSource& floor_source,
                                                            const ParallelContext& context) {
  return run_logged_steps(context, [&](const ParallelContext& steps) {
    const auto graph = run_logged_step(steps, [&](const ParallelContext& step) {
      return std::make_shared<EmptySetGraph>(build_empty_set_graph(board, plan, step));
    });
    const auto table = run_logged_step(steps, [&](const ParallelContext& step) {
      return std::make_shared<AnonymousTable>(
          allocate_table(board, plan, *graph, floor_source.coarse_floors, step));
    });
    run_logged_step(steps, [&](const ParallelContext& step) {
      auto search =
          std::make_shared<AnonymousSearch>(board, plan, *graph, floor_source.state_budget, *table);
      search->prepare_search(step);
      return search;
    })->search_all_depths(steps);
    return table;
  });
}

BoundCost estimate_anonymous_cost(const AbstractBoard& board, const AnonymousPlan& plan,
                                  std::int64_t state_budget) {
  constexpr std::uint64_t kStateWork = 16;
  const GraphSize kept_size = estimate_graph_size(board, plan.kept_pattern);
  const PatternCost kept_cost = estimate_pattern_cost(board, plan.kept_pattern, kept_size);
  const std::uint64_t edge_count = estimate_edge_count(board, plan);
  const auto row_count = static_cast<std::uint64_t>(plan.row_count);
  const auto column_count = static_cast<std::uint64_t>(plan.max_column_count);
  const std::uint64_t set_size = (column_count / 8) + sizeof(ColumnWord);
  std::uint64_t set_count =
      (3 * row_count) + board.rules.get_cell_count() + board.puzzle.goals.size();
  for (const PieceKind& kind : board.kinds) set_count += kind.anchors.size();
  // The kept moves replace the kept pattern's graph, and have up to twice its size.
  return {.peak_byte_count =
              DistanceArray::estimate_bytes(row_count * column_count) +
              (set_count * (set_size + 8)) + (edge_count * sizeof(EmptySetGraph::Edge)) +
              (2 * (kept_cost.index_byte_count + kept_cost.temporary_byte_count)) +
              (ColumnFloors::kMaxPieceSearchCount * state_budget * PieceSearch::kStateByteCount),
          .work = (2 * kept_cost.graph_work) + kept_cost.table_work +
                  (edge_count * (kept_size.node_count + 700) / 180) +
                  (column_count * state_budget * kStateWork)};
}

}  // namespace neroli
