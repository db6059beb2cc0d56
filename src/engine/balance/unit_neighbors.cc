#include "engine/balance/unit_neighbors.h"

#include <algorithm>

namespace neroli {

UnitNeighbors::UnitNeighbors(std::uint32_t unit, std::size_t unit_count) {
  for (const std::uint32_t neighbor : {unit - 1, unit + 1}) {
    if (neighbor < unit_count) edges_.push_back({neighbor, total_weight_ / 3});
  }
}

void UnitNeighbors::add_sample(std::uint32_t unit) {
  constexpr float kDecay = 0.975F;
  for (Edge& edge : edges_) edge.weight *= kDecay;
  total_weight_ = (total_weight_ * kDecay) + 1;
  if (const auto edge = std::ranges::find(edges_, unit, &Edge::unit); edge != edges_.end()) {
    edge->weight += 1;
  } else if (edges_.size() < kMaxEdgeCount) {
    edges_.push_back({unit, 1});
  } else {
    *std::ranges::min_element(edges_, {}, &Edge::weight) = {unit, 1};
  }
}

}  // namespace neroli
