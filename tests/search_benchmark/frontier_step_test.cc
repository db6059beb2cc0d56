#include "frontier_step.h"

#include <gtest/gtest.h>

#include <string>

#include "local_search.h"
#include "puzzle/native_format.h"

namespace neroli {
namespace {

TEST(FrontierStepTest, FindsTheHistogramOfTheDepthStepOnTilePuzzles) {
  for (const std::string start : {". 1 2\n3 4 5", "1 2 3\n4 . 5\n6 7 8", "1 2 3 4 5\n6 7 8 . 9"}) {
    const auto space =
        create_position_space(parse_toml_puzzle("metric = 'step'\nstart = '''\n" + start +
                                                "'''\ngoal = '''\n" + start + "'''")
                                  .puzzle);
    LocalSearchOptions options{
        .plan_depth = [](const std::vector<const neroli::Run*>&) { return DepthPlan{}; },
        .observe_step = [](std::size_t, const DepthPlan&, const StepOutput&) {}};
    const auto expected = run_local_search(*space, *create_depth_stepper(space, 64 << 20), options);
    options.has_used_move_bits = true;
    EXPECT_GT(expected.size(), 20);
    EXPECT_EQ(run_local_search(*space, *create_frontier_stepper(space), options), expected);
  }
}

}  // namespace
}  // namespace neroli
