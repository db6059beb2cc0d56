#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "render/canvas.h"

namespace neroli {

inline constexpr double kLineSpacing = 1.4;  // In text sizes.

// Returns the code points of UTF-8 `text`, with a space for each one that XML forbids and for each
// control character. Omits invalid sequences.
[[nodiscard]] std::u32string decode_printable_text(std::string_view text);

[[nodiscard]] std::string encode_code_points(const std::u32string& code_points);

// Returns "1 move" or "N moves".
[[nodiscard]] std::string format_move_quantity(std::uint64_t move_count);

// Joins `words` with two spaces into lines. Only a line of one word can exceed `max_width`.
[[nodiscard]] std::vector<std::string> wrap_words(Canvas& canvas,
                                                  std::span<const std::string> words,
                                                  const TextStyle& style, double max_width);

// Draws all of `text`, in a smaller size if it would be wider than `max_width`.
void draw_scaled_text(Canvas& canvas, Point origin, std::string_view text, TextStyle style,
                      double max_width);

// Like draw_scaled_text, but replaces the end of `text` by an ellipsis to keep it legible.
void draw_elided_text(Canvas& canvas, Point origin, std::string_view text, const TextStyle& style,
                      double max_width);

}  // namespace neroli
