#pragma once

#include <string>
#include <string_view>

namespace neroli {

// Lengths in SVG user units.
inline constexpr int kPageMargin = 24;
inline constexpr int kHeadingHeight = 60;

// Returns UTF-8 `text` as XML character data. Control characters become spaces.
[[nodiscard]] std::string escape_xml(std::string_view text);

struct SvgPage {
  std::string title;     // Plain text.
  std::string subtitle;  // Plain text.
  int content_width = 0;
  int content_height = 0;
  std::string content;  // Markup, with its origin below the heading.
};

// Returns a complete document: a white page with margins, the heading and the content.
[[nodiscard]] std::string serialize_svg_page(const SvgPage& page);

}  // namespace neroli
