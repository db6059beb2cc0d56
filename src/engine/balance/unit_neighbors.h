#pragma once

#include <boost/container/static_vector.hpp>
#include <cstddef>
#include <cstdint>
#include <span>

namespace neroli {

// Estimates from samples which units receive most of one unit's candidates. Moves are reversible,
// so about as many candidates return. A unit can be its own neighbor.
class UnitNeighbors {
 public:
  struct Edge {
    std::uint32_t unit = 0;
    float weight = 0;
  };

  // Until there are samples, the adjacent units are the likeliest neighbors.
  UnitNeighbors(std::uint32_t unit, std::size_t unit_count);

  // Earlier samples lose a little of their weight. If the list is full, `unit` replaces its
  // lightest edge.
  void add_sample(std::uint32_t unit);

  [[nodiscard]] std::span<const Edge> list_edges() const { return {edges_.data(), edges_.size()}; }
  // Returns the weight of all candidates, also of those for units without an edge.
  [[nodiscard]] float get_total_weight() const { return total_weight_; }

 private:
  static constexpr std::size_t kMaxEdgeCount = 16;

  boost::container::static_vector<Edge, kMaxEdgeCount> edges_;
  float total_weight_ = 6;
};

}  // namespace neroli
