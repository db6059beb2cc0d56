#pragma once

#include <optional>
#include <span>
#include <string>

#include "puzzle/puzzle.h"
#include "puzzle/result.h"
#include "render/booklet_options.h"

namespace neroli {

struct BookletCard {
  Puzzle puzzle;
  std::optional<PuzzleResult> result{};  // Without it, the card has no move count and no solution.
  std::string tier{};                    // The pack's own. Can be empty.
  bool has_positional_labels = false;    // Its format assigns them by orientation and position.
};

// Throws InputError if a card cannot show all goals of its puzzle, or does not fit the paper.
// It needs no results, so it can precede the searches.
void check_booklet(std::span<const BookletCard> cards, const BookletOptions& options);

// Returns pages of numbered cards to cut out, each followed by its backs, and then the solutions.
// Throws InputError if a move is illegal, if a solution does not fit its back, if the booklet would
// exceed 2,000 pages, and like check_booklet. Precondition: `cards` is not empty.
[[nodiscard]] PdfDocument render_booklet(std::span<const BookletCard> cards,
                                         const BookletOptions& options);

}  // namespace neroli
