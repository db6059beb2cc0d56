#define HWY_WANT_AVX3_DL

#include "search/matrices/matrix_kernel.h"

#include <algorithm>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/matrices/matrix_completion.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "search/matrices/simd_inner_moves-inl.h"
#include "search/matrices/simd_transpose-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {
namespace {

// `words` are the first ones of `array`. Overwrites a panel after them.
std::uint64_t count_positions(RecordWords words, WordArray& array) {
  std::fill_n(array.get_words() + words.size(), kPanelWordCount, 0);
  Part counts = broadcast_word(0);
  for (std::size_t index = 0; index < words.size(); index += kPartLaneCount)
    counts = hn::Add(counts, count_part_bits(load_part(&words[index])));
  return hn::GetLane(hn::SumOfLanes(PartTag(), counts));
}

// Calls visitor(index, get_part) for each panel of `rows`. get_part(word offset) returns its goals.
HWY_INLINE void visit_goal_panels(const MatrixVisit& visit, const PanelRecord& rows,
                                  const std::uint32_t* panels, const auto& visitor) {
  const Side side = visit.layout.stored_side;
  const std::uint32_t first_index = visit.layout.get_panel_index(side, 0);
  const PanelDivider divider(visit.layout.pitches[side]);
  const std::uint32_t row_count =
      visit.tables->line_counts[side][get_side_parity(visit.matrix, side)];
  const auto* const row_masks = visit.tables->get_array<TableOffset>(
      visit.tables->goal_masks[visit.matrix % kMatricesPerBand]);
  const auto* const band_masks = visit.tables->get_array<std::uint32_t>(0);
  for (const std::uint32_t header : RecordWords(rows.headers)) {
    const std::size_t index = header / kHeaderUnit;
    const auto [panel, row] = divider.split_index(index - first_index);
    check_line(row, row_count);
    const std::uint32_t* const mask =
        band_masks + row_masks[row] + (std::size_t{panel} * kPanelWordCount);
    visitor(index, [&](std::uint32_t offset) HWY_ATTR {
      return hn::And(load_part(panels + (index * kPanelWordCount) + offset),
                     load_part(mask + offset));
    });
  }
}

HWY_NOINLINE std::uint64_t count_goals(const MatrixVisit& visit, const PanelRecord& rows,
                                       const std::uint32_t* panels) {
  Part counts = broadcast_word(0);
  visit_goal_panels(visit, rows, panels, [&](std::size_t /*index*/, const auto& get_part) HWY_ATTR {
    visit_parts([&](std::uint32_t offset)
                    HWY_ATTR { counts = hn::Add(counts, count_part_bits(get_part(offset))); });
  });
  return hn::GetLane(hn::SumOfLanes(PartTag(), counts));
}

// Returns the columns of the `parents`, which are in scratch.parent_columns.
PanelRecord transpose_sparse_parents(std::span<const PanelRecord> parents,
                                     const DenseMatrix& matrix) {
  for (const PanelRecord& record : parents) matrix.add_panels(record);
  matrix.take_flags();
  const Side side = matrix.layout.stored_side;
  transpose_bits<true>(matrix, side);
  return matrix.encode_panels<true>(matrix.layout.get_range(get_other_side(side)),
                                    matrix.scratch.parent_columns);
}

// Moves the columns of each square of `rows` while they are in the cache. With `keeps_columns`, it
// also returns them.
HWY_NOINLINE PanelRecord move_dense_columns(const PanelRecord& rows, const DenseMatrix& matrix,
                                            const LineMover<>& mover, bool keeps_columns) {
  const PanelRange range = matrix.layout.get_range(get_other_side(matrix.layout.stored_side));
  const PanelOutput first =
      matrix.scratch.parent_columns.reserve_panels(keeps_columns ? range.end - range.first : 0);
  PanelOutput output = first;
  transpose_record(
      rows, matrix,
      [&](RecordWords lines, std::uint32_t first_index, const auto& read_line) HWY_ATTR {
        mover.move_panels(
            lines, first_index, [&](const std::uint32_t& header, std::uint32_t* panel) HWY_ATTR {
              const std::size_t line = load_panel_index(header);
              visit_parts([&](std::uint32_t offset)
                              HWY_ATTR { store_part(read_line(line, offset), panel + offset); });
            });
        if (!keeps_columns) return;
        for (const std::uint32_t header : lines) {
          write_panel(first_index + (header / kHeaderUnit), output,
                      [&](std::uint32_t offset)
                          HWY_ATTR { return read_line(header / kHeaderUnit, offset); });
        }
      });
  return output.get_record(first);
}

// Applies the inner moves to the zero `matrix`. Returns about the number of words that they add to
// its columns.
std::size_t apply_inner_moves(MatrixVisit& visit, const DenseMatrix& matrix) {
  std::size_t column_word_count = 0;
  const Side stored_side = visit.layout.stored_side;
  for (const Side side : {get_other_side(stored_side), stored_side}) {
    std::vector<PanelRecord>& parents = visit.parents[side];
    const std::uint32_t parity = get_side_parity(visit.matrix, side) ^ visit.move_parity;
    if (!visit.tables->has_neighbors(side, parity)) parents.clear();
    if (parents.empty()) continue;
    const auto create_mover = [&] { return LineMover<>(matrix, *visit.tables, side, parity); };
    if (side != stored_side) {
      for (const PanelRecord& record : parents) column_word_count += 2 * record.words.size();
      if (parents.size() == 1 && is_dense_record(parents[0])) {
        parents[0] = move_dense_columns(parents[0], matrix, create_mover(), visit.is_pruned);
        continue;
      }
      parents = {transpose_sparse_parents(parents, matrix)};
    }
    for (const PanelRecord& record : parents) create_mover().move_record(record);
  }
  return column_word_count;
}

// Adds `views` to `matrix`, and returns about the number of words that they add to its columns.
std::size_t add_candidates(const MatrixVisit& visit, std::span<const RecordView> views,
                           const DenseMatrix& matrix) {
  std::size_t word_count = 0;
  for (const RecordView& view : views) {
    (*visit.read_digests)[kCandidateRole] += compute_record_digest(view);
    const PanelRecord record = unpack_record(view.payload, matrix.scratch.rows, {0, matrix.area});
    matrix.add_panels(record);
    word_count += record.words.size() / 2;
  }
  return word_count;
}

// Returns the union of the visit's arrivals, as rows. `matrix` is zero before and after.
PanelRecord merge_arrivals(const MatrixVisit& visit, const DenseMatrix& matrix) {
  if (visit.arrivals.empty()) return {};
  const Side side = visit.layout.stored_side;
  const std::size_t column_word_count = add_candidates(visit, visit.arrivals, matrix);
  matrix.take_flags();
  transpose_side<true>(matrix, get_other_side(side), column_word_count);
  return matrix.encode_panels<true>(visit.layout.get_range(side), matrix.scratch.arrivals);
}

CompletedMatrix run_completion(MatrixVisit& visit, MatrixScratch& scratch) {
  const DenseMatrix matrix(visit.layout, scratch);
  const Side side = visit.layout.stored_side;
  const PanelRange range = visit.layout.get_range(side);
  const PanelRecord arrivals = merge_arrivals(visit, matrix);
  std::size_t column_word_count = apply_inner_moves(visit, matrix);
  matrix.add_panels(arrivals);
  column_word_count += add_candidates(visit, visit.candidates, matrix);
  matrix.take_flags();
  transpose_side<true>(matrix, get_other_side(side), column_word_count);
  for (const PanelRecord& record : visit.previous) matrix.remove_panels(record);
  for (const RecordView& view : visit.older) {
    (*visit.read_digests)[kOlderRole] += compute_record_digest(view);
    matrix.remove_panels(unpack_record(view.payload, scratch.rows, range));
  }

  CompletedMatrix completed{.rows = matrix.encode_panels<false>(range, scratch.rows),
                            .arrivals = arrivals};
  if (completed.rows.headers.empty()) return completed;
  completed.position_count = count_positions(completed.rows.words, scratch.rows.words);
  if (visit.tables->goal_masks[0] != 0)
    completed.goal_count = count_goals(visit, completed.rows, matrix.panels);
  matrix.take_flags();
  return completed;
}

// Clears the positions that a commuting move of `side` has reached: the target of each crossing
// finds their successors by that move. Precondition: can_prune_side.
void prune_side(const MatrixVisit& visit, const DenseMatrix& matrix, Side side) {
  const LineMover<true> mover(matrix, *visit.tables, side,
                              get_side_parity(visit.matrix, side) ^ visit.move_parity);
  for (const PanelRecord& record : visit.parents[side]) mover.move_record(record);
}

bool can_prune_side(const MatrixVisit& visit, Side side) {
  const std::uint32_t parity = get_side_parity(visit.matrix, side) ^ visit.move_parity;
  return visit.is_pruned && !visit.parents[side].empty() &&
         visit.tables->commuting_moves[side][parity] != 0;
}

void prepare_picked_lines(const MatrixVisit& visit, const CompletedMatrix& completed,
                          MatrixScratch& scratch) {
  const DenseMatrix matrix(visit.layout, scratch);
  const Side side = visit.layout.stored_side;
  matrix.remove_panels(completed.arrivals);
  const Side other_side = get_other_side(side);
  const std::size_t word_count = completed.rows.words.size();
  if (can_prune_side(visit, side)) prune_side(visit, matrix, side);
  if (can_prune_side(visit, other_side)) {
    transpose_side<true>(matrix, side, word_count);
    matrix.clear_bits(side);
    prune_side(visit, matrix, other_side);
    if (get_product_set(visit, side).product_count > 0)
      transpose_side<false>(matrix, other_side, word_count);
  } else if (get_product_set(visit, other_side).product_count > 0) {
    transpose_side<false>(matrix, side, word_count);
  }
}

PanelRecord select_goal_panels(const MatrixVisit& visit, const PanelRecord& rows,
                               MatrixScratch& scratch) {
  const PanelOutput first{scratch.lists[0].reserve_words(rows.headers.size()),
                          scratch.lists[1].reserve_words(rows.headers.size() * kPanelWordCount)};
  PanelOutput output = first;
  visit_goal_panels(visit, rows, scratch.panels.get_words(),
                    [&](std::size_t index, const auto& get_part)
                        HWY_ATTR { write_panel(index, output, get_part); });
  return output.get_record(first);
}

PanelRecord merge_panels(MatrixLayout layout, std::span<const PanelRecord> records,
                         MatrixScratch& scratch) {
  const DenseMatrix matrix(layout, scratch);
  for (const PanelRecord& record : records) matrix.add_panels(record);
  matrix.take_flags();
  return matrix.encode_panels<true>({0, matrix.area}, scratch.rows);
}

void clear_panels(const MatrixVisit& visit, MatrixScratch& scratch) {
  DenseMatrix(visit.layout, scratch).clear_panels();
}

}  // namespace
}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neroli {

HWY_EXPORT(run_completion);
HWY_EXPORT(prepare_picked_lines);
HWY_EXPORT(select_goal_panels);
HWY_EXPORT(clear_panels);
HWY_EXPORT(merge_panels);

CompletedMatrix complete_matrix(MatrixVisit& visit, MatrixScratch& scratch) {
  return HWY_DYNAMIC_DISPATCH(run_completion)(visit, scratch);
}

void prepare_product_sets(const MatrixVisit& visit, const CompletedMatrix& completed,
                          MatrixScratch& scratch) {
  HWY_DYNAMIC_DISPATCH(prepare_picked_lines)(visit, completed, scratch);
}

PanelRecord select_goals(const MatrixVisit& visit, const PanelRecord& rows,
                         MatrixScratch& scratch) {
  return HWY_DYNAMIC_DISPATCH(select_goal_panels)(visit, rows, scratch);
}

void clear_matrix(const MatrixVisit& visit, MatrixScratch& scratch) {
  HWY_DYNAMIC_DISPATCH(clear_panels)(visit, scratch);
}

PanelRecord merge_records(MatrixLayout layout, std::span<const PanelRecord> records,
                          MatrixScratch& scratch) {
  return HWY_DYNAMIC_DISPATCH(merge_panels)(layout, records, scratch);
}

}  // namespace neroli
#endif
