// Included once per Highway target, after hwy/highway.h.
#if defined(NEROLI_SEARCH_SIMD_TRANSPOSE_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEROLI_SEARCH_SIMD_TRANSPOSE_INL_H
#undef NEROLI_SEARCH_SIMD_TRANSPOSE_INL_H
#else
#define NEROLI_SEARCH_SIMD_TRANSPOSE_INL_H
#endif

#include <hwy/highway.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "search/matrices/simd_matrix-inl.h"
#include "search/matrices/simd_square-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

// Returns true if squares are faster than single bits for that many nonzero words and strips.
HWY_INLINE bool is_dense(std::size_t word_count, std::size_t strip_count) {
  constexpr std::size_t kMinWordsPerStrip = 32;
  return kCanTransposeSquares && word_count >= kMinWordsPerStrip * strip_count;
}

inline bool is_dense_record(const PanelRecord& record) {
  const RecordWords headers = record.headers;
  std::uint32_t strip_count = 1;
  const std::size_t max_count =
      ((headers.back() - headers.front()) / kHeaderUnit / kStripLineCount) + 1;
  if (is_dense(record.words.size(), max_count)) return true;
  for (std::size_t index = 1; index < headers.size(); ++index)
    strip_count += static_cast<std::uint32_t>((headers[index] ^ headers[index - 1]) >=
                                              kStripLineCount * kHeaderUnit);
  return is_dense(record.words.size(), strip_count);
}

// Returns the nonzero lines of a transposed square as headers, if its side has `line_count` lines
// from the square's first one on.
HWY_INLINE RecordWords list_square_lines(const SquareTransposer& square, std::uint32_t line_count,
                                         MatrixScratch& scratch) {
  return list_panels(square.get_line_bits(), 0, std::min(line_count, kPanelBitCount),
                     scratch.lists[0]);
}

// Moves the panels of the strip from `first_index` to `end_index` from the front of `record` to
// `square`.
HWY_NOINLINE inline void take_strip(PanelRecord& record, std::uint32_t first_index,
                                    std::uint32_t end_index, std::size_t strip,
                                    SquareTransposer& square, PrefetchQueue& prefetches) {
  const std::uint32_t* header = record.headers.data();
  const std::uint32_t* const end = header + record.headers.size();
  const std::uint32_t* words = record.words.data();
  std::size_t line = load_panel_index(*header) - first_index;
  if (line >= end_index - first_index) return;
  std::uint32_t* const panels = square.clear_strip(strip);
  std::uint32_t groups = 0;
  do {
    groups |= 1U << (line / kGroupLineCount);
    read_panel(*header, words, [&](std::uint32_t offset, Part part) HWY_ATTR {
      store_part(part, panels + (line * kPanelWordCount) + offset);
    });
    line = load_panel_index(*++header) - first_index;
  } while (header != end && line < end_index - first_index);
  record = {{header, end}, record.words.subspan(words - record.words.data())};
  square.add_strip<false>(strip, panels, groups, prefetches);
}

// Transposes a complete depth, and leaves `matrix` as it is. For each square, it calls
// consume(lines, index of its first line's panel, line reader). Throws CorruptDataError.
HWY_INLINE void transpose_record(PanelRecord record, const DenseMatrix& matrix,
                                 const auto& consume) {
  const MatrixLayout layout = matrix.layout;
  const Side target_side = get_other_side(layout.stored_side);
  const std::uint32_t side_index = layout.get_panel_index(layout.stored_side, 0);
  const PanelDivider divider(layout.pitches[layout.stored_side]);
  for (std::uint32_t end_index = 0; !record.headers.empty();) {
    const std::uint32_t index = record.headers[0] / kHeaderUnit;
    if (index < end_index) throw CorruptDataError("the panels of a depth are not ascending");
    const auto [panel, line] = divider.split_index(index - side_index);
    const std::uint32_t first_index = index - (line % kPanelBitCount);
    end_index = std::min(first_index + kPanelBitCount,
                         layout.get_panel_index(layout.stored_side, panel + 1));
    const std::uint32_t first_target = panel * kPanelBitCount;
    const std::uint32_t target_count = layout.pitches[target_side] - first_target;
    SquareTransposer square(matrix.scratch.strips, target_count);
    for (std::uint32_t first = first_index; first < end_index && !record.headers.empty();
         first += kStripLineCount) {
      take_strip(record, first, std::min(first + kStripLineCount, end_index),
                 (first - first_index) / kStripLineCount, square, matrix.scratch.prefetches);
    }
    consume(list_square_lines(square, target_count, matrix.scratch),
            layout.get_panel_index(target_side, line / kPanelBitCount) + first_target,
            square.create_line_reader());
  }
}

// Transposes one panel of the lines of `side` that are in panel `other_panel` of the other side.
template <bool kClearsSource>
HWY_NOINLINE void transpose_square(const DenseMatrix& matrix, Side side, std::uint32_t panel,
                                   std::uint32_t other_panel) {
  const Side other_side = get_other_side(side);
  const MatrixLayout layout = matrix.layout;
  const std::uint32_t first_line = other_panel * kPanelBitCount;
  const std::size_t first_index = layout.get_panel_index(side, panel) + first_line;
  const std::uint32_t group_count =
      std::min(layout.pitches[side] - first_line, kPanelBitCount) / kGroupLineCount;
  const std::uint64_t groups = find_nonzero_bytes(matrix.bits + (first_index / 8)) &
                               (~std::uint64_t{0} >> (64 - group_count));
  if (groups == 0) return;
  const std::uint32_t target_count = layout.pitches[other_side] - (panel * kPanelBitCount);
  SquareTransposer square(matrix.scratch.strips, target_count);
  for (std::size_t strip = 0; strip < kStripCount; ++strip) {
    if (const std::uint16_t strip_groups = groups >> (strip * kStripGroupCount)) {
      square.add_strip<kClearsSource>(strip,
                                      matrix.get_panel(first_index + (strip * kStripLineCount)),
                                      strip_groups, matrix.scratch.prefetches);
    }
  }
  const std::size_t target_index =
      layout.get_panel_index(other_side, other_panel) + (panel * kPanelBitCount);
  std::uint32_t* const targets = matrix.get_panel(target_index);
  const auto read_line = square.create_line_reader();
  for (const std::uint32_t& header : list_square_lines(square, target_count, matrix.scratch)) {
    const std::size_t line = load_panel_index(header);
    visit_parts([&](std::uint32_t offset) HWY_ATTR {
      (kClearsSource ? merge_part : store_part)(read_line(line, offset),
                                                targets + (line * kPanelWordCount) + offset);
    });
  }
  visit_parts([&](std::uint32_t offset) HWY_ATTR {
    merge_part(load_part(reinterpret_cast<const std::uint32_t*>(square.get_line_bits()) + offset),
               reinterpret_cast<std::uint32_t*>(matrix.bits + (target_index / 8)) + offset);
  });
}

// The same as transpose_side, for few positions.
template <bool kClearsSource>
HWY_NOINLINE void transpose_bits(const DenseMatrix& matrix, Side side) {
  const Side other_side = get_other_side(side);
  MatrixScratch& scratch = matrix.scratch;
  const RecordWords headers = matrix.list_side(side, scratch.lists[0]);
  // The nonzero words, and for each the address on the other side of its bit 0.
  std::uint32_t* const words = scratch.lists[1].reserve_words(headers.size() * kPanelWordCount);
  std::uint32_t* const addresses = scratch.lists[2].reserve_words(headers.size() * kPanelWordCount);
  std::uint32_t* const panels = matrix.panels;
  const PanelDivider divider(matrix.layout.pitches[side]);
  const std::uint32_t first_index = matrix.layout.get_panel_index(side, 0);
  const std::uint32_t first_target = matrix.layout.get_panel_index(other_side, 0);
  const std::uint32_t target_pitch = matrix.layout.pitches[other_side];
  const Part word_addresses = hn::ShiftLeft<14>(hn::Iota(PartTag(), 0));
  static_assert(32 * kPanelBitCount == 1 << 14);
  std::size_t count = 0;
  for (const std::uint32_t header : headers) {
    const std::size_t index = header / kHeaderUnit;
    const auto [panel, line] = divider.split_index(index - first_index);
    const std::uint32_t address =
        ((first_target + (line / kPanelBitCount * target_pitch) + (panel * kPanelBitCount)) *
         kPanelBitCount) +
        (line % kPanelBitCount);
    visit_parts([&](std::uint32_t offset) HWY_ATTR {
      std::uint32_t* const source = panels + (index * kPanelWordCount) + offset;
      const Part part = kClearsSource ? take_part(source) : load_part(source);
      const std::uint32_t lane_bits = find_nonzero_lanes(part);
      store_part(permute_selected<false>(part, lane_bits), words + count);
      store_part(permute_selected<false>(
                     hn::Add(word_addresses, broadcast_word(address + (offset << 14))), lane_bits),
                 addresses + count);
      count += hwy::PopCount(lane_bits);
    });
  }
  std::uint8_t* const bits = matrix.bits;
  for (std::size_t index = 0; index < count; ++index) {
    const std::size_t address = addresses[index];
    std::uint32_t word = words[index];
    do {
      const std::size_t target =
          address + (hwy::Num0BitsBelowLS1Bit_Nonzero32(word) * kPanelBitCount);
      panels[target / 32] |= 1U << (address % 32);
      bits[target / kPanelBitCount / 8] |= 1U << (target / kPanelBitCount % 8);
      word &= word - 1;
    } while (word != 0);
  }
}

// ORs `side`, which has about `word_count` nonzero words, into the other side, and updates its
// bits. With kClearsSource, it leaves zeros in `side`; otherwise the other side must be zero.
template <bool kClearsSource>
void transpose_side(const DenseMatrix& matrix, Side side, std::size_t word_count) {
  const MatrixLayout layout = matrix.layout;
  std::uint32_t strip_count = 0;
  for (std::uint32_t index = layout.get_panel_index(side, 0); index < layout.get_end_index(side);
       index += kStripLineCount) {
    const auto bits = load_unaligned<std::array<std::uint64_t, 2>>(matrix.bits + (index / 8));
    strip_count += static_cast<std::uint32_t>((bits[0] | bits[1]) != 0);
  }
  if (!is_dense(word_count, strip_count)) {
    transpose_bits<kClearsSource>(matrix, side);
    return;
  }
  for (std::uint32_t panel = 0; panel < layout.count_panels(side); ++panel) {
    for (std::uint32_t other = 0; other < layout.count_panels(get_other_side(side)); ++other)
      transpose_square<kClearsSource>(matrix, side, panel, other);
  }
}

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
