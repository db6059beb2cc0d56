#include "render/card_tiers.h"

#include <algorithm>
#include <array>
#include <map>

namespace neroli {
namespace {

constexpr std::array<Color, 8> kTierColors = {0x9fd39a, 0xf6d56a, 0x8fbfe8, 0xf29a86,
                                              0xbfa6e0, 0x86d3c9, 0xf3b2d3, 0xb9b2a4};

std::optional<std::uint64_t> get_optimal_moves(const BookletCard& card) {
  return card.result ? card.result->optimal_moves : std::nullopt;
}

// The colors follow the order in which the tiers first occur.
std::vector<CardTier> list_own_tiers(std::span<const BookletCard> cards) {
  std::map<std::string, std::size_t> tier_indices;
  std::vector<CardTier> tiers(cards.size());
  for (std::size_t index = 0; index < cards.size(); ++index) {
    const std::string& name = cards[index].tier;
    if (name.empty()) continue;
    const std::size_t tier_index =
        tier_indices.try_emplace(name, tier_indices.size()).first->second;
    tiers[index] = {name, kTierColors.at(tier_index % kTierColors.size())};
  }
  return tiers;
}

}  // namespace

std::vector<CardTier> assign_card_tiers(std::span<const BookletCard> cards,
                                        std::span<const std::string> tier_names) {
  if (std::ranges::any_of(cards, [](const BookletCard& card) { return !card.tier.empty(); }))
    return list_own_tiers(cards);
  std::vector<std::uint64_t> move_counts;
  for (const BookletCard& card : cards) {
    if (const auto move_count = get_optimal_moves(card)) move_counts.push_back(*move_count);
  }
  std::ranges::sort(move_counts);
  std::vector<CardTier> tiers(cards.size());
  if (move_counts.empty() || move_counts.front() == move_counts.back()) return tiers;
  for (std::size_t index = 0; index < cards.size(); ++index) {
    const std::optional<std::uint64_t> move_count = get_optimal_moves(cards[index]);
    if (!move_count) continue;
    // Tied cards share the mean of their first and last rank.
    const auto ties = std::ranges::equal_range(move_counts, *move_count);
    const std::size_t rank_sum = (2 * (ties.begin() - move_counts.begin())) + ties.size() - 1;
    const std::size_t tier_index = std::min(
        rank_sum * tier_names.size() / (2 * (move_counts.size() - 1)), tier_names.size() - 1);
    tiers[index] = {tier_names[tier_index], kTierColors.at(tier_index % kTierColors.size())};
  }
  return tiers;
}

}  // namespace neroli
