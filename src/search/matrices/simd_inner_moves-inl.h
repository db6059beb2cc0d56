// Included once per Highway target, after hwy/highway.h.
#if defined(NEROLI_SEARCH_SIMD_INNER_MOVES_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEROLI_SEARCH_SIMD_INNER_MOVES_INL_H
#undef NEROLI_SEARCH_SIMD_INNER_MOVES_INL_H
#else
#define NEROLI_SEARCH_SIMD_INNER_MOVES_INL_H
#endif

#include <hwy/highway.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "search/matrices/simd_matrix-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

// ORs the panels of one side of the parents into their neighbors in a matrix. With kRemoves, it
// clears their bits instead, and only in the neighbors of BandTables::commuting_moves.
template <bool kRemoves = false>
class LineMover {
 public:
  // Precondition: the lines of `parent_parity` have neighbors.
  LineMover(const DenseMatrix& matrix, const BandTables& tables, Side side,
            std::uint32_t parent_parity)
      : matrix_(matrix),
        side_(side),
        neighbors_(tables.get_neighbors(side, parent_parity)),
        move_masks_(tables.get_array<MoveMask>(tables.commuting_moves[side][parent_parity])),
        has_short_offsets_(
            NeighborLists::has_short_offsets(tables.neighbors[side][parent_parity].size)),
        line_count_(tables.line_counts[side][parent_parity]),
        moves_(matrix.scratch.lists[1].reserve_words(kPassPanelCount * tables.max_neighbor_count)),
        sources_(matrix.scratch.lists[2].reserve_words(kPassPanelCount * kPanelWordCount)) {}

  // The panels are those of `headers`, plus `first_index`. It calls copy_panel(header, output) for
  // each. Throws CorruptDataError.
  HWY_INLINE void move_panels(RecordWords headers, std::uint32_t first_index,
                              const auto& copy_panel) const {
    while (!headers.empty()) {
      const RecordWords pass = headers.first(std::min(headers.size(), kPassPanelCount));
      headers = headers.subspan(pass.size());
      std::uint32_t* source = sources_;
      for (const std::uint32_t& header : pass) {
        copy_panel(header, source);
        source += kPanelWordCount;
      }
      apply_moves(has_short_offsets_ ? list_moves<true>(pass, first_index)
                                     : list_moves<false>(pass, first_index));
    }
  }

  HWY_NOINLINE void move_record(const PanelRecord& record) const {
    const std::uint32_t* words = record.words.data();
    move_panels(record.headers, 0,
                [&](const std::uint32_t& header, std::uint32_t* output) HWY_ATTR {
                  read_panel(header, words, [&](std::uint32_t offset, Part part) HWY_ATTR {
                    store_part(part, output + offset);
                  });
                });
  }

 private:
  // The panels of one pass stay in the first-level cache.
  static constexpr std::size_t kPassPanelCount = 192;

  // Writes `first_move` plus each of the `targets` in `mask`, and returns the end of the output.
  static HWY_INLINE std::uint32_t* copy_masked_moves(const std::uint16_t* targets, MoveMask mask,
                                                     std::uint32_t first_move,
                                                     std::uint32_t* output) {
    for (std::size_t offset = 0; offset < kMaskedMoveCount; offset += kPartLaneCount) {
      const LaneBits lane_bits = mask >> offset & ((1U << kPartLaneCount) - 1);
      const Part part = hn::PromoteTo(
          PartTag(), hn::LoadU(hn::Rebind<std::uint16_t, PartTag>(), targets + offset));
      store_part(permute_selected<false>(hn::Add(part, broadcast_word(first_move)), lane_bits),
                 output);
      output += hwy::PopCount(lane_bits);
    }
    return output;
  }

  // A move is the index of its target panel, plus 2^16 times the byte offset of its source.
  template <bool kHasShortOffsets>
  [[nodiscard]] HWY_NOINLINE RecordWords list_moves(RecordWords headers,
                                                    std::uint32_t first_index) const {
    // For each panel, its line and the move to line 0.
    alignas(64) std::array<std::uint32_t, kPassPanelCount> lines;
    alignas(64) std::array<std::uint32_t, kPassPanelCount> first_moves;
    const std::uint32_t side_index = matrix_.layout.get_panel_index(side_, 0);
    const PanelDivider divider(matrix_.layout.pitches[side_]);
    constexpr std::uint32_t kSourceUnit = kPanelByteCount << 16;
    Part sources = hn::Mul(hn::Iota(PartTag(), 0), broadcast_word(kSourceUnit));
    Part max_line = broadcast_word(0);
    for (std::uint32_t rank = 0; rank < headers.size(); rank += kPartLaneCount) {
      const Part indices = hn::Add(hn::ShiftRight<kPanelWordCount>(load_part(&headers[rank])),
                                   broadcast_word(first_index));
      const Part part = divider.find_lines(hn::Sub(indices, broadcast_word(side_index)));
      max_line = hn::Max(max_line, keep_first_words(part, rank, headers.size()));
      store_part(part, &lines[rank]);
      store_part(hn::Add(sources, hn::Sub(indices, part)), &first_moves[rank]);
      sources = hn::Add(sources, broadcast_word(kPartLaneCount * kSourceUnit));
    }
    check_line(hn::GetLane(hn::MaxOfLanes(PartTag(), max_line)), line_count_);

    constexpr std::size_t kStepSize = 8;
    const hn::CappedTag<std::uint32_t, kStepSize> tag;
    const NeighborLists neighbors = neighbors_;
    std::uint32_t* end = moves_;
    for (std::size_t rank = 0; rank < headers.size(); ++rank) {
      const std::span<const std::uint16_t> list = kHasShortOffsets
                                                      ? neighbors.get_short_list(lines[rank])
                                                      : neighbors.get_list(lines[rank]);
      if constexpr (kRemoves) {
        end = copy_masked_moves(list.data(), move_masks_[lines[rank]], first_moves[rank], end);
        continue;
      }
      const auto copy_moves = [&](std::size_t first) HWY_ATTR {
        for (std::size_t offset = first; offset != first + kStepSize; offset += hn::MaxLanes(tag)) {
          const auto targets = hn::PromoteTo(
              tag, hn::LoadU(hn::Rebind<std::uint16_t, decltype(tag)>(), list.data() + offset));
          hn::StoreU(hn::Add(targets, hn::Set(tag, first_moves[rank])), tag, end + offset);
        }
      };
      copy_moves(0);
      if (list.size() > kStepSize) [[unlikely]] {
        for (std::size_t first = kStepSize; first < list.size(); first += kStepSize)
          copy_moves(first);
      }
      end += list.size();
    }
    return {moves_, end};
  }

  HWY_NOINLINE void apply_moves(RecordWords moves) const {
    const auto* const sources = reinterpret_cast<const std::uint8_t*>(sources_);
    const DenseMatrix matrix = matrix_;
    const auto apply_move = [&](const std::uint32_t* move) HWY_ATTR {
      const std::size_t index = load_half_word(move, 0);
      const auto* const source =
          reinterpret_cast<const std::uint32_t*>(sources + load_half_word(move, 1));
      if constexpr (!kRemoves) matrix.flags[index] = 1;
      visit_parts([&](std::uint32_t offset) HWY_ATTR {
        (kRemoves ? remove_part : merge_part)(load_part(source + offset),
                                              matrix.get_panel(index) + offset);
      });
    };
    // Nearby moves often have the same target, and would wait for each other's stores.
    constexpr std::size_t kStepSize = 4;
    const std::size_t quarter = moves.size() / (4 * kStepSize) * kStepSize;
    for (const std::uint32_t* move = moves.data(); move != moves.data() + quarter;
         move += kStepSize) {
      visit_indices<4 * kStepSize>(
          [&](std::size_t rank) HWY_ATTR { apply_move(move + (rank % 4 * quarter) + (rank / 4)); });
    }
    for (const std::uint32_t& move : moves.subspan(4 * quarter)) apply_move(&move);
  }

  const DenseMatrix& matrix_;
  Side side_;
  NeighborLists neighbors_;
  const MoveMask* move_masks_;
  bool has_short_offsets_;
  std::uint32_t line_count_;
  std::uint32_t* moves_;
  std::uint32_t* sources_;  // The panels of one pass.
};

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
