#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "search/matrices/item_rules.h"
#include "search/matrices/line_strips.h"
#include "search/matrices/matrix_layout.h"

namespace neroli {

// The words through one node of the cut. Its rows are the prefixes, and its columns the suffixes.
// Each pair of a strip of rows and a strip of columns is a band.
struct MatrixBlock {
  [[nodiscard]] BandIndex get_band_index(std::uint32_t row_strip,
                                         std::uint32_t column_strip) const {
    return first_band + (row_strip * strip_counts[kSuffixSide]) + column_strip;
  }

  WordGraph::NodeIndex node = 0;
  BandIndex first_band = 0;
  std::array<std::uint32_t, 2> strip_counts{};  // By side.
  std::uint32_t first_boundary = 0;             // In MatrixPlan::boundaries.
  Side stored_side = kPrefixSide;
};

// The unit of tables, tasks and ownership.
struct MatrixBand {
  [[nodiscard]] MatrixLayout get_layout() const {
    return {{MatrixLayout::compute_pitch(strips[kPrefixSide].get_line_counts()),
             MatrixLayout::compute_pitch(strips[kSuffixSide].get_line_counts())},
            stored_side};
  }

  BandIndex index = 0;
  WordGraph::NodeIndex node = 0;
  std::array<LineStrip, 2> strips;  // By side.
  Side stored_side = kPrefixSide;
};

// Identifies one plan of a puzzle: its Orientation, plus kOrientationCount times the number of
// halvings of its matrices' area. Only tests halve it.
using MatrixParameters = std::uint32_t;

// What a MatrixPlan may cost.
struct MatrixPlanLimits {
  std::size_t node_count = 0;
  std::size_t move_count = 0;
  std::size_t band_count = SIZE_MAX;
  WordGraph::ProgressHandler report_progress = {};
};

// Cuts a puzzle's words at one level of their graph, and numbers every legal position. Neighboring
// blocks have the same large pieces on each side and the same outline, and neighboring strips the
// same items next to the cut, so few moves leave an interval of bands. It has no array by band.
// Immutable.
struct MatrixPlan {
  static constexpr double kLinesPerBlock = 500;  // The fixed cost of a block.

  // Throws RepresentationError.
  MatrixPlan(const Puzzle& puzzle, MatrixParameters parameters, const MatrixPlanLimits& limits);

  // Both throw CorruptDataError if there is no such band.
  void require_band(std::uint64_t index) const;
  [[nodiscard]] MatrixBand find_band(std::uint64_t index) const;
  [[nodiscard]] LineStrip get_strip(const MatrixBlock& block, Side side, std::uint32_t index) const;
  // Returns the index of the strip that has a line.
  [[nodiscard]] std::uint32_t find_strip(const MatrixBlock& block, Side side, std::uint32_t parity,
                                         std::uint32_t rank) const;
  // Precondition: `position` is reachable.
  [[nodiscard]] MatrixBit encode_position(const Position& position) const;
  // The same for concatenated words, whose bits it appends. It is fastest for a few dozen.
  void encode_words(std::span<const ItemIndex> words, std::vector<MatrixBit>& bits) const;
  // Throws CorruptDataError if `bit` is no position.
  [[nodiscard]] Position decode_position(MatrixBit bit) const;

  // Returns the parameters that divide a block of average size into several bands.
  [[nodiscard]] MatrixParameters compute_small_band_parameters() const;

  // Returns the cost of the tables and of a visit of every block, in lines.
  [[nodiscard]] double estimate_size() const {
    return get_cut().count_lines() + (kLinesPerBlock * get_cut().node_count);
  }

  MatrixParameters parameters;
  ItemBoard board;
  ItemRules rules;
  WordGraph graph;
  std::uint32_t move_parity = 0;  // 1 if each move changes the parity of its word.
  std::uint32_t cut_level = 0;
  BandIndex band_count = 0;
  std::vector<MatrixBlock> blocks;          // Ascending by band.
  std::vector<MatrixBlock> blocks_by_node;  // From the first node of the cut.
  std::vector<ByParity> boundaries;         // Between the strips of the blocks.
  // The swept cells of the exclusive moves. These cross the cut, and no position has two of them.
  // The exclusive move of a position that one has reached is therefore the reverse move.
  std::vector<CellSet> exclusive_moves;

  [[nodiscard]] const WordGraph::Level& get_cut() const { return graph.get_levels()[cut_level]; }
  [[nodiscard]] const MatrixBlock& get_node_block(WordGraph::NodeIndex node) const {
    return blocks_by_node[node - get_cut().first_node];
  }

 private:
  [[nodiscard]] MatrixBit find_bit(const MatrixBlock& block,
                                   const std::array<WordGraph::Cursor, 2>& lines) const;
  [[nodiscard]] std::span<const ByParity> list_boundaries(const MatrixBlock& block,
                                                          Side side) const {
    return std::span(boundaries)
        .subspan(
            block.first_boundary + (side == kPrefixSide ? 0 : block.strip_counts[kPrefixSide] - 1),
            block.strip_counts[side] - 1);
  }
};

}  // namespace neroli
