#include "search/labels/label_choice.h"

#include <gmock/gmock.h>

#include <bit>
#include <string>

#include "puzzle/resolver.h"
#include "search/labels/label_layout.h"

namespace neroli::labels {
namespace {

// The cars of rows 2 and 3 have thousands of placements, but the gate `g` never lets them move.
constexpr const char* kGridlockedLot = R"(
##########g###########
##########g###########
aabbccddeeg...........
ppqqrrssttg...........
##########g###########
##########llk#########
##########.#k#########
##########mm.#########
##########.###########
######################
BCDDDE..##############
BCFGGEHI##############
JJFK..HI##############
LMNKAAO.##############
LMNPQ.OR##############
S..PQTTR##############
S.UUVWW.##############
XXYYV.ZZ##############)";

TEST(LabelChoiceTest, BucketsDependOnRowsBelowGridlockedOnes) {
  const Puzzle puzzle = resolve_puzzle({.kind = PuzzleKind::kParking,
                                        .start = std::string(kGridlockedLot).substr(1),
                                        .target = "A"})
                            .puzzle;
  const LabelParameters parameters = LabelParameters::decode_bits(choose_label_parameters(puzzle));
  ASSERT_FALSE(parameters.is_transposed);
  const LabelLayout layout(puzzle, parameters);
  const int gridlocked_bit_count =
      std::popcount(layout.rows[2].key_mask) + std::popcount(layout.rows[3].key_mask);
  EXPECT_GE(parameters.prefix_bit_count, gridlocked_bit_count + 8);
  EXPECT_GT(
      LabelParameters::decode_bits(choose_label_parameters(puzzle, 100 << 20)).prefix_bit_count,
      parameters.prefix_bit_count)
      << "little memory needs smaller buckets";
}

}  // namespace
}  // namespace neroli::labels
