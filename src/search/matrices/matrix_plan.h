#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>
#include "search/matrices/item_rules.h"
#include "search/matrices/word_graph.h"

namespace neroli {

// A row of a matrix is a whole number of panels.
inline constexpr std::uint32_t kPanelShift = 9;
inline constexpr std::uint32_t kPanelBitCount = 1U << kPanelShift;
// A matrix has at most this many panels, and so at most as many rows.
inline constexpr std::uint32_t kMaxPanelCount = 1U << 16;
// A block has fewer columns than this.
inline constexpr std::uint32_t kLineBitCount = 20;
inline constexpr std::uint32_t kMaxLineCount = 1U << kLineBitCount;

// A matrix's index is its block's first one, plus 4 * band, plus these bits for odd rows and odd
// columns. The matrices of one band exchange rows, so their records share a prefix: the index / 4.
using MatrixIndex = std::uint32_t;
inline constexpr MatrixIndex kOddRowsBit = 2;
inline constexpr MatrixIndex kOddColumnsBit = 1;
inline constexpr MatrixIndex kMatricesPerBand = 4;

// One position.
struct MatrixBit {
  MatrixIndex matrix = 0;
  std::uint32_t address = 0;  // The bit's index in row-major order.
  auto operator<=>(const MatrixBit&) const = default;
};

// How the columns of a block are divided into bands, whose matrices fit in the cache.
struct BandLayout {
  std::uint16_t panel_count = 1;            // Per row of one band.
  std::uint8_t band_shift = kLineBitCount;  // A band has 2^band_shift columns.

  [[nodiscard]] std::uint32_t get_column_mask() const { return (1U << band_shift) - 1; }
  // `matrix` is in band 0.
  [[nodiscard]] MatrixBit locate_bit(MatrixIndex matrix, std::uint32_t row,
                                     std::uint32_t column) const {
    return {matrix + ((column >> band_shift) * kMatricesPerBand),
            (row * panel_count * kPanelBitCount) + (column & get_column_mask())};
  }
};

// The words through one node of the cut. Its rows are the prefixes, and its columns the suffixes.
struct MatrixBlock {
  WordGraph::NodeIndex node = 0;
  MatrixIndex first_matrix = 0;
  BandLayout layout;
};

// What a MatrixPlan may cost.
struct MatrixPlanLimits {
  std::size_t node_count = 0;
  std::size_t move_count = 0;
};

// Cuts a puzzle's words at one level of their graph, and numbers every legal position. Neighboring
// blocks have the same large pieces on each side, so few moves leave a range of matrices.
// Immutable.
struct MatrixPlan {
  // Throws RepresentationError.
  MatrixPlan(const Puzzle& puzzle, Orientation orientation, const MatrixPlanLimits& limits);

  // Throws CorruptDataError if there is no such band.
  [[nodiscard]] std::uint32_t find_block(std::uint64_t band) const;
  // Precondition: `position` is reachable.
  [[nodiscard]] MatrixBit encode_position(const Position& position) const;
  // Throws CorruptDataError if `bit` is no position.
  [[nodiscard]] Position decode_position(MatrixBit bit) const;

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
