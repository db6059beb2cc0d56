#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>
#include "search/matrices/matrix_record.h"
#include "search/matrices/prefetch_queue.h"
#include "search/matrices/successor_buffer.h"

namespace neroli {

// One matrix at one depth.
struct MatrixVisit {
  const BlockTables* tables = nullptr;
  BandLayout layout;
  MatrixIndex matrix = 0;
  std::uint32_t first_column = 0;  // Of the band.
  std::uint32_t move_parity = 0;
  std::vector<PanelRecord> parents;  // The previous depth of the matrix that row moves come from.
  // This matrix at the two previous depths.
  std::vector<PanelRecord> known;
  std::vector<PanelRecord> candidates;
};

// The memory of the kernel, which holds the results of the last visit.
struct MatrixScratch {
  // Four panels per panel of the matrix. They and the next five arrays are zero between visits.
  WordArray accumulators;
  WordArray touched_flags;  // A byte per panel.
  WordArray crossing_rows;  // The positions that need their crossing moves.
  WordArray source_tiles;
  WordArray source_columns;  // The union of the rows of the source tiles.
  WordArray target_tiles;
  WordArray crossing_indices;  // Of the nonzero panels of crossing_rows, ascending.
  std::size_t crossing_count = 0;
  WordArray seed_panels;   // The nonzero panels of the positions that need their column moves.
  WordArray seed_indices;  // Ascending.
  std::size_t seed_count = 0;
  WordArray record;
  std::array<WordArray, 4> lists;  // Temporary.
  PrefetchQueue prefetches;        // What the next visits read.
};

struct CompletedMatrix {
  std::string_view record;  // Valid until the next call of the kernel. Empty without a position.
  std::uint64_t position_count = 0;
};

// Applies the row moves to the parents, adds the candidates and removes the known positions.
// Throws CorruptDataError.
CompletedMatrix complete_matrix(const MatrixVisit& visit, MatrixScratch& scratch);

// Returns the goal positions of `record`. Precondition: the block has goal masks.
CompletedMatrix select_goals(const MatrixVisit& visit, const PanelRecord& record,
                             MatrixScratch& scratch);

ShuffleShape get_shuffle_shape();

// Both must follow each complete_matrix that has found positions. They omit the successors that a
// row move from another position of this depth also leads to.
void append_column_successors(const MatrixVisit& visit, MatrixScratch& scratch,
                              SuccessorBuffer& successors);
void append_crossing_successors(const MatrixVisit& visit, MatrixScratch& scratch,
                                SuccessorBuffer& successors);

}  // namespace neroli
