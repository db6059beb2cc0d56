#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "render/pdf_canvas.h"

namespace neroli {

inline constexpr double kPointsPerMillimeter = 72 / 25.4;

enum class SolutionStyle : std::uint8_t { kDiagrams, kText, kNone };
enum class CardBack : std::uint8_t { kNone, kPlain, kSolution };
enum class ColorScheme : std::uint8_t { kByShape, kByPiece };

// Lengths are in points.
struct BookletOptions {
  PdfOptions pdf{};
  SolutionStyle solution_style = SolutionStyle::kDiagrams;
  CardBack card_back = CardBack::kNone;
  ColorScheme color_scheme = ColorScheme::kByShape;
  // The size after cutting. If absent, the cards share their outlines and fill the page.
  std::optional<PaperSize> card_size{};
  double bleed = 3 * kPointsPerMillimeter;  // Only with card_size.
  // For cards without a tier of their own, the easiest first. Not empty.
  std::vector<std::string> tier_names{"Beginner", "Intermediate", "Advanced", "Expert", "Master"};
};

}  // namespace neroli
