#include "render/svg_canvas.h"

#include <fmt/core.h>

#include <cmath>

#include "render/svg.h"
#include "render/text_drawing.h"

namespace neroli {
namespace {

constexpr double kSheetMargin = 12;
constexpr double kSheetHeadingHeight = 52;
constexpr std::string_view kRootStyle =
    R"(font-family="sans-serif" stroke-linejoin="round" stroke-linecap="round")";

std::string escape_xml(std::string_view text) {
  std::string escaped;
  for (const char character : encode_code_points(decode_printable_text(text))) {
    if (character == '&') {
      escaped += "&amp;";
    } else if (character == '<') {
      escaped += "&lt;";
    } else if (character == '>') {
      escaped += "&gt;";
    } else {
      escaped += character;
    }
  }
  return escaped;
}

// Returns the width, in em, of `code` in a wide sans-serif font.
double estimate_glyph_width(char32_t code) {
  constexpr char32_t kFirstWideCode = 0x2000;
  constexpr std::u32string_view kWideLetters = U"MWmw@%";
  return code >= kFirstWideCode || kWideLetters.find(code) != std::u32string_view::npos ? 1 : 0.65;
}

}  // namespace

bool is_rendered_svg(std::string_view text) {
  return text.starts_with("<svg ") && text.substr(0, text.find("><title>")).ends_with(kRootStyle);
}

SvgCanvas::SvgCanvas(const Heading& heading, double content_height) {
  const Box sheet{.width = kSvgContentWidth + 2 * kSheetMargin,
                  .height = std::ceil(content_height) + kSheetHeadingHeight + 2 * kSheetMargin};
  markup_ = fmt::format(R"(<svg xmlns="http://www.w3.org/2000/svg" width="{0}" height="{1}" )"
                        R"(viewBox="0 0 {0} {1}" {2}><title>{3}</title>)",
                        sheet.width, sheet.height, kRootStyle, escape_xml(heading.title));
  draw_path({trace_box(sheet)}, {.fill = 0xffffff});
  draw_elided_text(*this, {kSheetMargin, kSheetMargin + 18}, heading.title,
                   {.size = 20, .is_bold = true}, kSvgContentWidth);
  draw_scaled_text(*this, {kSheetMargin, kSheetMargin + 40}, heading.subtitle,
                   {.color = kMutedTextColor}, kSvgContentWidth);
  push_transform({kSheetMargin, kSheetMargin + kSheetHeadingHeight}, 1);
}

void SvgCanvas::draw_path(const std::vector<Polyline>& polylines, const PathStyle& style) {
  if (polylines.empty()) return;
  markup_ += R"(<path d=")";
  for (const Polyline& polyline : polylines) {
    for (const Point& point : polyline) {
      markup_ +=
          fmt::format("{}{:.7g} {:.7g}", &point == polyline.data() ? 'M' : ' ', point.x, point.y);
    }
    if (style.fill) markup_ += 'z';
  }
  markup_ += style.fill ? fmt::format(R"(" fill="#{:06x}")", *style.fill) : R"(" fill="none")";
  if (style.stroke) {
    markup_ +=
        fmt::format(R"( stroke="#{:06x}" stroke-width="{:g}")", *style.stroke, style.stroke_width);
  }
  if (style.dash_length > 0) {
    markup_ += fmt::format(R"( stroke-dasharray="{:g}")", style.dash_length);
  }
  markup_ += "/>";
}

void SvgCanvas::draw_text(Point origin, std::string_view text, const TextStyle& style) {
  markup_ += fmt::format(R"(<text x="{:g}" y="{:g}" font-size="{:.3g}" fill="#{:06x}")", origin.x,
                         origin.y, style.size, style.color);
  if (style.anchor == TextAnchor::kMiddle) markup_ += R"( text-anchor="middle")";
  if (style.anchor == TextAnchor::kEnd) markup_ += R"( text-anchor="end")";
  if (style.is_bold) markup_ += R"( font-weight="bold")";
  markup_ += fmt::format(">{}</text>", escape_xml(text));
}

double SvgCanvas::measure_text_width(std::string_view text, const TextStyle& style) {
  double width = 0;
  for (const char32_t code : decode_printable_text(text)) width += estimate_glyph_width(code);
  return width * style.size * (style.is_bold ? 1.12 : 1);
}

void SvgCanvas::push_transform(Point origin, double scale) {
  markup_ += fmt::format(R"svg(<g transform="translate({:.2f} {:.2f}) scale({:g})">)svg", origin.x,
                         origin.y, scale);
}

void SvgCanvas::pop_transform() { markup_ += "</g>\n"; }

std::string SvgCanvas::finish_document() && {
  pop_transform();
  return std::move(markup_) + "</svg>\n";
}

}  // namespace neroli
