#include "render/card_tiers.h"

#include <gmock/gmock.h>

namespace neroli {
namespace {

using testing::ElementsAre;

// A move count of 0 stands for an unsolvable card.
std::vector<BookletCard> create_cards(const std::vector<std::uint64_t>& move_counts) {
  std::vector<BookletCard> cards;
  for (const std::uint64_t move_count : move_counts) {
    PuzzleResult& result = cards.emplace_back().result.emplace();
    if (move_count > 0) result.optimal_moves = move_count;
  }
  return cards;
}

std::vector<std::string> list_tier_names(const std::vector<BookletCard>& cards) {
  std::vector<std::string> names;
  for (const CardTier& tier : assign_card_tiers(cards, std::vector<std::string>{"a", "b", "c"}))
    names.push_back(tier.name);
  return names;
}

TEST(CardTiersTest, GivesEqualSharesDespiteAnOutlier) {
  EXPECT_THAT(list_tier_names(create_cards({500, 41, 42, 0, 43, 44, 45})),
              ElementsAre("c", "a", "a", "", "b", "b", "c"));
}

TEST(CardTiersTest, GivesEqualMoveCountsOneTier) {
  EXPECT_THAT(list_tier_names(create_cards({1, 5, 5, 5, 5, 9})),
              ElementsAre("a", "b", "b", "b", "b", "c"));
  EXPECT_THAT(list_tier_names(create_cards({7, 7})), ElementsAre("", ""));
}

TEST(CardTiersTest, PrefersTheTiersOfThePack) {
  std::vector<BookletCard> cards = create_cards({1, 2, 3});
  cards[0].tier = cards[2].tier = "own";
  EXPECT_THAT(list_tier_names(cards), ElementsAre("own", "", "own"));
}

}  // namespace
}  // namespace neroli
