#include "search/matrices/matrix_kernel.h"

#include <algorithm>
#include <cstring>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/matrices/matrix_successors.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "search/matrices/simd_panel-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {
namespace {

// The lists of one pass stay in the first-level cache.
constexpr std::size_t kPassPanelCount = 128;
constexpr std::size_t kPassSeedCount = 1024;
constexpr std::uint32_t kLineMask = kMaxLineCount - 1;

// Calls visit(index, first address of the row, columns) for the parts of a list of all column
// moves, from `count` on, and returns its end. reserve(end) precedes the visits up to that index.
HWY_INLINE std::size_t visit_column_moves(const MatrixVisit& matrix, MatrixScratch& scratch,
                                          std::size_t count, const auto& reserve,
                                          const auto& visit) {
  const std::uint32_t* const table_words = matrix.tables->words.data();
  const TableOffset lists = matrix.tables->column_moves[matrix.matrix % 2] + matrix.first_column;
  const PanelDivider divider(matrix.layout.panel_count);
  const std::uint32_t row_size = matrix.layout.panel_count * kPanelBitCount;
  for (RecordWords seeds(scratch.seeds.get_words(), scratch.seed_count); !seeds.empty();) {
    const RecordWords pass = seeds.first(std::min(seeds.size(), kPassSeedCount));
    reserve(count + (pass.size() * matrix.tables->max_list_size));
    for (const std::uint32_t address : pass) {
      const std::uint32_t row_address = divider.split_index(address / kPanelBitCount)[0] * row_size;
      count += visit_list(table_words, lists + address - row_address,
                          [&](std::size_t offset, Part columns) HWY_ATTR {
                            visit(count + offset, broadcast_word(row_address), columns);
                          });
    }
    seeds = seeds.subspan(pass.size());
  }
  return count;
}

RecordWords list_column_addresses(const MatrixVisit& visit, MatrixScratch& scratch) {
  std::uint32_t* addresses = nullptr;
  const std::size_t count = visit_column_moves(
      visit, scratch, 0, [&](std::size_t end) { addresses = scratch.lists[0].reserve_words(end); },
      [&](std::size_t index, Part row_address, Part columns)
          HWY_ATTR { store_part(hn::Add(row_address, columns), addresses + index); });
  STAT(7, count);
  return {addresses, count};
}

void append_column_bits(const MatrixVisit& visit, MatrixScratch& scratch,
                        MatrixBitList& successors) {
  const int band_shift = visit.layout.band_shift;
  const Part first_matrix = broadcast_word((visit.matrix ^ visit.move_parity) -
                                           ((visit.first_column >> band_shift) * kMatricesPerBand));
  const Part column_mask = broadcast_word(visit.layout.get_column_mask());
  std::uint32_t* matrices = nullptr;
  std::uint32_t* addresses = nullptr;
  successors.size = visit_column_moves(
      visit, scratch, successors.size,
      [&](std::size_t end) {
        matrices = successors.matrices.reserve_words(end);
        addresses = successors.addresses.reserve_words(end);
      },
      [&](std::size_t index, Part row_address, Part columns) HWY_ATTR {
        static_assert(kMatricesPerBand == 1 << 2);
        store_part(hn::Add(first_matrix, hn::ShiftLeft<2>(hn::ShiftRightSame(columns, band_shift))),
                   matrices + index);
        store_part(hn::Add(row_address, hn::And(columns, column_mask)), addresses + index);
      });
}

// Finds the crossing moves of some panels. A match is a panel with one group of its row, and has
// the positions whose columns allow a move of that group.
class CrossingPass {
 public:
  CrossingPass(const MatrixVisit& visit, MatrixScratch& scratch)
      : visit_(visit),
        scratch_(scratch),
        table_words_(visit.tables->words.data()),
        groups_(table_words_ + visit.tables->groups[visit.matrix % kMatricesPerBand]) {}

  void append_successors(std::size_t first_panel, std::size_t panel_count,
                         MatrixBitList& successors) {
    const std::size_t match_count =
        select_matches(first_panel, list_row_entries(first_panel, panel_count));
    STAT(9, match_count);
    if (match_count > 0) map_bits(list_bits(match_count), successors);
  }

 private:
  // A source is a panel's index in its row, then in 8 bits its index in the pass.
  HWY_NOINLINE std::size_t list_row_entries(std::size_t first_panel, std::size_t panel_count) {
    const std::size_t capacity = kPassPanelCount * visit_.tables->max_list_size;
    std::uint32_t* const sources = scratch_.lists[0].reserve_words(capacity);
    std::uint32_t* const entries = scratch_.lists[1].reserve_words(capacity);
    const std::uint32_t* const indices = scratch_.panel_indices.get_words() + first_panel;
    const std::uint32_t* const table_words = table_words_;
    const TableOffset lists = visit_.tables->row_crossings[visit_.matrix / kOddRowsBit % 2];
    const PanelDivider divider(visit_.layout.panel_count);
    std::size_t count = 0;
    for (std::uint32_t index = 0; index < panel_count; ++index) {
      const auto [row, panel] = divider.split_index(indices[index]);
      const Part source = broadcast_word((panel << 8) + index);
      count += visit_list(table_words, lists + row, [&](std::size_t offset, Part values) HWY_ATTR {
        store_part(source, sources + count + offset);
        store_part(values, entries + count + offset);
      });
    }
    STAT(8, count);
    return count;
  }

  // Keeps the entries of the matches, and replaces their sources with their panels of a column map.
  HWY_NOINLINE std::size_t select_matches(std::size_t first_panel, std::size_t entry_count) {
    std::uint32_t* const sources = scratch_.lists[0].get_words();
    std::uint32_t* const entries = scratch_.lists[1].get_words();
    std::uint32_t* const matches = scratch_.lists[2].reserve_words(entry_count * kPanelWordCount);
    std::uint32_t* const descriptions = scratch_.lists[5].reserve_words(entry_count * 4);
    const std::uint32_t* const panels =
        scratch_.panels.get_words() + (first_panel * kPanelWordCount);
    const std::uint32_t* const table_words = table_words_;
    const std::uint32_t* const groups = groups_;
    const std::uint32_t band_panel = visit_.first_column / kPanelBitCount;
    std::size_t count = 0;
    for (std::size_t index = 0; index < entry_count; ++index) {
      const std::uint32_t source = sources[index];
      const std::uint32_t entry = entries[index];
      const std::uint32_t* const group = groups + (2 * std::size_t{entry >> kLineBitCount});
      const TableOffset map = group[0] + ((band_panel + (source >> 8)) * kColumnMapPanelWordCount);
      const std::uint32_t* const panel = panels + (std::size_t{source & 0xFF} * kPanelWordCount);
      std::uint32_t lane_bits = 0;
      visit_parts([&](std::uint32_t offset) HWY_ATTR {
        const Part match =
            hn::And(load_part(panel + offset), load_part(table_words + map + offset));
        store_part(match, matches + (count * kPanelWordCount) + offset);
        lane_bits |= find_nonzero_lanes(match);
      });
      descriptions[4 * count] = map;
      descriptions[(4 * count) + 1] = group[1];
      descriptions[(4 * count) + 2] = entry & kLineMask;
      count += lane_bits != 0 ? 1 : 0;
    }
    return count;
  }

  // Returns match * kPanelBitCount + bit for each bit of the matches. A queue of words gives up the
  // lowest bits of a whole vector at a time.
  HWY_NOINLINE RecordWords list_bits(std::size_t match_count) {
    const std::uint32_t* const matches = scratch_.lists[2].get_words();
    std::uint32_t* words = scratch_.lists[3].reserve_words(match_count * kPanelWordCount);
    std::uint32_t* bits = scratch_.lists[4].reserve_words(match_count * kPanelWordCount);
    std::size_t count = 0;
    const auto enqueue_words = [&](Part part, Part first_bits, std::uint32_t lane_bits) HWY_ATTR {
      store_part(permute_selected<false>(part, lane_bits), words + count);
      store_part(permute_selected<false>(first_bits, lane_bits), bits + count);
      count += hwy::PopCount(lane_bits);
    };
    Part first_bits = hn::ShiftLeft<5>(hn::Iota(PartTag(), 0));
    for (std::size_t index = 0; index < match_count * kPanelWordCount; index += kPartLaneCount) {
      enqueue_words(load_part(matches + index), first_bits,
                    find_nonzero_lanes(load_part(matches + index)));
      first_bits = hn::Add(first_bits, broadcast_word(32 * kPartLaneCount));
    }
    for (std::size_t first = 0, end = count; first < end; first = std::exchange(end, count)) {
      words = scratch_.lists[3].reserve_words((2 * end) - first);
      bits = scratch_.lists[4].reserve_words((2 * end) - first);
      for (std::size_t index = first; index < end; index += kPartLaneCount) {
        const Part part = load_part(words + index);
        const Part rest = hn::And(part, hn::Sub(part, broadcast_word(1)));
        const std::uint32_t valid_bits =
            (1U << std::min<std::size_t>(end - index, kPartLaneCount)) - 1;
        enqueue_words(rest, load_part(bits + index), find_nonzero_lanes(rest) & valid_bits);
      }
    }
    for (std::size_t index = 0; index < count; index += kPartLaneCount) {
      const Part part = load_part(words + index);
      store_part(hn::Add(load_part(bits + index),
                         find_bit_indices(hn::And(part, hn::Sub(broadcast_word(0), part)))),
                 bits + index);
    }
    STAT(10, count);
    return {bits, count};
  }

  HWY_NOINLINE void map_bits(RecordWords bits, MatrixBitList& successors) {
    const std::size_t first = std::exchange(successors.size, successors.size + bits.size());
    std::uint32_t* matrix = successors.matrices.reserve_words(successors.size) + first;
    std::uint32_t* address = successors.addresses.reserve_words(successors.size) + first;
    const std::uint32_t* const descriptions = scratch_.lists[5].get_words();
    const std::uint32_t* const table_words = table_words_;
    for (const std::size_t bit : bits) {
      const std::uint32_t* const description = descriptions + (bit / kPanelBitCount * 4);
      const std::uint32_t* const map = table_words + description[0];
      const std::size_t pair = bit % kPanelBitCount / 64;
      const std::size_t rank = hwy::PopCount(load_word_pair(map + (2 * pair)) << (~bit % 64));
      const std::uint32_t column_entry = table_words[map[kPanelWordCount + pair] + rank - 1];
      CrossingTarget target;
      hwy::CopyBytes<sizeof(target)>(
          table_words + description[1] +
              (std::size_t{column_entry >> kLineBitCount} * kTargetWordCount),
          &target);
      const MatrixBit successor =
          target.layout.locate_bit(target.matrix, target.first_row + description[2],
                                   target.first_column + (column_entry & kLineMask));
      *matrix++ = successor.matrix;
      *address++ = successor.address;
    }
  }

  const MatrixVisit& visit_;
  MatrixScratch& scratch_;
  const std::uint32_t* table_words_;
  const std::uint32_t* groups_;
};

void append_crossing_bits(const MatrixVisit& visit, MatrixScratch& scratch,
                          MatrixBitList& successors) {
  CrossingPass pass(visit, scratch);
  for (std::size_t first = 0; first < scratch.crossing_panel_count; first += kPassPanelCount) {
    pass.append_successors(first, std::min(scratch.crossing_panel_count - first, kPassPanelCount),
                           successors);
  }
}

}  // namespace
}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neroli {

HWY_EXPORT(list_column_addresses);
HWY_EXPORT(append_column_bits);
HWY_EXPORT(append_crossing_bits);

RecordWords list_column_successors(const MatrixVisit& visit, MatrixScratch& scratch) {
  return HWY_DYNAMIC_DISPATCH(list_column_addresses)(visit, scratch);
}

void append_column_successors(const MatrixVisit& visit, MatrixScratch& scratch,
                              MatrixBitList& successors) {
  HWY_DYNAMIC_DISPATCH(append_column_bits)(visit, scratch, successors);
}

void append_crossing_successors(const MatrixVisit& visit, MatrixScratch& scratch,
                                MatrixBitList& successors) {
  HWY_DYNAMIC_DISPATCH(append_crossing_bits)(visit, scratch, successors);
}

}  // namespace neroli
#endif
