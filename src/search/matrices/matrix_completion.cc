#define HWY_WANT_AVX3_DL

#include "search/matrices/matrix_kernel.h"

#include <algorithm>
#include <numeric>

#include "base/errors.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/matrices/matrix_completion.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "search/matrices/simd_transpose-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {
namespace {

// The panels of one pass stay in the first-level cache.
constexpr std::size_t kPassPanelCount = 192;
// A side with fewer words than this per 8 panels is transposed bit by bit.
constexpr std::size_t kMinDenseWordCount = 2;

// Overwrites a panel at end.word.
std::uint64_t count_positions(PanelOutput first, PanelOutput end) {
  std::fill_n(end.word, kPanelWordCount, 0);
  std::uint64_t count = 0;
  for (const std::uint32_t* word = first.word; word < end.word; word += kPanelWordCount) {
    for (std::size_t index = 0; index < kPanelWordCount; index += 2)
      count += hwy::PopCount(load_unaligned<std::uint64_t>(word + index));
  }
  return count;
}

// Calls visitor(index, get_part) for each panel of `rows`. get_part(word offset) returns its goals.
HWY_INLINE void visit_goal_panels(const MatrixVisit& visit, const PanelRecord& rows,
                                  const std::uint32_t* panels, const auto& visitor) {
  const PanelDivider divider(visit.layout.pitches[kPrefixSide]);
  const auto* const row_masks = visit.tables->get_array<TableOffset>(
      visit.tables->goal_masks[visit.matrix % kMatricesPerBand]);
  const auto* const band_masks = visit.tables->get_array<std::uint32_t>(0);
  for (const std::uint32_t header : RecordWords(rows.headers)) {
    const std::size_t index = header / kHeaderUnit;
    const auto [panel, row] = divider.split_index(index);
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
                    HWY_ATTR { counts = hn::Add(counts, hn::PopulationCount(get_part(offset))); });
  });
  return hn::GetLane(hn::SumOfLanes(PartTag(), counts));
}

// Most loops are over flat lists, without a data-dependent branch, so that cache misses overlap.
class MatrixCompletion {
 public:
  MatrixCompletion(const MatrixVisit& visit, MatrixScratch& scratch)
      : visit_(visit),
        layout_(visit.layout),
        scratch_(scratch),
        area_(layout_.get_end_index(kSuffixSide)),
        panels_(scratch.panels.reserve_words(std::size_t{area_} * kPanelWordCount)),
        flags_(reinterpret_cast<std::uint8_t*>(scratch.panel_flags.reserve_words(area_ / 4))),
        bits_(reinterpret_cast<std::uint8_t*>(scratch.panel_bits.reserve_words(area_ / 32))) {}

  CompletedMatrix run_passes() {
    for (const Side side : kSides) {
      for (const PanelRecord& record : visit_.parents[side]) move_lines(record, side);
    }
    for (const PanelRecord& record : visit_.candidates) add_candidates(record);
    take_flags();
    std::size_t word_count = 0;
    for (const PanelRecord& record : visit_.parents[kSuffixSide])
      word_count += 2 * record.count_words();
    for (const PanelRecord& record : visit_.candidates) word_count += record.count_words() / 2;
    transpose_side<kSuffixSide>(word_count);
    for (const PanelRecord& record : visit_.known) remove_known(record);

    CompletedMatrix matrix;
    if (!encode_side(kPrefixSide, matrix)) return matrix;
    const PanelRecord rows(matrix.records[kPrefixSide]);
    if (visit_.tables->goal_masks[0] != 0) matrix.goal_count = count_goals(visit_, rows, panels_);
    for (std::uint8_t* const flags = flags_; const std::uint32_t header : RecordWords(rows.headers))
      flags[header / kHeaderUnit] = 0xFF;
    take_flags();
    transpose_side<kPrefixSide>(matrix.position_count * 2 / 3);
    encode_side(kSuffixSide, matrix);
    return matrix;
  }

 private:
  void move_lines(const PanelRecord& record, Side side) {
    const TableOffset lists =
        visit_.tables->neighbors[side][get_side_parity(visit_.matrix, side) ^ visit_.move_parity];
    if (lists == 0) return;
    const PanelDivider divider(layout_.pitches[side]);
    const std::uint32_t* words = record.words;
    for (RecordWords headers = record.headers; !headers.empty();) {
      const RecordWords pass = headers.first(std::min(headers.size(), kPassPanelCount));
      const RecordWords moves =
          list_moves(pass, words, visit_.tables->get_array<std::uint32_t>(lists), divider,
                     layout_.get_panel_index(side, 0));
      apply_moves(moves);
      headers = headers.subspan(pass.size());
    }
  }

  // Decodes the panels into lists[1], and advances `record_words` past them.
  // A move is the index of its target panel, plus 2^16 times the byte offset of its decoded source.
  HWY_NOINLINE RecordWords list_moves(RecordWords headers, const std::uint32_t*& record_words,
                                      const std::uint32_t* offsets, PanelDivider divider,
                                      std::uint32_t first_index) {
    constexpr std::size_t kStepSize = 8;
    const hn::CappedTag<std::uint32_t, kStepSize> tag;
    std::uint32_t* const moves =
        scratch_.lists[0].reserve_words(kPassPanelCount * visit_.tables->max_neighbor_count);
    const auto* const neighbors = visit_.tables->get_array<std::uint16_t>(0);
    std::uint32_t* end = moves;
    std::uint32_t source = 0;
    const std::uint32_t* words = record_words;
    std::uint32_t* panel = scratch_.lists[1].reserve_words(kPassPanelCount * kPanelWordCount);
    for (const std::uint32_t header : headers) {
      const std::uint32_t index = header / kHeaderUnit;
      const std::size_t line = divider.split_index(index - first_index)[1];
      const std::uint16_t* const list = neighbors + offsets[line];
      const std::size_t size = offsets[line + 1] - offsets[line];
      const auto addend = hn::Set(tag, source + index - line);
      const auto copy_moves = [&](std::size_t first) HWY_ATTR {
        for (std::size_t offset = first; offset != first + kStepSize; offset += hn::MaxLanes(tag)) {
          const auto lines = hn::PromoteTo(
              tag, hn::LoadU(hn::Rebind<std::uint16_t, decltype(tag)>(), list + offset));
          hn::StoreU(hn::Add(lines, addend), tag, end + offset);
        }
      };
      copy_moves(0);
      if (size > kStepSize) [[unlikely]] {
        for (std::size_t first = kStepSize; first < size; first += kStepSize) copy_moves(first);
      }
      end += size;
      source += kPanelBitCount / 8 << 16;
      visit_parts([&](std::uint32_t offset)
                      HWY_ATTR { store_part(read_part(header, offset, words), panel + offset); });
      panel += kPanelWordCount;
    }
    record_words = words;
    return {moves, end};
  }

  HWY_NOINLINE void apply_moves(RecordWords moves) {
    const std::uint8_t* const sources = get_bytes(scratch_.lists[1]);
    std::uint32_t* const panels = panels_;
    std::uint8_t* const flags = flags_;
    PrefetchQueue& prefetches = scratch_.prefetches;
    const auto apply_move = [&](std::size_t move) HWY_ATTR {
      const auto* const source = reinterpret_cast<const std::uint32_t*>(sources + (move >> 16));
      std::uint32_t* const target = panels + ((move & 0xFFFF) * kPanelWordCount);
      visit_parts([&](std::uint32_t offset)
                      HWY_ATTR { merge_part(load_part(source + offset), target + offset); });
      flags[move & 0xFFFF] = 0xFF;
    };
    // Nearby moves often have the same target, and would wait for each other's stores.
    const std::size_t quarter = moves.size() / 4;
    for (std::size_t index = 0; index < quarter; ++index) {
      for (std::size_t part = 0; part < 4; ++part) apply_move(moves[index + (part * quarter)]);
      prefetches.prefetch_lines();
    }
    for (const std::uint32_t move : moves.subspan(4 * quarter)) apply_move(move);
  }

  // Calls visit(index, word offset, part) for each part of the record's panels.
  HWY_INLINE void visit_record(const PanelRecord& record, const auto& visit) const {
    const std::size_t area = area_;
    const std::uint32_t* words = record.words;
    for (const std::uint32_t header : RecordWords(record.headers)) {
      const std::size_t index = header / kHeaderUnit;
      if (index >= area) [[unlikely]]
        throw CorruptDataError("a panel is outside its matrix");
      visit_parts([&](std::uint32_t offset) HWY_ATTR {
        visit(index, (index * kPanelWordCount) + offset, read_part(header, offset, words));
      });
    }
  }

  HWY_NOINLINE void add_candidates(const PanelRecord& record) {
    visit_record(record, [panels = panels_, flags = flags_](std::size_t index, std::size_t offset,
                                                            Part part) HWY_ATTR {
      merge_part(part, panels + offset);
      flags[index] = 0xFF;
    });
  }

  HWY_NOINLINE void remove_known(const PanelRecord& record) {
    visit_record(record,
                 [panels = panels_](std::size_t /*index*/, std::size_t offset, Part part) HWY_ATTR {
                   store_part(hn::AndNot(part, load_part(panels + offset)), panels + offset);
                 });
  }

  // Sets the bits to the flags, and clears those.
  HWY_NOINLINE void take_flags() {
    const hn::CappedTag<std::uint8_t, 64> tag;
    std::uint8_t* const flags = flags_;
    std::uint8_t* const bits = bits_;
    for (std::size_t index = 0, area = area_; index < area; index += hn::MaxLanes(tag)) {
#if HWY_TARGET == HWY_SCALAR
      bits[index / 8] = (bits[index / 8] >> 1) | (flags[index] & 0x80);
#else
      hn::StoreMaskBits(tag, hn::MaskFromVec(hn::Load(tag, flags + index)), bits + (index / 8));
#endif
      hn::Store(hn::Zero(tag), tag, flags + index);
    }
  }

  // Returns the indices of the panels of `side` whose bits are set.
  HWY_NOINLINE RecordWords list_panels(Side side) {
    const std::uint32_t end_index = layout_.get_end_index(side);
    std::uint32_t* const indices = scratch_.lists[0].reserve_words(end_index);
    const std::uint8_t* const panel_bits = bits_;
    std::uint32_t* end = indices;
    for (std::uint32_t first = layout_.get_panel_index(side, 0); first < end_index; first += 64) {
      std::uint64_t bits = load_unaligned<std::uint64_t>(panel_bits + (first / 8)) &
                           (~std::uint64_t{0} >> (64 - std::min(end_index - first, 64U)));
      if (bits == 0) continue;
      Part part = hn::Add(hn::Iota(PartTag(), 0), broadcast_word(first));
      for (std::uint32_t offset = 0; offset < 64;
           offset += kPartLaneCount, bits >>= kPartLaneCount) {
        const std::uint32_t lane_bits = bits & ((1U << kPartLaneCount) - 1);
        store_part(permute_selected<false>(part, lane_bits), end);
        end += hwy::PopCount(lane_bits);
        part = hn::Add(part, broadcast_word(kPartLaneCount));
      }
    }
    return {indices, end};
  }

  // Moves the columns to the rows, or copies the rows to the columns. kSide has about `word_count`
  // nonzero words.
  template <Side kSide>
  void transpose_side(std::size_t word_count) {
    constexpr Side kOtherSide = get_other_side(kSide);
    const std::size_t group_count =
        std::count_if(bits_ + (layout_.get_panel_index(kSide, 0) / 8),
                      bits_ + (layout_.get_end_index(kSide) / 8), std::identity());
    if (word_count < kMinDenseWordCount * group_count) {
      transpose_bits<kSide>();
      return;
    }
    const auto get_square = [&](Side side, std::uint32_t panel, std::uint32_t other_panel) {
      const std::size_t index =
          layout_.get_panel_index(side, panel) + (other_panel * kPanelBitCount);
      return PanelSquare{
          panels_ + (index * kPanelWordCount), bits_ + (index / 8),
          std::min(layout_.pitches[side] - (other_panel * kPanelBitCount), kPanelBitCount) / 8};
    };
    std::uint32_t* const tiles = scratch_.tiles.reserve_words(kAllTilesWordCount);
    for (std::uint32_t panel = 0; panel < layout_.count_panels(kSide); ++panel) {
      for (std::uint32_t other = 0; other < layout_.count_panels(kOtherSide); ++other) {
        transpose_square<kSide == kSuffixSide>(get_square(kSide, panel, other),
                                               get_square(kOtherSide, other, panel), tiles,
                                               scratch_.prefetches);
      }
    }
  }

  template <Side kSide>
  HWY_NOINLINE void transpose_bits() {
    constexpr Side kOtherSide = get_other_side(kSide);
    const RecordWords indices = list_panels(kSide);
    // The nonzero words, and for each the address on the other side of its bit 0.
    std::uint32_t* const words = scratch_.lists[1].reserve_words(indices.size() * kPanelWordCount);
    std::uint32_t* const addresses =
        scratch_.lists[2].reserve_words(indices.size() * kPanelWordCount);
    std::uint32_t* const panels = panels_;
    const PanelDivider divider(layout_.pitches[kSide]);
    const std::uint32_t first_index = layout_.get_panel_index(kSide, 0);
    const std::uint32_t first_target = layout_.get_panel_index(kOtherSide, 0);
    const std::uint32_t target_pitch = layout_.pitches[kOtherSide];
    const Part word_addresses = hn::ShiftLeft<14>(hn::Iota(PartTag(), 0));
    static_assert(32 * kPanelBitCount == 1 << 14);
    std::size_t count = 0;
    for (const std::size_t index : indices) {
      const auto [panel, line] = divider.split_index(index - first_index);
      const std::uint32_t address =
          ((first_target + (line / kPanelBitCount * target_pitch) + (panel * kPanelBitCount)) *
           kPanelBitCount) +
          (line % kPanelBitCount);
      visit_parts([&](std::uint32_t offset) HWY_ATTR {
        std::uint32_t* const source = panels + (index * kPanelWordCount) + offset;
        const Part part = kSide == kSuffixSide ? take_part(source) : load_part(source);
        const std::uint32_t lane_bits = find_nonzero_lanes(part);
        store_part(permute_selected<false>(part, lane_bits), words + count);
        store_part(
            permute_selected<false>(
                hn::Add(word_addresses, broadcast_word(address + (offset << 14))), lane_bits),
            addresses + count);
        count += hwy::PopCount(lane_bits);
      });
    }
    std::uint8_t* const bits = bits_;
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

  // Sets one side of `matrix`. Returns false if it is empty.
  HWY_NOINLINE bool encode_side(Side side, CompletedMatrix& matrix) {
    const RecordWords indices = list_panels(side);
    const std::uint32_t* const panels = panels_;
    const PanelOutput first{
        scratch_.lists[1].reserve_words(indices.size()),
        scratch_.records[side].reserve_words(indices.size() * (kPanelWordCount + 1))};
    PanelOutput output = first;
    for (const std::size_t index : indices) {
      write_panel(index, output, [&](std::uint32_t offset) HWY_ATTR {
        return load_part(panels + (index * kPanelWordCount) + offset);
      });
    }
    if (output.header == first.header) return false;
    if (side == kPrefixSide) matrix.position_count = count_positions(first, output);
    matrix.records[side] = finish_panel_record(visit_.matrix, first, output);
    return true;
  }

  const MatrixVisit& visit_;
  MatrixLayout layout_;
  MatrixScratch& scratch_;
  std::uint32_t area_;  // In panels.
  std::uint32_t* panels_;
  std::uint8_t* flags_;
  std::uint8_t* bits_;
};

CompletedMatrix run_completion(const MatrixVisit& visit, MatrixScratch& scratch) {
  return MatrixCompletion(visit, scratch).run_passes();
}

std::string_view select_goal_panels(const MatrixVisit& visit, const PanelRecord& rows,
                                    MatrixScratch& scratch) {
  const PanelOutput first{
      scratch.lists[0].reserve_words(rows.headers.size()),
      scratch.lists[1].reserve_words(rows.headers.size() * (kPanelWordCount + 1))};
  PanelOutput output = first;
  visit_goal_panels(visit, rows, scratch.panels.get_words(),
                    [&](std::size_t index, const auto& get_part)
                        HWY_ATTR { write_panel(index, output, get_part); });
  return finish_panel_record(visit.matrix, first, output);
}

}  // namespace
}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neroli {

HWY_EXPORT(run_completion);
HWY_EXPORT(select_goal_panels);

CompletedMatrix complete_matrix(const MatrixVisit& visit, MatrixScratch& scratch) {
  return HWY_DYNAMIC_DISPATCH(run_completion)(visit, scratch);
}

std::string_view select_goals(const MatrixVisit& visit, const PanelRecord& rows,
                              MatrixScratch& scratch) {
  return HWY_DYNAMIC_DISPATCH(select_goal_panels)(visit, rows, scratch);
}

}  // namespace neroli
#endif
