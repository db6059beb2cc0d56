#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

namespace neroli {

// The y axis points down.
struct Point {
  double x = 0;
  double y = 0;
};

struct Box {
  double x = 0;
  double y = 0;
  double width = 0;
  double height = 0;
};

using Color = std::uint32_t;  // 0xRRGGBB
using Polyline = std::vector<Point>;

inline constexpr Color kTextColor = 0x24211c;
inline constexpr Color kMutedTextColor = 0x645e53;

// A stroke has round joins and caps.
struct PathStyle {
  std::optional<Color> fill{};  // If set, each polyline is closed.
  std::optional<Color> stroke{};
  double stroke_width = 1;
  double dash_length = 0;  // 0: a solid line.
};

enum class TextAnchor : std::uint8_t { kStart, kMiddle, kEnd };

struct TextStyle {
  double size = 13;
  Color color = kTextColor;
  TextAnchor anchor = TextAnchor::kStart;
  bool is_bold = false;
};

// The drawing operations that every output format implements. Text is plain UTF-8.
class Canvas {
 public:
  virtual ~Canvas() = default;

  virtual void draw_path(const std::vector<Polyline>& polylines, const PathStyle& style) = 0;

  // `origin` is on the baseline.
  virtual void draw_text(Point origin, std::string_view text, const TextStyle& style) = 0;
  [[nodiscard]] virtual double measure_text_width(std::string_view text,
                                                  const TextStyle& style) = 0;

  // Until the matching pop_transform, the point p is drawn at origin + scale * p.
  virtual void push_transform(Point origin, double scale) = 0;
  virtual void pop_transform() = 0;
};

// Returns the corners of `box`, clockwise.
[[nodiscard]] inline Polyline trace_box(const Box& box) {
  const double right = box.x + box.width;
  const double bottom = box.y + box.height;
  return {{box.x, box.y}, {right, box.y}, {right, bottom}, {box.x, bottom}};
}

}  // namespace neroli
