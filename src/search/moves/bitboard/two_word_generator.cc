// Instantiates the BoardGenerator for 65 to 128 cells.

#define HWY_WANT_AVX3_DL

#include <memory>

#include "search/moves/board/board_layout.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/moves/bitboard/two_word_generator.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "search/moves/bitboard/board_generator-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

std::unique_ptr<MoveGenerator> create_two_word_generator_for_target(const BoardLayout& layout) {
  return std::make_unique<BoardGenerator<BoardVector<2>>>(layout);
}

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neroli {

HWY_EXPORT(create_two_word_generator_for_target);

std::unique_ptr<MoveGenerator> create_two_word_generator(const BoardLayout& layout) {
  return HWY_DYNAMIC_DISPATCH(create_two_word_generator_for_target)(layout);
}

}  // namespace neroli
#endif
