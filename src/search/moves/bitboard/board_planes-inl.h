// The vector code for BitPlanes. Highway includes this file once per target.

#if defined(NEROLI_SEARCH_BOARD_PLANES_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEROLI_SEARCH_BOARD_PLANES_INL_H
#undef NEROLI_SEARCH_BOARD_PLANES_INL_H
#else
#define NEROLI_SEARCH_BOARD_PLANES_INL_H
#endif

#include <hwy/highway.h>

#include <array>

#include "search/moves/board/bit_planes.h"
#include "search/moves/simd_rows-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

// Calls `function` with the number of `planes` as a Constant.
template <typename Function>
HWY_INLINE void dispatch_planes(const BitPlanes& planes, const Function& function) {
  static_assert(BitPlanes::kMaxPlaneCount == BitPlanes::kMinPlaneCount + 1);
  if (planes.anchors_by_plane.size() == BitPlanes::kMinPlaneCount) {
    function(Constant<BitPlanes::kMinPlaneCount>{});
  } else {
    function(Constant<BitPlanes::kMaxPlaneCount>{});
  }
}

// Returns, for each label of as many bits as there are `planes`, those `pieces` that have it.
template <std::size_t kPlaneCount>
HWY_INLINE std::array<WordVector, 1 << kPlaneCount> split_pieces(WordVector pieces,
                                                                 const WordVector* planes) {
  std::array<WordVector, 1 << kPlaneCount> parts;
  parts[0] = pieces;
  HWY_UNROLL(4)
  for (std::size_t plane = 0; plane < kPlaneCount; ++plane) {
    HWY_UNROLL(4)
    for (std::size_t label = 0; label < (1U << plane); ++label) {
      parts[label + (1U << plane)] = parts[label] & planes[plane];
      parts[label] = hn::AndNot(planes[plane], parts[label]);
    }
  }
  return parts;
}

// Writes the anchors of the pieces in each of `keys`, which are the key words with the planes.
HWY_NOINLINE inline void decode_planes(const BitPlanes& planes, const KeyWord* keys,
                                       KeyWord* anchors, std::size_t row_count) {
  dispatch_planes(planes, [&](auto plane_count) NEROLI_INLINE_LAMBDA {
    constexpr std::size_t kPlaneCount = decltype(plane_count)::value;
    const auto anchor_by_label =
        copy_if_constant(planes.anchor_by_label.data(), Constant<1 << kPlaneCount>{});
    const WordVector pieces = broadcast_word(planes.lowest_plane.get_word_mask());
    const int piece_count = planes.piece_count;
    visit_vectors<1>(row_count, [&](std::size_t row) NEROLI_INLINE_LAMBDA {
      std::array<WordVector, kPlaneCount> words{load_words(keys + row)};
      HWY_UNROLL(4)
      for (std::size_t plane = 1; plane < kPlaneCount; ++plane) {
        words[plane] = shift_right(words[plane - 1], piece_count);
      }
      const auto low_parts = split_pieces<2>(pieces, words.data());
      const auto high_parts = split_pieces<kPlaneCount - 2>(pieces, &words[2]);
      WordVector board = hn::Zero(kWordTag);
      HWY_UNROLL(32)
      for (std::size_t label = 0; label < anchor_by_label.size(); ++label) {
        const WordVector piece = low_parts[label % 4] & high_parts[label / 4];
        board |= hn::IfThenZeroElse(hn::Eq(piece, hn::Zero(kWordTag)),
                                    broadcast_word(anchor_by_label[label]));
      }
      store_words(board, anchors + row);
    });
  });
}

// Applies each of `moves`, a set of two anchors, to the same row of `keys`. That row of `sources`
// contains the move's source, but not its destination.
HWY_NOINLINE inline void move_in_planes(const BitPlanes& planes, const KeyWord* moves,
                                        const KeyWord* sources, const KeyWord* keys,
                                        KeyWord* output, std::size_t row_count) {
  dispatch_planes(planes, [&](auto plane_count) NEROLI_INLINE_LAMBDA {
    const auto anchors_by_plane = copy_if_constant(planes.anchors_by_plane.data(), plane_count);
    const WordVector pieces = broadcast_word(planes.lowest_plane.get_word_mask());
    const std::size_t piece_count = planes.piece_count;
    // Returns all ones if the label of `anchor` is 0 in `plane`.
    const auto find_zero_bit = [&](WordVector anchor, std::size_t plane) NEROLI_INLINE_LAMBDA {
      return hn::VecFromMask(
          kWordTag, hn::Eq(anchor & broadcast_word(anchors_by_plane[plane]), hn::Zero(kWordTag)));
    };
    visit_vectors<1>(row_count, [&](std::size_t row) NEROLI_INLINE_LAMBDA {
      const WordVector move = load_words(moves + row);
      const WordVector source = move & load_words(sources + row);
      WordVector key = load_words(keys + row);
      WordVector piece = pieces;
      WordVector word = key;
      HWY_UNROLL(5)
      for (std::size_t plane = 0; plane < anchors_by_plane.size(); ++plane) {
        piece &= word ^ find_zero_bit(source, plane);
        word = shift_right(word, piece_count);
      }
      HWY_UNROLL(5)
      for (std::size_t plane = 0; plane < anchors_by_plane.size(); ++plane) {
        key ^= piece & (find_zero_bit(source, plane) ^ find_zero_bit(move ^ source, plane));
        piece = shift_left(piece, piece_count);
      }
      store_words(key, output + row);
    });
  });
}

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
