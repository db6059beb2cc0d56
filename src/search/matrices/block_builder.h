#pragma once

#include <array>
#include <span>

#include "search/matrices/block_tables.h"
#include "search/matrices/crossing_list.h"

namespace neroli {

class TableLimit;

// Derives the tables of any band from the plan alone, so that a node pays only for the bands that
// it visits. Owns scratch memory, so only one thread may use it at a time.
class BlockBuilder {
 public:
  // `plan` must outlive the builder. A band that needs more than about `max_bytes` is an error.
  // `charge_bytes` receives the builder's size while it builds a large band.
  BlockBuilder(const MatrixPlan& plan, std::size_t max_bytes,
               std::function<void(std::size_t)> charge_bytes = nullptr);

  // Throws RepresentationError, and CorruptDataError if there is no such band.
  BlockTables build_tables(BandIndex index);
  // Beside the edges, the other arrays are about twice as large as the tables.
  [[nodiscard]] std::size_t estimate_byte_count() const {
    std::size_t edge_count = 0;
    for (const auto& [edges, direct_edges] : edges_)
      edge_count += edges.capacity() + direct_edges.capacity();
    return (3 * tables_.words.capacity() * sizeof(std::uint32_t)) +
           (edge_count * 2 * sizeof(std::uint32_t)) + max_line_bytes_;
  }

 private:
  // Calls visit(source line, target line, is_direct) for the lines of each closed move of `side`,
  // in ascending order, and then finish_move(). It omits one of each move and its reverse.
  void visit_closed_moves(Side side, const auto& visit, const auto& finish_move);
  void write_neighbors(Side side, TableLimit& limit);

  const MatrixPlan& plan_;
  std::size_t max_bytes_;
  std::function<void(std::size_t)> charge_bytes_;
  std::size_t max_line_bytes_ = 0;  // Of lines_, over all bands so far.
  std::array<LineSet, 2> lines_;    // By side.
  std::array<LineSet::Bitmap, 2> bitmaps_;
  // By parity, then the indirect and the direct moves: source and target.
  std::array<std::array<std::vector<std::array<std::uint32_t, 2>>, 2>, 2> edges_;
  std::vector<std::uint8_t> direct_counts_;
  std::vector<std::uint32_t> target_lines_;
  std::vector<std::uint32_t> offsets_;
  std::vector<std::uint16_t> neighbors_;
  CrossingList crossings_;
  BlockTables tables_;
};

}  // namespace neroli
