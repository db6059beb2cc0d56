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

// Returns pages of numbered cards to cut out, followed by their solutions.
// Throws InputError if a move is illegal, or if the booklet would exceed 2,000 pages.
// Precondition: `cards` is not empty.
[[nodiscard]] PdfDocument render_booklet(std::span<const BookletCard> cards,
                                         const PdfOptions& options);

}  // namespace neroli
