// Instantiates the BoardGenerator for at most 64 cells.

#define HWY_WANT_AVX3_DL

#include <memory>

#include "search/moves/board/board_layout.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/moves/bitboard/board_generator.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "search/moves/bitboard/board_generator-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

std::unique_ptr<MoveGenerator> create_board_generator(const BoardLayout& layout) {
  return std::make_unique<BoardGenerator<BoardVector<1>>>(layout);
}

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neroli {

HWY_EXPORT(create_board_generator);

std::unique_ptr<MoveGenerator> create_generator(const BoardLayout& layout) {
  if (layout.is_bit_sliced) return create_sliced_generator(layout);
  if (layout.cell_by_bit.size() > 64) return create_two_word_generator(layout);
  return HWY_DYNAMIC_DISPATCH(create_board_generator)(layout);
}

}  // namespace neroli
#endif
