#include "render/text_drawing.h"

#include <fmt/core.h>

#include <algorithm>
#include <boost/locale/encoding_utf.hpp>

namespace neroli {
namespace {

constexpr std::size_t kMaxElidedLength = 200;  // In code points; no line holds more.
constexpr double kMinElidedScale = 0.7;

}  // namespace

std::u32string decode_printable_text(std::string_view text) {
  std::u32string code_points =
      boost::locale::conv::utf_to_utf<char32_t>(text.data(), text.data() + text.size());
  const auto is_unprintable = [](char32_t code) {
    return code < U' ' || (code >= 0x7f && code < 0xa0) || code == 0xfffe || code == 0xffff;
  };
  std::ranges::replace_if(code_points, is_unprintable, U' ');
  return code_points;
}

std::string encode_code_points(const std::u32string& code_points) {
  return boost::locale::conv::utf_to_utf<char>(code_points);
}

std::string format_move_quantity(std::uint64_t move_count) {
  return fmt::format("{} move{}", move_count, move_count == 1 ? "" : "s");
}

std::vector<std::string> wrap_words(Canvas& canvas, std::span<const std::string> words,
                                    const TextStyle& style, double max_width) {
  std::vector<std::string> lines;
  double line_width = 0;
  for (const std::string& word : words) {
    const std::string suffix = "  " + word;
    line_width += canvas.measure_text_width(suffix, style);
    if (!lines.empty() && line_width <= max_width) {
      lines.back() += suffix;
      continue;
    }
    lines.push_back(word);
    line_width = canvas.measure_text_width(word, style);
  }
  return lines;
}

void draw_scaled_text(Canvas& canvas, Point origin, std::string_view text, TextStyle style,
                      double max_width) {
  const double width = canvas.measure_text_width(text, style);
  if (width > max_width) style.size *= max_width / width;
  canvas.draw_text(origin, text, style);
}

void draw_elided_text(Canvas& canvas, Point origin, std::string_view text, const TextStyle& style,
                      double max_width) {
  std::u32string prefix = decode_printable_text(text).substr(0, kMaxElidedLength);
  std::string line = encode_code_points(prefix);
  while (!prefix.empty() && kMinElidedScale * canvas.measure_text_width(line, style) > max_width) {
    prefix.pop_back();
    line = encode_code_points(prefix + U'…');
  }
  draw_scaled_text(canvas, origin, line, style, max_width);
}

}  // namespace neroli
