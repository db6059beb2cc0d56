#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "puzzle/puzzle.h"

namespace neroli {

inline constexpr int kMaxBoardSide = 32;
inline constexpr std::size_t kMaxPieceCount = 255;
inline constexpr std::size_t kMaxNameBytes = 1024;
inline constexpr std::size_t kMaxPuzzleBytes = std::size_t{1} << 20U;

enum class Edge : std::uint8_t { kRight, kLeft, kTop, kBottom };

constexpr bool is_side_edge(Edge edge) { return edge == Edge::kRight || edge == Edge::kLeft; }

// The keys of the native format, as written: not validated, and without defaults. Every file
// format is read into this type. Grids are text with one line per row.
struct PuzzleDefinition {
  std::string name{};
  PuzzleKind kind = PuzzleKind::kSliding;
  std::optional<Metric> metric{};
  std::string start{};
  std::vector<std::string> goals{};
  std::optional<std::string> target{};
  std::optional<Edge> exit{};
  std::vector<std::string> horizontal{};
  std::vector<std::string> vertical{};
  std::vector<std::vector<std::string>> interchangeable{};
  bool distinct = false;
  std::map<std::string, std::string> allowed{};
  std::optional<std::string> thin_walls{};
  std::map<std::string, std::string> stops{};
  bool carry = false;
  bool operator==(const PuzzleDefinition&) const = default;
};

// The spellings of the native format: "parking", "slide", "right".
std::string_view get_kind_name(PuzzleKind kind);
std::string_view get_metric_name(Metric metric);
std::string_view get_edge_name(Edge edge);

// The inverses. They throw PuzzleError, which lists the valid names.
PuzzleKind parse_kind(std::string_view name);
Metric parse_metric(std::string_view name);
Edge parse_edge(std::string_view name);

}  // namespace neroli
