#pragma once

#include <array>
#include <span>
#include <utility>

#include "search/matrices/band_tables.h"
#include "search/matrices/crossing_list.h"

namespace neroli {

class TableLimit;

// Derives the tables of any band from the plan alone, so that a node pays only for the bands that
// it visits. Owns scratch memory, so only one thread may use it at a time.
class BandBuilder {
 public:
  // `plan` and `pool` must outlive the builder. A band that needs more than about `max_bytes` is an
  // error. `charge_bytes` receives the builder's size while it builds a large band.
  BandBuilder(const MatrixPlan& plan, WordPool& pool, std::size_t max_bytes,
              std::function<void(std::size_t)> charge_bytes = nullptr);

  // Only the tables that are built after a call with `true` have BandTables::commuting_moves.
  void set_pruning(bool is_pruning) { is_pruning_ = is_pruning; }
  // Throws CorruptDataError if there is no such band. Throws RepresentationError.
  BandTables build_tables(BandIndex index);
  // Returns the estimated time of the builds since the last call; see PrefixWork.
  std::uint64_t take_work_nanoseconds() { return std::exchange(work_nanoseconds_, 0); }
  // Beside the neighbors, the other arrays are about twice as large as the tables.
  [[nodiscard]] std::size_t estimate_byte_count() const {
    return (3 * tables_.words.capacity() * sizeof(std::uint32_t)) +
           neighbor_writers_[0].get_capacity_bytes() + neighbor_writers_[1].get_capacity_bytes() +
           max_line_bytes_;
  }

 private:
  // Calls visit(source line, target line, is_direct) for the lines of each closed move of `side`,
  // in ascending order, and then finish_move(). It omits one of each move and its reverse.
  void visit_closed_moves(Side side, const auto& visit, const auto& finish_move);
  void write_neighbors(Side side, TableLimit& limit);

  const MatrixPlan& plan_;
  WordPool& pool_;
  std::size_t max_bytes_;
  std::function<void(std::size_t)> charge_bytes_;
  bool is_pruning_ = false;
  std::size_t max_line_bytes_ = 0;  // Of lines_, over all bands so far.
  std::array<LineSet, 2> lines_;    // By side.
  std::array<LineSet::Bitmap, 2> bitmaps_;
  std::array<NeighborWriter, 2> neighbor_writers_;  // By parity.
  std::vector<std::uint32_t> target_lines_;
  CrossingList crossings_;
  BandTables tables_;
  std::uint64_t work_nanoseconds_ = 0;
};

}  // namespace neroli
