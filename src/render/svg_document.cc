#include "render/svg_document.h"

#include <fmt/core.h>

#include <algorithm>

namespace neroli {
namespace {

constexpr int kTitleFontSize = 20;
constexpr int kSubtitleFontSize = 13;
// A longer heading is clipped.
constexpr std::size_t kMaxHeadingLength = 120;

// SVG cannot measure text; this assumes a mean glyph width of 0.65 em.
int estimate_text_width(std::string_view text, int font_size) {
  return static_cast<int>(std::min(text.size(), kMaxHeadingLength)) * font_size * 65 / 100;
}

}  // namespace

std::string escape_xml(std::string_view text) {
  std::string escaped;
  for (const char character : text) {
    if (character == '&') {
      escaped += "&amp;";
    } else if (character == '<') {
      escaped += "&lt;";
    } else if (character == '>') {
      escaped += "&gt;";
    } else {
      escaped += static_cast<unsigned char>(character) < ' ' ? ' ' : character;
    }
  }
  return escaped;
}

std::string serialize_svg_page(const SvgPage& page) {
  const int width = 2 * kPageMargin +
                    std::max({page.content_width, estimate_text_width(page.title, kTitleFontSize),
                              estimate_text_width(page.subtitle, kSubtitleFontSize)});
  const int height = 2 * kPageMargin + kHeadingHeight + page.content_height;
  return fmt::format(
      R"svg(<svg xmlns="http://www.w3.org/2000/svg" width="{width}" height="{height}" viewBox="0 0 {width} {height}" font-family="sans-serif" font-size="13" fill="#222">
<title>{title}</title>
<rect width="{width}" height="{height}" fill="#fff"/>
<g transform="translate({margin} {margin})">
<text y="18" font-size="{title_size}" font-weight="bold">{title}</text>
<text y="40" font-size="{subtitle_size}" fill="#555">{subtitle}</text>
<g transform="translate(0 {heading_height})">
{content}</g>
</g>
</svg>
)svg",
      fmt::arg("width", width), fmt::arg("height", height), fmt::arg("margin", kPageMargin),
      fmt::arg("title", escape_xml(page.title)), fmt::arg("title_size", kTitleFontSize),
      fmt::arg("subtitle", escape_xml(page.subtitle)), fmt::arg("subtitle_size", kSubtitleFontSize),
      fmt::arg("heading_height", kHeadingHeight), fmt::arg("content", page.content));
}

}  // namespace neroli
