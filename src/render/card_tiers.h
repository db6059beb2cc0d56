#pragma once

#include <span>
#include <string>
#include <vector>

#include "render/booklet.h"
#include "render/canvas.h"

namespace neroli {

struct CardTier {
  std::string name{};  // Empty: the card has no tier.
  Color color = 0xe2dccd;
};

// Returns the tier of each card: its own, if any card has one. Otherwise it divides the solved
// cards by their optimal moves into `tier_names`, with equal shares as far as ties allow. If they
// all need the same number of moves, none gets a tier. Precondition: `tier_names` is not empty.
[[nodiscard]] std::vector<CardTier> assign_card_tiers(std::span<const BookletCard> cards,
                                                      std::span<const std::string> tier_names);

}  // namespace neroli
