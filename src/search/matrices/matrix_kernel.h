#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "search/matrices/matrix_record.h"
#include "search/matrices/prefetch_queue.h"
#include "search/matrices/record_codec.h"
#include "search/matrices/successor_buffer.h"
#include "search/runs/run_role.h"

namespace neroli {

// The kernel calls the lines of MatrixLayout::stored_side rows, and the others columns.

// One matrix at one depth.
struct MatrixVisit {
  const BandTables* tables = nullptr;
  MatrixLayout layout;
  MatrixIndex matrix = 0;
  std::uint32_t move_parity = 0;
  bool has_exclusive_moves = false;
  bool is_pruned = false;  // The products omit the positions that a commuting move has reached.
  // By side: the previous depth of the matrix that its inner moves come from. Both are rows. With
  // `is_pruned`, complete_matrix replaces those of the columns with their transposition.
  std::array<std::vector<PanelRecord>, 2> parents;
  std::vector<PanelRecord> previous;  // The previous depth of this matrix.
  std::vector<RecordView> older;      // The depth before that.
  std::vector<RecordView> candidates;
  std::vector<RecordView> arrivals;  // The candidates with kArrivalFlag.
  // complete_matrix adds the digests of those three, each of which brings its record into the
  // cache.
  RoleArray<KeyDigest>* read_digests = nullptr;
};

// Returns the products of the visited band that pick the lines of `side`.
inline const ProductSet& get_product_set(const MatrixVisit& visit, Side side) {
  return visit.tables->product_sets[side];
}

// The memory of the kernel, which holds the matrix of the current visit.
struct MatrixScratch {
  // These two are zero between visits.
  WordArray panels{/*has_random_access=*/true};
  WordArray panel_flags;  // A byte per panel.
  WordArray panel_bits;   // A bit per panel, which is set if the panel can be nonzero.
  WordArray strips;       // Of a SquareTransposer.
  RecordBuffer rows;      // Of the completed matrix, and of a payload before that.
  RecordBuffer parent_columns;
  RecordBuffer arrivals;
  std::array<WordArray, 3> lists;  // Temporary.
  PrefetchQueue prefetches;        // What the next visits read.

  [[nodiscard]] std::size_t get_byte_count() const {
    std::size_t byte_count = panels.get_byte_count() + rows.get_byte_count() +
                             parent_columns.get_byte_count() + arrivals.get_byte_count();
    for (const WordArray& array : lists) byte_count += array.get_byte_count();
    return byte_count;
  }
};

// Positions of one matrix.
struct CompletedMatrix {
  PanelRecord rows;
  PanelRecord arrivals;  // The union of MatrixVisit::arrivals, as rows.
  std::uint64_t position_count = 0;
  std::uint64_t goal_count = 0;
};

VectorShape get_vector_shape();

// Applies the inner moves to the parents, adds the candidates and removes the known positions. If
// any position is left, send_crossings and clear_matrix must follow. Throws CorruptDataError.
CompletedMatrix complete_matrix(MatrixVisit& visit, MatrixScratch& scratch);

// Returns the goal positions of `rows`, as rows, which are valid until the next call of the kernel.
// Precondition: they are those of the completed matrix, and its goal_count is positive.
PanelRecord select_goals(const MatrixVisit& visit, const PanelRecord& rows, MatrixScratch& scratch);

// Applies the products to the completed matrix, which loses its arrivals and pruned positions.
void send_crossings(const MatrixVisit& visit, const CompletedMatrix& completed,
                    MatrixScratch& scratch, SuccessorBuffer& successors);

// A part of send_crossings. It removes the arrivals, whose exclusive moves lead back, and the
// pruned positions. The matrix then has the lines of each side that a product picks.
void prepare_product_sets(const MatrixVisit& visit, const CompletedMatrix& completed,
                          MatrixScratch& scratch);

// Leaves zeros in place of the completed matrix.
void clear_matrix(const MatrixVisit& visit, MatrixScratch& scratch);

// Returns the union of some successors of one matrix, in which no panel repeats. It is valid until
// the next call of the kernel. Precondition: no matrix is visited.
PanelRecord merge_records(MatrixLayout layout, std::span<const PanelRecord> records,
                          MatrixScratch& scratch);

}  // namespace neroli
