// Included once per Highway target, after hwy/highway.h.
#if defined(NEROLI_SEARCH_SIMD_MATRIX_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEROLI_SEARCH_SIMD_MATRIX_INL_H
#undef NEROLI_SEARCH_SIMD_MATRIX_INL_H
#else
#define NEROLI_SEARCH_SIMD_MATRIX_INL_H
#endif

#include <hwy/highway.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "base/errors.h"
#include "search/matrices/matrix_kernel.h"
#include "search/matrices/simd_bytes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

HWY_INLINE void check_line(std::size_t line, std::size_t line_count) {
  if (line >= line_count) [[unlikely]]
    throw CorruptDataError("a position is outside its matrix");
}

// Returns the indices from `first_index` to `end_index` that have a bit in `panel_bits`, as headers
// without words in `array`.
HWY_NOINLINE inline std::span<std::uint32_t> list_panels(const std::uint8_t* panel_bits,
                                                         std::uint32_t first_index,
                                                         std::uint32_t end_index,
                                                         WordArray& array) {
  std::uint32_t* const headers = array.reserve_words(end_index - first_index + 64);
  std::uint32_t* end = headers;
  for (std::uint32_t first = first_index; first < end_index; first += 64) {
    std::uint64_t bits = load_unaligned<std::uint64_t>(panel_bits + (first / 8)) &
                         (~std::uint64_t{0} >> (64 - std::min(end_index - first, 64U)));
    if (bits == 0) continue;
    Part part =
        hn::ShiftLeft<kPanelWordCount>(hn::Add(hn::Iota(PartTag(), 0), broadcast_word(first)));
    for (std::uint32_t offset = 0; offset < 64; offset += kPartLaneCount, bits >>= kPartLaneCount) {
      const std::uint32_t lane_bits = bits & ((1U << kPartLaneCount) - 1);
      store_part(permute_selected<false>(part, lane_bits), end);
      end += hwy::PopCount(lane_bits);
      part = hn::Add(part, broadcast_word(kPartLaneCount * kHeaderUnit));
    }
  }
  return {headers, end};
}

// Both sides of the visited matrix, in a MatrixScratch. Most loops are over flat lists, without a
// data-dependent branch, so that cache misses overlap.
struct DenseMatrix {
  DenseMatrix(MatrixLayout layout, MatrixScratch& scratch)
      : layout(layout),
        scratch(scratch),
        area(layout.get_end_index(kSuffixSide)),
        // A corrupt record can have bits beyond the end of a line, which are transposed too.
        panels(scratch.panels.reserve_words(std::size_t{area + kPanelBitCount} * kPanelWordCount)),
        flags(reinterpret_cast<std::uint8_t*>(scratch.panel_flags.reserve_words(area / 4))),
        bits(reinterpret_cast<std::uint8_t*>(
            scratch.panel_bits.reserve_words((area + kPanelBitCount) / 32))) {}

  HWY_NOINLINE void add_panels(const PanelRecord& record) const {
    const std::uint32_t* words = record.words.data();
    for (const DenseMatrix matrix = *this;
         const std::uint32_t& header : RecordWords(record.headers)) {
      const std::size_t index = load_panel_index(header);
      const LaneBits word_bits = load_half_word(&header, 0);
      visit_parts([&](std::uint32_t offset) HWY_ATTR {
        // A shuffle writes the same single part of all its panels, so this is predictable.
        if (kPartLaneCount < kPanelWordCount && (word_bits >> offset) % (1U << kPartLaneCount) == 0)
          return;
        merge_part(read_part(word_bits, offset, words), matrix.get_panel(index) + offset);
      });
      matrix.flags[index] = 1;
    }
  }

  HWY_NOINLINE void remove_panels(const PanelRecord& record) const {
    const std::uint32_t* words = record.words.data();
    for (const DenseMatrix matrix = *this;
         const std::uint32_t& header : RecordWords(record.headers)) {
      std::uint32_t* const panel = matrix.get_panel(load_panel_index(header));
      read_panel(header, words, [&](std::uint32_t offset, Part part) HWY_ATTR {
        remove_part(part, panel + offset);
      });
    }
  }

  // Sets the bits to the flags, and clears those.
  HWY_NOINLINE void take_flags() const {
    const DenseMatrix matrix = *this;
    for (std::size_t index = 0; index < matrix.area; index += kPanelByteCount) {
      const ByteBits flag_bits = find_nonzero_bytes(matrix.flags + index);
      std::memcpy(matrix.bits + (index / 8), &flag_bits, sizeof(flag_bits));
      clear_panel(reinterpret_cast<std::uint32_t*>(matrix.flags + index));
    }
  }

  // Returns the panels of `side` that have a bit, as headers without words in `array`.
  [[nodiscard]] std::span<std::uint32_t> list_side(Side side, WordArray& array) const {
    return list_panels(bits, layout.get_panel_index(side, 0), layout.get_end_index(side), array);
  }

  // Returns the panels of `range` that have a bit. It clears them with
  // kClearsPanels, and otherwise flags the nonzero ones.
  template <bool kClearsPanels>
  HWY_NOINLINE PanelRecord encode_panels(PanelRange range, RecordBuffer& buffer) const {
    const DenseMatrix matrix = *this;
    const std::span<std::uint32_t> headers =
        list_panels(bits, range.first, range.end, buffer.headers);
    const PanelOutput first{headers.data(),
                            buffer.words.reserve_words(headers.size() * kPanelWordCount)};
    PanelOutput output = first;
    for (std::uint32_t& header : headers) {
      const std::size_t index = load_panel_index(header);
      const std::uint32_t* const first_word = output.word;
      LaneBits word_bits = 0;
      visit_parts([&](std::uint32_t offset) HWY_ATTR {
        std::uint32_t* const words = matrix.get_panel(index) + offset;
        word_bits |= write_words(kClearsPanels ? take_part(words) : load_part(words), output)
                     << offset;
      });
      std::memcpy(&header, &word_bits, sizeof(word_bits));
      if constexpr (!kClearsPanels) matrix.flags[index] = output.word - first_word;
    }
    output.header = remove_empty_headers(headers.size(), output.header,
                                         [&](std::size_t index)
                                             HWY_ATTR { return load_part(&headers[index]); });
    return output.get_record(first);
  }

  // Precondition: the panels of `side` are zero.
  void clear_bits(Side side) const {
    const PanelRange range = layout.get_range(side);
    std::fill(bits + (range.first / 8), bits + (range.end / 8), 0);
  }

  // Clears the panels that have a bit.
  void clear_panels() const {
    const DenseMatrix matrix = *this;
    for (const std::uint32_t header : list_panels(bits, 0, area, scratch.lists[0]))
      clear_panel(matrix.get_panel(header / kHeaderUnit));
  }

  [[nodiscard]] HWY_INLINE std::uint32_t* get_panel(std::size_t index) const {
    return panels + (index * kPanelWordCount);
  }

  // The methods work on a copy, because the vector stores could alias these members.
  MatrixLayout layout;
  MatrixScratch& scratch;
  std::uint32_t area;  // In panels.
  std::uint32_t* panels;
  std::uint8_t* flags;
  std::uint8_t* bits;
};

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
