#include "puzzle/definition.h"

#include <array>

#include "puzzle/enum_names.h"

namespace neroli {
namespace {

constexpr std::array<std::string_view, 2> kKindNames{"sliding", "parking"};
constexpr std::array<std::string_view, 4> kMetricNames{"step", "slide", "piece", "push"};
constexpr std::array<std::string_view, 4> kEdgeNames{"right", "left", "top", "bottom"};

}  // namespace

std::string_view get_kind_name(PuzzleKind kind) {
  return kKindNames.at(static_cast<std::size_t>(kind));
}

std::string_view get_metric_name(Metric metric) {
  return kMetricNames.at(static_cast<std::size_t>(metric));
}

std::string_view get_edge_name(Edge edge) { return kEdgeNames.at(static_cast<std::size_t>(edge)); }

PuzzleKind parse_kind(std::string_view name) {
  return parse_enum_name<PuzzleKind>("kind", kKindNames, name);
}

Metric parse_metric(std::string_view name) {
  return parse_enum_name<Metric>("metric", kMetricNames, name);
}

Edge parse_edge(std::string_view name) { return parse_enum_name<Edge>("exit", kEdgeNames, name); }

}  // namespace neroli
