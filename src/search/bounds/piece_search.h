#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "search/bounds/anonymous_table.h"
#include "search/bounds/empty_set_graph.h"

namespace neroli {

// A move of a kept piece from a column.
struct KeptMove {
  std::uint32_t column = 0;
  std::uint32_t neighbor = 0;  // A column, or else a placement that has none.
};
// By mover of an EmptySetGraph, then by destination; ascending. An anonymous mover has no lists.
using KeptMoveLists = std::vector<std::vector<std::vector<KeptMove>>>;

// Searches from entries of an AnonymousTable for all their positions at once. An anonymous cell
// becomes part of a piece when it first moves. That piece then keeps its shape, and no kind has
// more pieces than the puzzle. Immutable and thread-safe. Its arguments must outlive it.
class PieceSearch {
 public:
  // An upper bound of the memory of refute_limit, per state of its budget.
  static constexpr std::uint64_t kStateByteCount = 320;

  static bool supports_plan(const AnonymousPlan& plan);

  // Precondition: supports_plan(plan).
  PieceSearch(const AbstractBoard& board, const AnonymousPlan& plan, const EmptySetGraph& graph,
              const KeptMoveLists& kept_moves, const AnonymousTable& table);

  struct Query {
    std::uint32_t column = 0;
    std::span<const std::uint32_t> rows;
    std::uint64_t uncovered_cells = 0;  // A bit per tracked cell that no kept piece covers.
    int move_limit = 0;
  };

  // Returns true only if no position of the query's entries has a solution within its move_limit.
  // Subtracts its states from `state_budget`, and returns false if that ends first.
  // Precondition: none of those entries has distance 0, and each position with a shorter solution
  // has an admissible distance in the table.
  bool refute_limit(const Query& query, std::int64_t& state_budget,
                    const ParallelContext& context) const;

 private:
  // Each anonymous kind has a code from 1 on. Bit i of a set of cells is the i-th tracked cell.
  static constexpr std::size_t kCodeBitCount = 4;

  struct State;
  struct Mover {
    std::uint64_t cells = 0;
    std::uint64_t first_cell = 0;
    std::uint32_t code = 0;  // 0 for a kept piece.
  };

  // Appends the successors whose distance in the table is at most `max_distance`. Returns false if
  // one of them may be a goal, or has no column.
  bool append_successors(const State& state, int max_distance, std::vector<State>& states) const;
  // Removes the piece of an anonymous mover. Returns false if `state` can have no such piece.
  bool lift_piece(const Mover& mover, State& state) const;

  const EmptySetGraph& graph_;
  const KeptMoveLists& kept_moves_;
  const AnonymousTable& table_;
  std::vector<Mover> movers_;                                        // Those of graph_.
  std::array<int, std::size_t{1} << kCodeBitCount> piece_counts_{};  // By code.
};

}  // namespace neroli
