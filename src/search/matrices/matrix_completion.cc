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
// A side with fewer words than this per nonzero strip is transposed bit by bit.
constexpr std::size_t kMinDenseWordCount = 32;

HWY_INLINE void check_line(std::size_t line, std::size_t line_count) {
  if (line >= line_count) [[unlikely]]
    throw CorruptDataError("a position is outside its matrix");
}

// `words` are the first ones of `array`. Overwrites a panel after them.
std::uint64_t count_positions(RecordWords words, WordArray& array) {
  std::fill_n(array.get_words() + words.size(), kPanelWordCount, 0);
  Part counts = broadcast_word(0);
  for (std::size_t index = 0; index < words.size(); index += kPartLaneCount)
    counts = hn::Add(counts, hn::PopulationCount(load_part(&words[index])));
  return hn::GetLane(hn::SumOfLanes(PartTag(), counts));
}

// Calls visitor(index, get_part) for each panel of `rows`. get_part(word offset) returns its goals.
HWY_INLINE void visit_goal_panels(const MatrixVisit& visit, const PanelRecord& rows,
                                  const std::uint32_t* panels, const auto& visitor) {
  const PanelDivider divider(visit.layout.pitches[kPrefixSide]);
  const std::uint32_t row_count =
      visit.tables->line_counts[kPrefixSide][get_side_parity(visit.matrix, kPrefixSide)];
  const auto* const row_masks = visit.tables->get_array<TableOffset>(
      visit.tables->goal_masks[visit.matrix % kMatricesPerBand]);
  const auto* const band_masks = visit.tables->get_array<std::uint32_t>(0);
  for (const std::uint32_t header : RecordWords(rows.headers)) {
    const std::size_t index = header / kHeaderUnit;
    const auto [panel, row] = divider.split_index(index);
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
                    HWY_ATTR { counts = hn::Add(counts, hn::PopulationCount(get_part(offset))); });
  });
  return hn::GetLane(hn::SumOfLanes(PartTag(), counts));
}

// Returns the indices from `first_index` to `end_index` that have a bit in `panel_bits`.
HWY_NOINLINE RecordWords list_panels(const std::uint8_t* panel_bits, std::uint32_t first_index,
                                     std::uint32_t end_index, WordArray& array) {
  std::uint32_t* const indices = array.reserve_words(end_index);
  std::uint32_t* end = indices;
  for (std::uint32_t first = first_index; first < end_index; first += 64) {
    std::uint64_t bits = load_unaligned<std::uint64_t>(panel_bits + (first / 8)) &
                         (~std::uint64_t{0} >> (64 - std::min(end_index - first, 64U)));
    if (bits == 0) continue;
    Part part = hn::Add(hn::Iota(PartTag(), 0), broadcast_word(first));
    for (std::uint32_t offset = 0; offset < 64; offset += kPartLaneCount, bits >>= kPartLaneCount) {
      const std::uint32_t lane_bits = bits & ((1U << kPartLaneCount) - 1);
      store_part(permute_selected<false>(part, lane_bits), end);
      end += hwy::PopCount(lane_bits);
      part = hn::Add(part, broadcast_word(kPartLaneCount));
    }
  }
  return {indices, end};
}

// Most loops are over flat lists, without a data-dependent branch, so that cache misses overlap.
class MatrixCompletion {
 public:
  MatrixCompletion(MatrixVisit& visit, MatrixScratch& scratch)
      : visit_(visit),
        layout_(visit.layout),
        scratch_(scratch),
        area_(layout_.get_end_index(kSuffixSide)),
        // A corrupt record can have bits beyond the end of a line, which are transposed too.
        panels_(
            scratch.panels.reserve_words(std::size_t{area_ + kPanelBitCount} * kPanelWordCount)),
        flags_(reinterpret_cast<std::uint8_t*>(scratch.panel_flags.reserve_words(area_ / 4))),
        bits_(reinterpret_cast<std::uint8_t*>(
            scratch.panel_bits.reserve_words((area_ + kPanelBitCount) / 32))) {}

  CompletedMatrix run_passes() {
    transpose_parents();
    std::size_t word_count = 0;
    for (const Side side : kSides) {
      for (const PanelRecord& record : visit_.parents[side]) move_lines(record, side);
    }
    for (const PanelRecord& record : visit_.parents[kSuffixSide])
      word_count += 2 * record.words.size();
    for (const std::string_view payload : visit_.candidates) {
      const PanelRecord record = scratch_.codec.unpack_record(payload, scratch_.rows, area_);
      add_panels(record);
      word_count += record.words.size() / 2;
    }
    take_flags();
    transpose_side<kSuffixSide, true>(word_count);
    for (const PanelRecord& record : visit_.previous) remove_known(record);
    for (const std::string_view payload : visit_.older) {
      remove_known(
          scratch_.codec.unpack_record(payload, scratch_.rows, layout_.get_end_index(kPrefixSide)));
    }

    CompletedMatrix matrix{.rows = encode_side<kPrefixSide>(scratch_.rows)};
    if (matrix.rows.headers.empty()) return matrix;
    matrix.position_count = count_positions(matrix.rows.words, scratch_.rows.words);
    if (visit_.tables->goal_masks[0] != 0)
      matrix.goal_count = count_goals(visit_, matrix.rows, panels_);
    for (std::uint8_t* const flags = flags_;
         const std::uint32_t header : RecordWords(matrix.rows.headers))
      flags[header / kHeaderUnit] = 0xFF;
    take_flags();
    if (get_product_set(visit_, kSuffixSide).product_count > 0)
      transpose_side<kPrefixSide, false>(matrix.rows.words.size());
    return matrix;
  }

 private:
  [[nodiscard]] std::uint32_t get_parent_parity(Side side) const {
    return get_side_parity(visit_.matrix, side) ^ visit_.move_parity;
  }

  // Replaces the rows in visit_.parents[kSuffixSide] with their columns, if those have a move.
  void transpose_parents() {
    std::vector<PanelRecord>& parents = visit_.parents[kSuffixSide];
    if (!visit_.tables->has_neighbors(kSuffixSide, get_parent_parity(kSuffixSide))) parents.clear();
    if (parents.empty()) return;
    if (parents.size() == 1 && is_dense(parents[0].words.size(), count_strips(parents[0]))) {
      parents = {transpose_record(parents[0])};
      return;
    }
    for (const PanelRecord& record : parents) add_panels(record);
    take_flags();
    transpose_bits<kPrefixSide, true>();
    parents = {encode_side<kSuffixSide>(scratch_.parent_columns)};
  }

  static bool is_dense(std::size_t word_count, std::size_t strip_count) {
    return kCanTransposeSquares && word_count >= kMinDenseWordCount * strip_count;
  }

  // Returns about the number of nonzero strips of the ascending `record`.
  static std::size_t count_strips(const PanelRecord& record) {
    std::uint32_t count = 1;
    for (std::size_t index = 1; index < record.headers.size(); ++index) {
      count += static_cast<std::uint32_t>((record.headers[index] ^ record.headers[index - 1]) >=
                                          kStripLineCount * kHeaderUnit);
    }
    return count;
  }

  // Returns the nonzero lines of a transposed square, whose lines start at `first_line` of `side`.
  RecordWords list_square_lines(const SquareTransposer& square, Side side,
                                std::uint32_t first_line) {
    return list_panels(square.get_line_bits(), 0,
                       std::min(layout_.pitches[side] - first_line, kPanelBitCount),
                       scratch_.lists[0]);
  }

  // Returns the columns of the ascending `rows`.
  HWY_NOINLINE PanelRecord transpose_record(const PanelRecord& rows) {
    const std::uint32_t pitch = layout_.pitches[kPrefixSide];
    const PanelDivider divider(pitch);
    const PanelOutput first = scratch_.parent_columns.reserve_panels(
        layout_.get_end_index(kSuffixSide) - layout_.get_end_index(kPrefixSide));
    PanelOutput output = first;
    const std::uint32_t* words = rows.words.data();
    const std::uint32_t* header = rows.headers.data();
    const std::uint32_t* const end = header + rows.headers.size();
    for (std::uint32_t end_index = 0; header != end;) {
      if (*header / kHeaderUnit < end_index)
        throw CorruptDataError("the rows of a depth are not ascending");
      const auto [panel, row] = divider.split_index(*header / kHeaderUnit);
      const std::uint32_t first_row = row & -kPanelBitCount;
      const std::uint32_t first_column = panel * kPanelBitCount;
      SquareTransposer square(scratch_.strips, layout_.pitches[kSuffixSide] - first_column);
      for (std::uint32_t strip = 0;
           strip < kStripCount && first_row + (strip * kStripLineCount) < pitch; ++strip) {
        const std::uint32_t first_index = (panel * pitch) + first_row + (strip * kStripLineCount);
        end_index = std::min(first_index + kStripLineCount, (panel + 1) * pitch);
        const std::uint32_t line_count = end_index - first_index;
        const auto is_in_strip = [&] {
          return header != end && (*header / kHeaderUnit) - first_index < line_count;
        };
        if (!is_in_strip()) continue;
        std::uint32_t* const panels = square.clear_strip(strip);
        std::uint32_t groups = 0;
        do {
          const std::uint32_t value = *header++;
          const std::size_t line = (value / kHeaderUnit) - first_index;
          groups |= 1U << (line / kGroupLineCount);
          visit_parts([&](std::uint32_t offset) HWY_ATTR {
            store_part(read_part(value, offset, words), panels + (line * kPanelWordCount) + offset);
          });
        } while (is_in_strip());
        square.add_strip<false>(strip, panels, groups, scratch_.prefetches);
      }
      const std::uint32_t first_target =
          layout_.get_panel_index(kSuffixSide, first_row / kPanelBitCount) + first_column;
      const auto read_line = square.create_line_reader();
      for (const std::uint32_t line : list_square_lines(square, kSuffixSide, first_column)) {
        write_panel(first_target + line, output,
                    [&](std::uint32_t offset) HWY_ATTR { return read_line(line, offset); });
      }
    }
    return output.get_record(first);
  }

  void move_lines(const PanelRecord& record, Side side) {
    const std::uint32_t parity = get_parent_parity(side);
    if (!visit_.tables->has_neighbors(side, parity)) return;
    const std::uint32_t line_count = visit_.tables->line_counts[side][parity];
    const PanelDivider divider(layout_.pitches[side]);
    const std::uint32_t* words = record.words.data();
    for (RecordWords headers = record.headers; !headers.empty();) {
      const RecordWords pass = headers.first(std::min(headers.size(), kPassPanelCount));
      const RecordWords moves = list_moves(pass, words, visit_.tables->get_neighbors(side, parity),
                                           divider, layout_.get_panel_index(side, 0), line_count);
      apply_moves(moves);
      headers = headers.subspan(pass.size());
    }
  }

  // Decodes the panels into lists[1], and advances `record_words` past them.
  // A move is the index of its target panel, plus 2^16 times the byte offset of its decoded source.
  HWY_NOINLINE RecordWords list_moves(RecordWords headers, const std::uint32_t*& record_words,
                                      NeighborLists neighbors, PanelDivider divider,
                                      std::uint32_t first_index, std::size_t line_count) {
    constexpr std::size_t kStepSize = 8;
    const hn::CappedTag<std::uint32_t, kStepSize> tag;
    std::uint32_t* const moves =
        scratch_.lists[0].reserve_words(kPassPanelCount * visit_.tables->max_neighbor_count);
    std::uint32_t* end = moves;
    std::uint32_t source = 0;
    const std::uint32_t* words = record_words;
    std::uint32_t* panel = scratch_.lists[1].reserve_words(kPassPanelCount * kPanelWordCount);
    for (const std::uint32_t header : headers) {
      const std::uint32_t index = header / kHeaderUnit;
      const std::size_t line = divider.split_index(index - first_index)[1];
      check_line(line, line_count);
      const std::uint16_t* const list = neighbors.get_list(line).data();
      const std::size_t size = neighbors.get_list(line).size();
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
  static HWY_INLINE void visit_record(const PanelRecord& record, const auto& visit) {
    const std::uint32_t* words = record.words.data();
    for (const std::uint32_t header : RecordWords(record.headers)) {
      const std::size_t index = header / kHeaderUnit;
      visit_parts([&](std::uint32_t offset) HWY_ATTR {
        visit(index, (index * kPanelWordCount) + offset, read_part(header, offset, words));
      });
    }
  }

  HWY_NOINLINE void add_panels(const PanelRecord& record) {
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

  RecordWords list_side_panels(Side side) {
    return list_panels(bits_, layout_.get_panel_index(side, 0), layout_.get_end_index(side),
                       scratch_.lists[0]);
  }

  // Moves kSide to the other side, or without kClearsSource copies it. It has about `word_count`
  // nonzero words.
  template <Side kSide, bool kClearsSource>
  void transpose_side(std::size_t word_count) {
    constexpr Side kOtherSide = get_other_side(kSide);
    std::uint32_t strip_count = 0;
    for (std::uint32_t index = layout_.get_panel_index(kSide, 0);
         index < layout_.get_end_index(kSide); index += kStripLineCount) {
      const auto bits = load_unaligned<std::array<std::uint64_t, 2>>(bits_ + (index / 8));
      strip_count += static_cast<std::uint32_t>((bits[0] | bits[1]) != 0);
    }
    if (!is_dense(word_count, strip_count)) {
      transpose_bits<kSide, kClearsSource>();
      return;
    }
    for (std::uint32_t panel = 0; panel < layout_.count_panels(kSide); ++panel) {
      for (std::uint32_t other = 0; other < layout_.count_panels(kOtherSide); ++other)
        transpose_square<kSide, kClearsSource>(panel, other);
    }
  }

  // Transposes one panel of the lines of kSide that are in panel `other_panel` of the other side.
  // Without kClearsSource, the target must be zero.
  template <Side kSide, bool kClearsSource>
  HWY_NOINLINE void transpose_square(std::uint32_t panel, std::uint32_t other_panel) {
    constexpr Side kOtherSide = get_other_side(kSide);
    const std::uint32_t first_line = other_panel * kPanelBitCount;
    const std::size_t first_index = layout_.get_panel_index(kSide, panel) + first_line;
    const std::uint64_t groups =
        find_nonzero_bytes(bits_ + (first_index / 8)) &
        (~std::uint64_t{0} >>
         (64 - (std::min(layout_.pitches[kSide] - first_line, kPanelBitCount) / kGroupLineCount)));
    if (groups == 0) return;
    const std::uint32_t first_target = panel * kPanelBitCount;
    SquareTransposer square(scratch_.strips, layout_.pitches[kOtherSide] - first_target);
    for (std::size_t strip = 0; strip < kStripCount; ++strip) {
      if (const std::uint16_t strip_groups = groups >> (strip * kStripGroupCount)) {
        square.add_strip<kClearsSource>(
            strip, panels_ + ((first_index + (strip * kStripLineCount)) * kPanelWordCount),
            strip_groups, scratch_.prefetches);
      }
    }
    const std::size_t target_index =
        layout_.get_panel_index(kOtherSide, other_panel) + first_target;
    std::uint32_t* const targets = panels_ + (target_index * kPanelWordCount);
    const auto read_line = square.create_line_reader();
    for (const std::size_t line : list_square_lines(square, kOtherSide, first_target)) {
      visit_parts([&](std::uint32_t offset) HWY_ATTR {
        (kClearsSource ? merge_part : store_part)(read_line(line, offset),
                                                  targets + (line * kPanelWordCount) + offset);
      });
    }
    for (std::uint32_t offset = 0; offset < kPanelWordCount; offset += kPartLaneCount) {
      const std::uint8_t* const line_bits = square.get_line_bits();
      merge_part(load_part(reinterpret_cast<const std::uint32_t*>(line_bits) + offset),
                 reinterpret_cast<std::uint32_t*>(bits_ + (target_index / 8)) + offset);
    }
  }

  template <Side kSide, bool kClearsSource>
  HWY_NOINLINE void transpose_bits() {
    constexpr Side kOtherSide = get_other_side(kSide);
    const RecordWords indices = list_side_panels(kSide);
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
        const Part part = kClearsSource ? take_part(source) : load_part(source);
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

  // Returns the panels of kSide, and clears them if they are columns.
  template <Side kSide>
  HWY_NOINLINE PanelRecord encode_side(RecordBuffer& buffer) {
    const RecordWords indices = list_side_panels(kSide);
    std::uint32_t* const panels = panels_;
    const PanelOutput first = buffer.reserve_panels(indices.size());
    PanelOutput output = first;
    for (const std::size_t index : indices) {
      write_panel(index, output, [&](std::uint32_t offset) HWY_ATTR {
        std::uint32_t* const words = panels + (index * kPanelWordCount) + offset;
        return kSide == kSuffixSide ? take_part(words) : load_part(words);
      });
    }
    return output.get_record(first);
  }

  MatrixVisit& visit_;
  MatrixLayout layout_;
  MatrixScratch& scratch_;
  std::uint32_t area_;  // In panels.
  std::uint32_t* panels_;
  std::uint8_t* flags_;
  std::uint8_t* bits_;
};

CompletedMatrix run_completion(MatrixVisit& visit, MatrixScratch& scratch) {
  return MatrixCompletion(visit, scratch).run_passes();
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

void clear_panels(const MatrixVisit& visit, MatrixScratch& scratch) {
  std::uint32_t* const panels = scratch.panels.get_words();
  for (const std::size_t index :
       list_panels(get_bytes(scratch.panel_bits), 0, visit.layout.get_end_index(kSuffixSide),
                   scratch.lists[0])) {
    visit_parts([&](std::uint32_t offset)
                    HWY_ATTR { take_part(panels + (index * kPanelWordCount) + offset); });
  }
}

}  // namespace
}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neroli {

HWY_EXPORT(run_completion);
HWY_EXPORT(select_goal_panels);
HWY_EXPORT(clear_panels);

CompletedMatrix complete_matrix(MatrixVisit& visit, MatrixScratch& scratch) {
  return HWY_DYNAMIC_DISPATCH(run_completion)(visit, scratch);
}

PanelRecord select_goals(const MatrixVisit& visit, const PanelRecord& rows,
                         MatrixScratch& scratch) {
  return HWY_DYNAMIC_DISPATCH(select_goal_panels)(visit, rows, scratch);
}

void clear_matrix(const MatrixVisit& visit, MatrixScratch& scratch) {
  HWY_DYNAMIC_DISPATCH(clear_panels)(visit, scratch);
}

}  // namespace neroli
#endif
