#include "render/card_sheet.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

#include "base/errors.h"

namespace neroli {
namespace {

constexpr PaperSize kPokerCard{63 * kPointsPerMillimeter, 88 * kPointsPerMillimeter};
constexpr double kTestBleed = 3 * kPointsPerMillimeter;

TEST(CardSheetTest, FitsTheMostCards) {
  EXPECT_EQ(plan_card_sheet(kA4Paper, kPokerCard, kTestBleed).get_card_count(), 6);
  EXPECT_EQ(plan_card_sheet(kLetterPaper, kPokerCard, 0).get_card_count(), 9);
  EXPECT_THROW((void)plan_card_sheet(kA4Paper, kA4Paper, 0), InputError);
}

TEST(CardSheetTest, PutsEachBackBehindItsFrontAndMarksEachCut) {
  for (const PaperSize paper : {kA4Paper, kLetterPaper}) {
    const CardSheet sheet = plan_card_sheet(paper, kPokerCard, kTestBleed);
    const std::vector<Polyline> marks = sheet.trace_crop_marks();
    const auto count_marks = [&](double Point::* coordinate, double value) {
      return std::ranges::count_if(marks, [&](const Polyline& mark) {
        return std::abs(mark[0].*coordinate - value) + std::abs(mark[1].*coordinate - value) < 1e-6;
      });
    };
    for (std::size_t index = 0; index < sheet.get_card_count(); ++index) {
      const Box front = sheet.get_trim_box(index, /*is_back=*/false);
      const Box back = sheet.get_trim_box(index, /*is_back=*/true);
      EXPECT_NEAR(paper.width - back.x - back.width, front.x, 1e-6);
      EXPECT_EQ(back.y, front.y);
      for (const Point corner : trace_box(front)) {
        EXPECT_EQ(count_marks(&Point::x, corner.x), 2);
        EXPECT_EQ(count_marks(&Point::y, corner.y), 2);
      }
    }
  }
}

}  // namespace
}  // namespace neroli
