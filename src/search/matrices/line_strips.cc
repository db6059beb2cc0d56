#include "search/matrices/line_strips.h"

#include <algorithm>
#include <bit>
#include <iterator>

#include "search/matrices/matrix_layout.h"

namespace neroli {

namespace {

// Returns the size of the larger parity.
std::uint32_t measure_strip(const ByParity& first_ranks, const ByParity& end_ranks) {
  return std::max(end_ranks[0] - first_ranks[0], end_ranks[1] - first_ranks[1]);
}

// Returns the end of a strip from `first_ranks` on, whose size is in the upper half of `max_size`.
// Precondition: the rest of the side is larger than `max_size`.
ByParity find_strip_end(const WordGraph& graph, WordGraph::NodeIndex node, Side side,
                        const ByParity& first_ranks, std::uint32_t max_size) {
  for (WordGraph::Cursor cursor{node};;) {
    const auto get_ranks = [&](const WordGraph::Cursor& other) {
      return ByParity{std::max(other.first_ranks[other.parity], first_ranks[0]),
                      std::max(other.first_ranks[other.parity ^ 1], first_ranks[1])};
    };
    const auto edges = graph.list_edges(cursor.node, side);
    cursor = cursor.follow_edge(
        *std::prev(std::ranges::partition_point(edges, [&](const WordGraph::Edge& edge) {
          return measure_strip(first_ranks, get_ranks(cursor.follow_edge(edge))) <= max_size;
        })));
    if (2 * measure_strip(first_ranks, get_ranks(cursor)) > max_size) return get_ranks(cursor);
  }
}

// Appends the boundaries of one side, and returns the size of its largest strip.
std::uint32_t divide_side(const WordGraph& graph, WordGraph::NodeIndex node, Side side,
                          std::uint32_t max_size, std::vector<ByParity>& boundaries) {
  const ByParity& end_ranks = graph.get_node(node).path_counts[side];
  std::uint32_t largest_size = 0;
  for (ByParity first_ranks{};; first_ranks = boundaries.back()) {
    const std::uint32_t rest_size = measure_strip(first_ranks, end_ranks);
    if (rest_size <= max_size) return std::max(largest_size, rest_size);
    // The last strip should not be tiny.
    boundaries.push_back(find_strip_end(graph, node, side, first_ranks,
                                        std::min(max_size, rest_size - (max_size / 4))));
    largest_size = std::max(largest_size, measure_strip(first_ranks, boundaries.back()));
  }
}

}  // namespace

std::array<std::uint32_t, 2> divide_block(const WordGraph& graph, WordGraph::NodeIndex node,
                                          std::uint32_t max_area, Side mobile_side,
                                          std::vector<ByParity>& boundaries) {
  const std::uint32_t other_size =
      std::ranges::max(graph.get_node(node).path_counts[get_other_side(mobile_side)]);
  // Nearly square bands have the fewest lines, and so the smallest tables.
  const std::uint32_t max_mobile_size =
      std::min({std::max(1U << ((std::bit_width(max_area) + 1) / 2), max_area / other_size),
                max_area, kMaxMatrixLineCount});
  const std::size_t first_index = boundaries.size();
  const std::uint32_t mobile_size =
      divide_side(graph, node, mobile_side, max_mobile_size, boundaries);
  const std::size_t middle_index = boundaries.size();
  divide_side(graph, node, get_other_side(mobile_side),
              std::min(max_area / mobile_size, kMaxMatrixLineCount), boundaries);
  std::array<std::uint32_t, 2> strip_counts{};
  strip_counts[mobile_side] = middle_index - first_index + 1;
  strip_counts[get_other_side(mobile_side)] = boundaries.size() - middle_index + 1;
  if (mobile_side == kSuffixSide) {
    std::ranges::rotate(std::span(boundaries).subspan(first_index),
                        std::span(boundaries).subspan(middle_index).begin());
  }
  return strip_counts;
}

}  // namespace neroli
