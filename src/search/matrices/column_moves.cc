#include "search/matrices/matrix_kernel.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/matrices/column_moves.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "search/matrices/simd_panel-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {
namespace {

constexpr std::size_t kTileWordCount = std::size_t{kTileRowCount} * kPanelWordCount;

// Exchanges the off-diagonal squares of kSize bits between two rows, in every word.
template <int kSize>
HWY_INLINE void exchange_squares(Part& upper, Part& lower) {
  const Part low_bits = broadcast_word(0xFFFFFFFF / ((1U << kSize) + 1));
#if HWY_TARGET <= HWY_AVX3
  const Part shifted_upper = hn::ShiftRight<kSize>(upper);
  upper = hn::IfVecThenElse(low_bits, upper, hn::ShiftLeft<kSize>(lower));
  lower = hn::IfVecThenElse(low_bits, shifted_upper, lower);
#else
  const Part difference = hn::And(hn::Xor(hn::ShiftRight<kSize>(upper), lower), low_bits);
  upper = hn::Xor(upper, hn::ShiftLeft<kSize>(difference));
  lower = hn::Xor(lower, difference);
#endif
}

// Transposes the squares of kSize bits among kCount rows that are kSize rows apart.
template <int kSize, std::size_t kCount>
HWY_INLINE void transpose_squares(std::uint32_t* first_row) {
  visit_parts([&](std::uint32_t offset) HWY_ATTR {
    std::array<Part, kCount> rows;
    const auto visit_rows = [&](const auto& visit) HWY_ATTR {
      [&]<std::size_t... kRows>(std::index_sequence<kRows...>)
          HWY_ATTR { (visit(kRows), ...); }(std::make_index_sequence<kCount>());
    };
    const auto exchange_rows = [&](auto distance) HWY_ATTR {
      visit_rows([&](std::size_t row) HWY_ATTR {
        if ((row & distance) == 0)
          exchange_squares<kSize* decltype(distance)::value>(rows[row], rows[row | distance]);
      });
    };
    visit_rows([&](std::size_t row) HWY_ATTR {
      rows[row] = load_part(first_row + (row * kSize * kPanelWordCount) + offset);
    });
    exchange_rows(std::integral_constant<int, 1>());
    exchange_rows(std::integral_constant<int, 2>());
    if constexpr (kCount == 8) exchange_rows(std::integral_constant<int, 4>());
    visit_rows([&](std::size_t row) HWY_ATTR {
      store_part(rows[row], first_row + (row * kSize * kPanelWordCount) + offset);
    });
  });
}

// These two together transpose each 32 by 32 bits of a tile, in either order.
HWY_NOINLINE HWY_FLATTEN void transpose_bits(std::uint32_t* tile, std::size_t row_count) {
  for (std::size_t row = 0; row < row_count; row += 8)
    transpose_squares<1, 8>(tile + (row * kPanelWordCount));
}
HWY_NOINLINE HWY_FLATTEN void transpose_bytes(std::uint32_t* tile) {
  for (std::size_t row = 0; row < 8; ++row) transpose_squares<8, 4>(tile + (row * kPanelWordCount));
}

// Gathers the rows that have seeds, 32 at a time, and transposes them. A column move then ORs one
// word into another.
class ColumnMover {
 public:
  ColumnMover(const MatrixVisit& visit, MatrixScratch& scratch, SuccessorBuffer& successors)
      : visit_(visit),
        scratch_(scratch),
        successors_(successors),
        source_tiles_(
            scratch.source_tiles.reserve_words(visit.layout.panel_count * kTileWordCount)),
        source_columns_(scratch.source_columns.reserve_words(std::size_t{visit.layout.panel_count} *
                                                             kPanelWordCount)),
        target_tiles_(
            scratch.target_tiles.reserve_words(visit.tables->panel_count * kTileWordCount)),
        target_flags_(reinterpret_cast<std::uint8_t*>(
            scratch.touched_flags.reserve_words(visit.tables->panel_count / 4))) {}

  void move_seeds() {
    const PanelDivider divider(visit_.layout.panel_count);
    const std::uint32_t* seeds = scratch_.seed_panels.get_words();
    std::size_t row_count = 0;
    std::uint32_t last_row = kMaxLineCount;
    for (const std::uint32_t index :
         RecordWords(scratch_.seed_indices.get_words(), scratch_.seed_count)) {
      const auto [row, panel] = divider.split_index(index);
      row_count += static_cast<std::size_t>(std::exchange(last_row, row) != row);
      if (row_count > kTileRowCount) [[unlikely]] {
        move_tiles(kTileRowCount);
        row_count = 1;
      }
      row_panels_[row_count - 1] = index - panel;
      std::uint32_t* const tile_row =
          source_tiles_ + (panel * kTileWordCount) + ((row_count - 1) * kPanelWordCount);
      std::uint32_t* const columns = source_columns_ + (std::size_t{panel} * kPanelWordCount);
      visit_parts([&](std::uint32_t offset) HWY_ATTR {
        const Part part = load_part(seeds + offset);
        store_part(part, tile_row + offset);
        merge_part(part, columns + offset);
      });
      seeds += kPanelWordCount;
    }
    if (row_count > 0) move_tiles(row_count);
  }

 private:
  static void clear_tile(std::uint32_t* tile) {
    // A call of memset would cost as much again.
    Part zero = broadcast_word(0);
    HWY_UNROLL(32)
    for (std::size_t offset = 0; offset < kTileWordCount; offset += kPartLaneCount)
      store_part(zero, tile + offset);
  }

  HWY_NOINLINE void move_tiles(std::size_t row_count) {
    for (std::uint32_t panel = 0; panel < visit_.layout.panel_count; ++panel) {
      std::array<std::uint32_t, kPanelWordCount> columns;
      bool has_columns = false;
      visit_parts([&](std::uint32_t offset) HWY_ATTR {
        const Part part =
            take_part(source_columns_ + (std::size_t{panel} * kPanelWordCount) + offset);
        store_part(part, &columns[offset]);
        has_columns |= find_nonzero_lanes(part) != 0;
      });
      if (!has_columns) continue;
      std::uint32_t* const tile = source_tiles_ + (panel * kTileWordCount);
      transpose_bits(tile, row_count);
      transpose_bytes(tile);
      apply_column_moves(list_column_moves(panel, columns));
      clear_tile(tile);
      STAT(5, 1);
    }
    for (std::uint32_t panel = 0; panel < visit_.tables->panel_count; ++panel) {
      if (std::exchange(target_flags_[panel], 0) != 0) write_tile(panel, row_count);
    }
  }

  // Lists the word and the transposed target of each move, and returns their count.
  HWY_NOINLINE std::size_t list_column_moves(
      std::uint32_t panel, const std::array<std::uint32_t, kPanelWordCount>& columns) {
    const std::size_t capacity = std::size_t{kPanelBitCount} * visit_.tables->max_list_size;
    ListOutput moves{scratch_.lists[0].reserve_words(capacity),
                     scratch_.lists[1].reserve_words(capacity)};
    const std::uint32_t* const table_words = visit_.tables->words.data();
    const std::uint32_t* tile = source_tiles_ + (panel * kTileWordCount);
    TableOffset lists = visit_.tables->column_moves[visit_.matrix % 2] + visit_.first_column +
                        (panel * kPanelBitCount);
    for (std::size_t index = 0; index < kPanelWordCount; index += 2, tile += 2, lists += 64) {
      for (std::uint64_t bits = load_word_pair(&columns[index]); bits != 0; bits &= bits - 1) {
        const std::uint32_t column = hwy::Num0BitsBelowLS1Bit_Nonzero64(bits);
        moves.size +=
            moves.write_list(table_words, lists + column, tile[get_transposed_index(column)]);
      }
    }
    return moves.size;
  }

  HWY_NOINLINE void apply_column_moves(std::size_t count) {
    const std::uint32_t* const words = scratch_.lists[0].get_words();
    const std::uint32_t* const targets = scratch_.lists[1].get_words();
    std::uint32_t* const tiles = target_tiles_;
    std::uint8_t* const flags = target_flags_;
    STAT(7, count);
    for (std::size_t index = 0; index < count; ++index) {
      const std::size_t target = targets[index];
      tiles[target] |= words[index];
      flags[target / kPanelBitCount] = 1;
    }
  }

  HWY_NOINLINE void write_tile(std::uint32_t panel, std::size_t row_count) {
    std::uint32_t* const tile = target_tiles_ + (panel * kTileWordCount);
    transpose_bytes(tile);
    transpose_bits(tile, row_count);
    const MatrixIndex band_offset =
        (visit_.first_column >> visit_.layout.band_shift) * kMatricesPerBand;
    const MatrixBit target = visit_.layout.locate_bit(
        (visit_.matrix ^ visit_.move_parity) - band_offset, 0, panel * kPanelBitCount);
    PanelOutput output = successors_.begin_batch(row_count);
    for (std::size_t row = 0; row < row_count; ++row) {
      write_panel(row_panels_[row] + (target.address / kPanelBitCount), output,
                  [&](std::uint32_t offset)
                      HWY_ATTR { return load_part(tile + (row * kPanelWordCount) + offset); });
    }
    successors_.end_batch(target.matrix, output);
    clear_tile(tile);
    STAT(5, 1);
  }

  const MatrixVisit& visit_;
  MatrixScratch& scratch_;
  SuccessorBuffer& successors_;
  std::uint32_t* source_tiles_;
  std::uint32_t* source_columns_;
  std::uint32_t* target_tiles_;
  std::uint8_t* target_flags_;
  std::array<std::uint32_t, kTileRowCount> row_panels_{};
};

void move_columns(const MatrixVisit& visit, MatrixScratch& scratch, SuccessorBuffer& successors) {
  ColumnMover(visit, scratch, successors).move_seeds();
}

}  // namespace
}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neroli {

HWY_EXPORT(move_columns);

void append_column_successors(const MatrixVisit& visit, MatrixScratch& scratch,
                              SuccessorBuffer& successors) {
  HWY_DYNAMIC_DISPATCH(move_columns)(visit, scratch, successors);
}

}  // namespace neroli
#endif
