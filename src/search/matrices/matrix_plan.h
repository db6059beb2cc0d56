#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "search/matrices/item_rules.h"
#include "search/matrices/matrix_layout.h"

namespace neroli {

// The words through one node of the cut. Its rows are the prefixes, and its columns the suffixes.
struct MatrixBlock {
  WordGraph::NodeIndex node = 0;
  MatrixIndex first_matrix = 0;
  MatrixLayout layout;
};

// What a MatrixPlan may cost.
struct MatrixPlanLimits {
  std::size_t node_count = 0;
  std::size_t move_count = 0;
  // At most 2^15. Moves between bands cost more than cache misses, so only large blocks are
  // divided.
  std::uint32_t matrix_panel_count = 1 << 15;
  std::size_t band_count = SIZE_MAX;
  WordGraph::ProgressHandler report_progress = {};
};

// Cuts a puzzle's words at one level of their graph, and numbers every legal position. Neighboring
// blocks have the same large pieces on each side, so few moves leave a range of matrices.
// Immutable.
struct MatrixPlan {
  static constexpr double kLinesPerBlock = 500;  // The fixed cost of a block.

  // Throws RepresentationError.
  MatrixPlan(const Puzzle& puzzle, Orientation orientation, const MatrixPlanLimits& limits);

  // Throws CorruptDataError if there is no such band.
  [[nodiscard]] std::uint32_t find_block(std::uint64_t band) const;
  // Precondition: `position` is reachable.
  [[nodiscard]] MatrixBit encode_position(const Position& position) const;
  // Throws CorruptDataError if `bit` is no position.
  [[nodiscard]] Position decode_position(MatrixBit bit) const;

  // Returns the cost of the tables and of a visit of every block, in lines.
  [[nodiscard]] double estimate_size() const {
    return get_cut().count_lines() + (kLinesPerBlock * get_cut().node_count);
  }

  Orientation orientation;
  ItemBoard board;
  ItemRules rules;
  WordGraph graph;
  std::uint32_t move_parity = 0;  // 1 if each move changes the parity of its word.
  std::uint32_t cut_level = 0;
  std::vector<MatrixBlock> blocks;
  std::vector<std::uint32_t> blocks_by_band;
  std::vector<MatrixBlock> blocks_by_node;  // From the first node of the cut.

  [[nodiscard]] const WordGraph::Level& get_cut() const { return graph.get_levels()[cut_level]; }
  [[nodiscard]] const MatrixBlock& get_node_block(WordGraph::NodeIndex node) const {
    return blocks_by_node[node - get_cut().first_node];
  }
};

}  // namespace neroli
