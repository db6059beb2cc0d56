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
  MatrixLayout layout;
  MatrixIndex matrix = 0;
  std::uint32_t move_parity = 0;
  // By side: that side of the previous depth of the matrix that its inner moves come from.
  std::array<std::vector<PanelRecord>, 2> parents;
  std::vector<PanelRecord> known;  // The rows of this matrix at the two previous depths.
  std::vector<PanelRecord> candidates;
  // By band, or empty if there is one owner. Products for other owners are pruned.
  std::span<const std::uint32_t> owners;
};

// The memory of the kernel, which holds the matrix of the current visit.
struct MatrixScratch {
  // These three are zero between visits.
  WordArray panels;
  WordArray panel_flags;  // A byte per panel.
  WordArray tiles;
  WordArray panel_bits;              // A bit per panel, which is set if the panel can be nonzero.
  std::array<WordArray, 2> records;  // By side.
  std::array<WordArray, 3> lists;    // Temporary.
  std::array<WordArray, 5> pruning_lists;
  PrefetchQueue prefetches;  // What the next visits read.

  [[nodiscard]] std::size_t get_byte_count() const {
    std::size_t byte_count = panels.get_byte_count();
    for (const WordArray& array : records) byte_count += array.get_byte_count();
    for (const WordArray& array : lists) byte_count += array.get_byte_count();
    for (const WordArray& array : pruning_lists) byte_count += array.get_byte_count();
    return byte_count;
  }
};

// Positions of one matrix. The records are empty without a position.
struct CompletedMatrix {
  std::array<std::string_view, 2> records;  // By side.
  std::uint64_t position_count = 0;
  std::uint64_t goal_count = 0;
};

VectorShape get_vector_shape();

// Applies the inner moves to the parents, adds the candidates and removes the known positions. If
// any position is left, send_crossings must follow. Throws CorruptDataError.
CompletedMatrix complete_matrix(const MatrixVisit& visit, MatrixScratch& scratch);

// Returns the goal positions of `rows`, as rows, which are valid until the next call of the kernel.
// Precondition: they are those of the completed matrix, and its goal_count is positive.
std::string_view select_goals(const MatrixVisit& visit, const PanelRecord& rows,
                              MatrixScratch& scratch);

// Applies the products to the completed matrix, and clears it.
void send_crossings(const MatrixVisit& visit, const CompletedMatrix& matrix, MatrixScratch& scratch,
                    SuccessorBuffer& successors);

}  // namespace neroli
