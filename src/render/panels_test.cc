#include "render/panels.h"

#include <gtest/gtest.h>

#include "render/board_drawing.h"

namespace neroli {
namespace {

TEST(PanelLayoutTest, NeverExceedsWidthAndExceedsHeightOnlyAtMinCellSize) {
  constexpr double kTolerance = 1e-9;
  const PanelConstraints constraints{
      .width = 300, .height = 400, .min_cell_size = 10, .max_cell_size = 30};
  for (const int side : {1, 4, 6, 17, 32}) {
    for (const std::size_t panel_count : {1, 2, 7, 82, 3000}) {
      SCOPED_TRACE(testing::Message() << "side=" << side << ", panel_count=" << panel_count);
      Puzzle puzzle;
      puzzle.row_count = puzzle.column_count = side;
      const PanelLayout layout = plan_panel_layout(puzzle, panel_count, constraints);
      EXPECT_LE(layout.get_width(), constraints.width + kTolerance);
      const bool fits_height = layout.get_height(panel_count) <= constraints.height + kTolerance;
      EXPECT_LE(layout.scale * kCellSize,
                fits_height ? constraints.max_cell_size : constraints.min_cell_size);
    }
  }
}

}  // namespace
}  // namespace neroli
