#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

#include "render/board_style.h"
#include "render/booklet.h"
#include "render/canvas.h"
#include "render/card_tiers.h"

namespace neroli {

inline constexpr std::string_view kNotationLegend =
    "BR3 moves B right by 3 cells; L left, U up, D down";

// A card with the properties that depend on its pack.
struct StyledCard {
  const BookletCard& card;
  std::size_t number = 0;
  CardTier tier;
  PieceColors piece_colors;

  // Returns "NUMBER. NAME", or a name such as "Card 7" that ends with the number.
  [[nodiscard]] std::string format_title() const;
  // Returns the solution in card notation, or nothing if the card has none.
  [[nodiscard]] std::vector<std::string> format_moves() const;
};

// Both fill `trim_box`, and `bleed` beyond each of its edges, with the tier's color.
void draw_card_front(Canvas& canvas, const StyledCard& card, const Box& trim_box, double bleed);
// Throws InputError if the solution does not fit. Precondition: `back` is not kNone.
void draw_card_back(Canvas& canvas, const StyledCard& card, CardBack back, const Box& trim_box,
                    double bleed);

}  // namespace neroli
