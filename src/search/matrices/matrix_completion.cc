#include "search/matrices/matrix_kernel.h"

#include <fmt/core.h>
#include <algorithm>
#include <cstring>
#include "base/errors.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/matrices/matrix_completion.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "search/matrices/simd_panel-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {
namespace {

// The offsets of a panel's accumulators. A row move goes to the second if it commutes with all
// crossing moves of its target row.
constexpr std::size_t kRowMoveOffset = 0;
constexpr std::size_t kCommutingOffset = kPanelWordCount;
constexpr std::size_t kCandidateOffset = 2 * kCommutingOffset;
constexpr std::size_t kKnownOffset = 3 * kCommutingOffset;
constexpr std::size_t kAccumulatorWordCount = 4 * kCommutingOffset;
// The panels of one pass stay in the first-level cache.
constexpr std::size_t kPassPanelCount = 128;

// Returns the part at `offset` of a record's panel, and advances `words` past it.
HWY_INLINE Part read_part(std::uint32_t header, std::uint32_t offset, const std::uint32_t*& words) {
  const std::uint32_t lane_bits = header >> offset & ((1U << kPartLaneCount) - 1);
  return permute_selected<true>(load_part(std::exchange(words, words + hwy::PopCount(lane_bits))),
                                lane_bits);
}

// Counts the panels from `first` to `end`, and makes a record of them in the array of their words.
CompletedMatrix finish_record(MatrixIndex matrix, PanelOutput first, PanelOutput end) {
  if (end.header == first.header) return {};
  std::fill_n(end.word, kPanelWordCount, 0);
  std::uint64_t count = 0;
  for (const std::uint32_t* word = first.word; word < end.word; word += kPanelWordCount) {
    for (std::size_t index = 0; index < kPanelWordCount; index += 2)
      count += hwy::PopCount(load_word_pair(word + index));
  }
  return {finish_panel_record(matrix, first, end), count};
}

// Each loop is over a flat list and has no data-dependent branch, so that cache misses overlap.
class MatrixCompletion {
 public:
  MatrixCompletion(const MatrixVisit& visit, MatrixScratch& scratch)
      : visit_(visit),
        scratch_(scratch),
        area_(visit.tables->row_counts[visit.matrix / kOddRowsBit % 2] * visit.layout.panel_count),
        accumulators_(scratch.accumulators.reserve_words(area_ * kAccumulatorWordCount)),
        touched_flags_(
            reinterpret_cast<std::uint8_t*>(scratch.touched_flags.reserve_words(area_ / 4))) {}

  CompletedMatrix run_passes() {
    for (const PanelRecord& record : visit_.parents) move_rows(record);
    for (const PanelRecord& record : visit_.known) add_record(record, kKnownOffset);
    for (const PanelRecord& record : visit_.candidates) add_record(record, kCandidateOffset);
    return encode_record(list_touched_panels());
  }

 private:
  HWY_NOINLINE void add_record(const PanelRecord& record, std::size_t accumulator_offset) {
    std::uint32_t* const accumulators = accumulators_ + accumulator_offset;
    std::uint8_t* const touched_flags = touched_flags_;
    const std::size_t area = area_;
    const std::uint32_t* words = record.words;
    for (const std::uint32_t header : RecordWords(record.headers)) {
      const std::size_t index = header / kHeaderUnit;
      if (index >= area) [[unlikely]]
        throw CorruptDataError("a panel is outside its matrix");
      visit_parts([&](std::uint32_t offset) HWY_ATTR {
        merge_part(read_part(header, offset, words),
                   accumulators + (index * kAccumulatorWordCount) + offset);
      });
      touched_flags[index] = 0xFF;
    }
  }

  // Returns the end of the panels' words.
  HWY_NOINLINE const std::uint32_t* decode_panels(RecordWords headers, const std::uint32_t* words) {
    std::uint32_t* panel = scratch_.lists[2].reserve_words(kPassPanelCount * kPanelWordCount);
    for (const std::uint32_t header : headers) {
      visit_parts([&](std::uint32_t offset)
                      HWY_ATTR { store_part(read_part(header, offset, words), panel + offset); });
      panel += kPanelWordCount;
    }
    return words;
  }

  void move_rows(const PanelRecord& record) {
    const std::uint32_t* words = record.words;
    for (RecordWords headers = record.headers; !headers.empty();) {
      const RecordWords pass = headers.first(std::min(headers.size(), kPassPanelCount));
      const std::size_t move_count = list_row_moves(pass);
      words = decode_panels(pass, words);
      apply_row_moves(move_count);
      headers = headers.subspan(pass.size());
    }
  }

  // Lists the source and the accumulator panel of each move, and returns their count.
  HWY_NOINLINE std::size_t list_row_moves(RecordWords headers) {
    const std::size_t capacity = kPassPanelCount * visit_.tables->max_list_size;
    ListOutput moves{scratch_.lists[0].reserve_words(capacity),
                     scratch_.lists[1].reserve_words(capacity)};
    const std::uint32_t* const table_words = visit_.tables->words.data();
    const TableOffset lists =
        visit_.tables->row_moves[(visit_.matrix / kOddRowsBit % 2) ^ visit_.move_parity];
    const PanelDivider divider(visit_.layout.panel_count);
    std::uint32_t source = 0;
    for (const std::uint32_t header : headers) {
      const auto [row, panel] = divider.split_index(header / kHeaderUnit);
      moves.size += moves.write_list(table_words, lists + row, source, 4 * panel);
      source += kPanelWordCount;
    }
    return moves.size;
  }

  HWY_NOINLINE void apply_row_moves(std::size_t count) {
    const std::uint32_t* const panels = scratch_.lists[2].get_words();
    const std::uint32_t* const sources = scratch_.lists[0].get_words();
    const std::uint32_t* const targets = scratch_.lists[1].get_words();
    std::uint32_t* const accumulators = accumulators_;
    std::uint8_t* const touched_flags = touched_flags_;
    scratch_.prefetches.interleave(count, [&](std::size_t index) HWY_ATTR {
      const std::size_t target = targets[index];
      const std::uint32_t* const panel = panels + sources[index];
      std::uint32_t* const sum = accumulators + (target * kPanelWordCount);
      visit_parts([&](std::uint32_t offset)
                      HWY_ATTR { merge_part(load_part(panel + offset), sum + offset); });
      touched_flags[target / 4] = 0xFF;
    });
  }

  // Clears the flags.
  HWY_NOINLINE RecordWords list_touched_panels() {
    const hn::CappedTag<std::uint8_t, 32> flag_tag;
    constexpr std::uint32_t kFlagCount = hn::MaxLanes(flag_tag);
    std::uint32_t* const indices = scratch_.lists[0].reserve_words(area_);
    std::uint8_t* const touched_flags = touched_flags_;
    const Part lanes = hn::Iota(PartTag(), 0);
    std::size_t count = 0;
    for (std::uint32_t first = 0, area = area_; first < area; first += kFlagCount) {
      std::uint64_t bits = 0;
      hn::StoreMaskBits(flag_tag, hn::MaskFromVec(hn::LoadU(flag_tag, touched_flags + first)),
                        reinterpret_cast<std::uint8_t*>(&bits));
      if (bits == 0) continue;
      hn::StoreU(hn::Zero(flag_tag), flag_tag, touched_flags + first);
      for (std::uint32_t offset = 0; offset < kFlagCount; offset += kPartLaneCount) {
        const std::uint32_t lane_bits = bits >> offset & ((1U << kPartLaneCount) - 1);
        store_part(
            permute_selected<false>(hn::Add(lanes, broadcast_word(first + offset)), lane_bits),
            indices + count);
        count += hwy::PopCount(lane_bits);
      }
    }
    return {indices, count};
  }

  // Clears the accumulators, and keeps the positions that need column moves or crossing moves.
  HWY_NOINLINE CompletedMatrix encode_record(RecordWords touched_panels) {
    const std::size_t capacity =
        (touched_panels.size() * (kPanelWordCount + 1)) + kPanelRecordOverhead;
    const PanelOutput first{scratch_.lists[1].reserve_words(touched_panels.size()),
                            scratch_.record.reserve_words(capacity)};
    std::uint32_t* const crossing_rows =
        scratch_.crossing_rows.reserve_words(std::size_t{area_} * kPanelWordCount);
    std::uint32_t* const crossing_indices =
        scratch_.crossing_indices.reserve_words(touched_panels.size());
    std::uint32_t* const seed_panels = scratch_.seed_panels.reserve_words(capacity);
    std::uint32_t* const seed_indices = scratch_.seed_indices.reserve_words(touched_panels.size());
    std::uint32_t* const accumulators = accumulators_;
    PanelOutput output = first;
    std::size_t crossing_count = 0;
    std::size_t seed_count = 0;
    for (const std::size_t index : touched_panels) {
      bool has_crossings = false;
      bool has_seeds = false;
      write_panel(index, output, [&](std::uint32_t offset) HWY_ATTR {
        std::uint32_t* const sums = accumulators + (index * kAccumulatorWordCount) + offset;
        const Part commuting = take_part(sums + kCommutingOffset);
        const Part moved = hn::Or(commuting, take_part(sums + kRowMoveOffset));
        const Part positions = hn::AndNot(take_part(sums + kKnownOffset),
                                          hn::Or(moved, take_part(sums + kCandidateOffset)));
        const Part crossings = hn::AndNot(commuting, positions);
        store_part(crossings, crossing_rows + (index * kPanelWordCount) + offset);
        has_crossings |= find_nonzero_lanes(crossings) != 0;
        const Part seeds = hn::AndNot(moved, positions);
        store_part(seeds, seed_panels + (seed_count * kPanelWordCount) + offset);
        has_seeds |= find_nonzero_lanes(seeds) != 0;
        return positions;
      });
      crossing_indices[crossing_count] = seed_indices[seed_count] = index;
      crossing_count += static_cast<std::size_t>(has_crossings);
      seed_count += static_cast<std::size_t>(has_seeds);
    }
    scratch_.crossing_count = crossing_count;
    scratch_.seed_count = seed_count;
    STAT(1, output.header - first.header);
    STAT(2, touched_panels.size());
    STAT(3, crossing_count);
    STAT(4, seed_count);
    STAT(6, 1);
    return finish_record(visit_.matrix, first, output);
  }

  const MatrixVisit& visit_;
  MatrixScratch& scratch_;
  std::uint32_t area_;  // In panels.
  std::uint32_t* accumulators_;
  std::uint8_t* touched_flags_;
};

CompletedMatrix select_goal_panels(const MatrixVisit& visit, const PanelRecord& record,
                                   MatrixScratch& scratch) {
  const std::uint32_t* const table_words = visit.tables->words.data();
  const PanelDivider divider(visit.layout.panel_count);
  const TableOffset* const row_masks =
      table_words + visit.tables->goal_masks[visit.matrix % kMatricesPerBand];
  // Most rows allow no goal. The others' panels are listed as their headers and their words'
  // offsets.
  std::uint32_t* const first_selected = scratch.lists[0].reserve_words(2 * record.headers.size());
  std::uint32_t* selected = first_selected;
  std::uint32_t word_offset = 0;
  for (const std::uint32_t header : RecordWords(record.headers)) {
    selected[0] = header;
    selected[1] = word_offset;
    word_offset += hwy::PopCount(header % kHeaderUnit);
    selected +=
        2 * static_cast<std::size_t>(row_masks[divider.split_index(header / kHeaderUnit)[0]] != 0);
  }
  const std::size_t panel_count = (selected - first_selected) / 2;
  const std::size_t capacity = (panel_count * (kPanelWordCount + 1)) + kPanelRecordOverhead;
  const PanelOutput first{scratch.lists[1].reserve_words(panel_count),
                          scratch.lists[2].reserve_words(capacity)};
  PanelOutput output = first;
  const std::uint32_t* const band_masks = table_words + (visit.first_column / 32);
  for (const std::uint32_t* entry = first_selected; entry != selected; entry += 2) {
    const std::uint32_t header = entry[0];
    const auto [row, panel] = divider.split_index(header / kHeaderUnit);
    const std::uint32_t* const mask =
        band_masks + row_masks[row] + (std::size_t{panel} * kPanelWordCount);
    const std::uint32_t* words = record.words + entry[1];
    write_panel(header / kHeaderUnit, output, [&](std::uint32_t offset) HWY_ATTR {
      return hn::And(read_part(header, offset, words), load_part(mask + offset));
    });
  }
  return finish_record(visit.matrix, first, output);
}

CompletedMatrix run_completion(const MatrixVisit& visit, MatrixScratch& scratch) {
  return MatrixCompletion(visit, scratch).run_passes();
}

}  // namespace
}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neroli {

HWY_EXPORT(run_completion);
HWY_EXPORT(select_goal_panels);

CompletedMatrix select_goals(const MatrixVisit& visit, const PanelRecord& record,
                             MatrixScratch& scratch) {
  return HWY_DYNAMIC_DISPATCH(select_goal_panels)(visit, record, scratch);
}

CompletedMatrix complete_matrix(const MatrixVisit& visit, MatrixScratch& scratch) {
  return HWY_DYNAMIC_DISPATCH(run_completion)(visit, scratch);
}

}  // namespace neroli
#endif
