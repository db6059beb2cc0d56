#pragma once

#include <string>
#include <string_view>

#include "render/canvas.h"

namespace neroli {

// The size of the content, in CSS pixels, that a browser prints on one page of both A4 and Letter.
inline constexpr double kSvgContentWidth = 660;
inline constexpr double kSvgPageContentHeight = 860;

// An SVG document: a white sheet with a heading, and the origin below that. It has no IDs and no
// style sheet, so several documents can be inlined in one HTML page.
class SvgCanvas final : public Canvas {
 public:
  struct Heading {
    std::string_view title;
    std::string_view subtitle;
  };

  SvgCanvas(const Heading& heading, double content_height);

  void draw_path(const std::vector<Polyline>& polylines, const PathStyle& style) override;
  void draw_text(Point origin, std::string_view text, const TextStyle& style) override;
  // An estimate, because the viewer chooses the font.
  double measure_text_width(std::string_view text, const TextStyle& style) override;
  void push_transform(Point origin, double scale) override;
  void pop_transform() override;

  [[nodiscard]] std::size_t get_byte_count() const { return markup_.size(); }
  [[nodiscard]] std::string finish_document() &&;

 private:
  std::string markup_;
};

}  // namespace neroli
