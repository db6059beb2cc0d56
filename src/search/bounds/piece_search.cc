#include "search/bounds/piece_search.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include <algorithm>
#include <bit>
#include <utility>

#include "search/keys/key_array.h"

namespace neroli {

struct PieceSearch::State {
  // The first cell of each piece that has moved has the code of its kind, one bit in each plane.
  std::array<std::uint64_t, kCodeBitCount> code_planes{};
  std::uint64_t anonymous_cells = 0;
  std::uint32_t row = 0;
  std::uint32_t column = 0;

  bool operator==(const State&) const = default;

  friend std::size_t hash_value(const State& state) {
    return hash_key(std::bit_cast<std::array<KeyWord, sizeof(State) / sizeof(KeyWord)>>(state));
  }

  [[nodiscard]] std::uint64_t find_first_cells(std::uint32_t code) const {
    std::uint64_t cells = ~std::uint64_t{0};
    for (std::size_t bit = 0; bit < kCodeBitCount; ++bit)
      cells &= code_planes[bit] ^ (std::uint64_t{(code >> bit) & 1} - 1);
    return cells;
  }

  void toggle_piece(const Mover& mover) {
    for (std::size_t bit = 0; bit < kCodeBitCount; ++bit)
      code_planes[bit] ^= mover.first_cell * ((mover.code >> bit) & 1);
  }
};

bool PieceSearch::supports_plan(const AnonymousPlan& plan) {
  return plan.tracked_cells.size() <= 64 && !plan.anonymous_kinds.empty() &&
         plan.anonymous_kinds.size() < (1U << kCodeBitCount);
}

PieceSearch::PieceSearch(const AbstractBoard& board, const AnonymousPlan& plan,
                         const EmptySetGraph& graph, const KeptMoveLists& kept_moves,
                         const AnonymousTable& table)
    : graph_(graph), kept_moves_(kept_moves), table_(table) {
  const auto find_index = [](const auto& values, auto value) {
    return static_cast<std::uint32_t>(std::ranges::find(values, value) - values.begin());
  };
  for (const EmptySetGraph::Mover& source : graph.movers) {
    Mover& mover = movers_.emplace_back();
    if (source.section_index != EmptySetGraph::kAnonymous) continue;
    const CellIndex anchor = board.kinds[source.kind_index].anchors[source.slot];
    for (const int offset : board.get_cell_offsets(source.kind_index))
      mover.cells |= std::uint64_t{1} << find_index(plan.tracked_cells, anchor + offset);
    mover.first_cell = mover.cells & -mover.cells;
    mover.code = 1 + find_index(plan.anonymous_kinds, source.kind_index);
  }
  for (std::size_t index = 0; index < board.kind_indices.size(); ++index) {
    if (std::ranges::count(plan.kept_classes, index) > 0) continue;
    piece_counts_[1 + find_index(plan.anonymous_kinds, board.kind_indices[index])] +=
        static_cast<int>(board.count_pieces(index));
  }
}

bool PieceSearch::lift_piece(const Mover& mover, State& state) const {
  const std::uint64_t first_cells = state.find_first_cells(mover.code);
  if ((first_cells & mover.first_cell) != 0) {
    state.toggle_piece(mover);
    return true;
  }
  if ((mover.cells & ~state.anonymous_cells) != 0) return false;
  state.anonymous_cells ^= mover.cells;
  return std::popcount(first_cells) < piece_counts_[mover.code];
}

bool PieceSearch::append_successors(const State& state, int max_distance,
                                    std::vector<State>& states) const {
  const std::size_t row_count = graph_.row_ranker.get_placement_count();
  const std::uint8_t* distances = table_.distances.get_bytes().data();
  for (const EmptySetGraph::Edge edge : graph_.get_edges(state.row)) {
    const Mover& mover = movers_[edge.mover_index];
    State successor = state;
    successor.row = edge.neighbor;
    if (mover.code == 0) {
      const auto moves = std::ranges::equal_range(kept_moves_[edge.mover_index][edge.destination],
                                                  state.column, {}, &KeptMove::column);
      if (moves.empty()) continue;
      successor.column = moves.front().neighbor;
      if (edge.neighbor == row_count) {
        if (table_.kept_distances[successor.column] <= max_distance) return false;
        continue;
      }
    } else {
      if (!lift_piece(mover, successor)) continue;
      // The anonymous movers of one kind are consecutive, by slot.
      successor.toggle_piece(
          movers_[edge.mover_index - graph_.movers[edge.mover_index].slot + edge.destination]);
    }
    const int distance = distances[(successor.column * row_count) + successor.row];
    if (distance == 0) return false;
    if (distance <= max_distance) states.push_back(successor);
  }
  return true;
}

bool PieceSearch::refute_limit(const Query& query, std::int64_t& state_budget,
                               const ParallelContext& context) const {
  state_budget -= std::ssize(query.rows);
  if (state_budget < 0) return false;
  std::vector<State> frontier;
  std::vector<Slot> empty_slots(graph_.row_ranker.get_piece_count());
  for (const std::uint32_t row : query.rows) {
    State& state = frontier.emplace_back(State{{}, query.uncovered_cells, row, query.column});
    graph_.row_ranker.unrank_placement(row, empty_slots);
    for (const Slot slot : empty_slots) state.anonymous_cells ^= std::uint64_t{1} << slot;
  }
  boost::unordered_flat_set<State> visited_states;
  std::vector<State> successors;
  for (int max_distance = query.move_limit - 1; !frontier.empty(); --max_distance) {
    for (const State& state : std::exchange(frontier, {})) {
      context.throw_if_stopped();
      successors.clear();
      if (!append_successors(state, max_distance, successors)) return false;
      for (const State& successor : successors) {
        if (!visited_states.insert(successor).second) continue;
        if (--state_budget < 0) return false;
        frontier.push_back(successor);
      }
    }
  }
  return true;
}

}  // namespace neroli
