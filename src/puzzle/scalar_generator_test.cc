#include "puzzle/scalar_generator.h"

#include <gmock/gmock.h>

#include "puzzle/resolver.h"

namespace neroli {
namespace {

using testing::UnorderedElementsAre;

// Returns the path of the move of the only piece.
std::optional<std::string> find_path(const RuleTable& rules, CellIndex origin,
                                     CellIndex destination) {
  const auto traced = ScalarGenerator(rules).find_move_to({origin}, {destination});
  return traced ? std::optional(traced->path) : std::nullopt;
}

TEST(ScalarGeneratorTest, PathAvoidsABlockedStepInBothDirections) {
  RuleTable rules(resolve_puzzle({.start = "A.\n.."}).puzzle);
  EXPECT_EQ(find_path(rules, 0, 1), "R");
  EXPECT_TRUE(rules.is_supported_by(kBasicRules));

  rules.remove_step(0, 0, kRight);
  EXPECT_EQ(find_path(rules, 0, 1), "DRU");
  EXPECT_EQ(find_path(rules, 1, 0), "DLU");
  EXPECT_FALSE(rules.is_supported_by(kStopsRule));
  EXPECT_TRUE(rules.is_supported_by(kBlockedStepsRule));
}

TEST(ScalarGeneratorTest, MovePassesAnAnchorThatIsNotAStop) {
  RuleTable rules(resolve_puzzle({.metric = Metric::kSlide, .start = "A...\n...."}).puzzle);
  rules.remove_stop(0, 1);
  ScalarGenerator generator(rules);
  EXPECT_THAT(generator.list_successors({0}),
              UnorderedElementsAre(Position{2}, Position{3}, Position{4}));
  EXPECT_EQ(find_path(rules, 0, 1), std::nullopt);
  EXPECT_EQ(find_path(rules, 0, 2), "RR");
  EXPECT_FALSE(rules.is_supported_by(kBlockedStepsRule));
}

}  // namespace
}  // namespace neroli
