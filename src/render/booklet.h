#pragma once

#include <optional>
#include <span>

#include "puzzle/puzzle.h"
#include "puzzle/result.h"
#include "render/pdf_canvas.h"

namespace neroli {

struct BookletCard {
  Puzzle puzzle;
  std::optional<PuzzleResult> result{};  // Without it, the card has no difficulty and no solution.
};

// Throws InputError if a card cannot show all goals of `puzzle`.
void check_card_goals(const Puzzle& puzzle);

// Returns pages of numbered cards to cut out, followed by their solutions.
// Throws InputError if a move is illegal, if the booklet would exceed 2,000 pages, and like
// check_card_goals. Precondition: `cards` is not empty.
[[nodiscard]] PdfDocument render_booklet(std::span<const BookletCard> cards,
                                         const PdfOptions& options);

}  // namespace neroli
