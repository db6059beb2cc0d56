#include "search/bounds/interval_table.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <random>
#include <tuple>
#include <vector>

#include "search/bounds/column_evaluator.h"

namespace neroli {
namespace {

// Returns the goal distances without the goals' costs, which include earlier moves.
std::vector<GraphDistance> count_remaining_moves(const IntervalGraph& graph) {
  std::vector<GraphDistance> distances(graph.get_node_count(), kNoGraphDistance);
  std::vector<std::uint32_t> queue;
  const auto visit_node = [&](std::uint32_t node, int distance) {
    if (distances[node] != kNoGraphDistance) return;
    distances[node] = distance;
    queue.push_back(node);
  };
  for (std::uint32_t node = 0; node < distances.size(); ++node)
    if (graph.goal_costs[node] != kNoGraphDistance) visit_node(node, 0);
  for (std::size_t index = 0; index < queue.size(); ++index) {
    for (const IntervalEdge edge : graph.get_edges(queue[index]))
      visit_node(edge.node, distances[queue[index]] + 1);
  }
  return distances;
}

// Maps hashes to distances with linear probing. Equal hashes get the least of their distances, so a
// collision can only lower a bound.
class HashedDistances {
 public:
  explicit HashedDistances(std::size_t max_count)
      : entries_(std::bit_ceil(4 * max_count), kEmpty) {}

  void insert_distance(std::uint64_t hash, GraphDistance distance) {
    std::uint64_t& entry = entries_[find_index(hash)];
    entry = std::min(entry, (hash & ~kDistanceMask) | distance);
  }

  // Returns kNoGraphDistance if `hash` is absent.
  [[nodiscard]] GraphDistance find_distance(std::uint64_t hash) const {
    return entries_[find_index(hash)] & kDistanceMask;
  }

  [[nodiscard]] std::uint64_t get_byte_count() const { return entries_.size() * sizeof(kEmpty); }

 private:
  // The distance replaces the low byte of the hash.
  static constexpr std::uint64_t kDistanceMask = kNoGraphDistance;
  static constexpr std::uint64_t kEmpty = UINT64_MAX;

  [[nodiscard]] std::size_t find_index(std::uint64_t hash) const {
    const std::size_t index_mask = entries_.size() - 1;
    std::size_t index = (hash >> 8) & index_mask;
    while (entries_[index] != kEmpty && (entries_[index] ^ hash) > kDistanceMask)
      index = (index + 1) & index_mask;
    return index;
  }

  std::vector<std::uint64_t> entries_;
};

// A node's hash is the XOR of a pseudorandom number for each of its intervals.
class IntervalTable final : public LowerBound {
 public:
  IntervalTable(const LotModel& model, const IntervalGraph& graph, const RuleTable& rules,
                const PositionSpace& space)
      : rules_(rules),
        space_(space),
        column_count_(model.column_count),
        absent_bound_(graph.move_limit + 1),
        distances_(graph.get_node_count()) {
    std::vector<std::size_t> car_indices(model.cars.size());
    std::iota(car_indices.begin(), car_indices.end(), 0);
    std::ranges::stable_sort(car_indices, {},
                             [&](std::size_t index) { return model.cars[index].class_index; });
    std::mt19937_64 random;
    std::vector<std::uint64_t> node_hashes(graph.get_node_count());
    for (const std::size_t car_index : car_indices) {
      const LotCar& car = model.cars[car_index];
      PieceHashes& piece = pieces_.emplace_back(PieceHashes{car.is_horizontal, {}});
      if (graph.cuts[car_index] == 0) continue;
      piece.by_anchor.resize(rules.get_cell_count());
      const int stride = car.is_horizontal ? 1 : column_count_;
      const int first_cell = car.lane * (car.is_horizontal ? column_count_ : 1);
      std::uint64_t hash = 0;
      for (int offset = car.range.first; offset <= car.range.last; ++offset) {
        if (((graph.cuts[car_index] >> offset) & 1) != 0) hash = random();
        piece.by_anchor[first_cell + (offset * stride)] = hash;
      }
      for (std::size_t node = 0; node < node_hashes.size(); ++node)
        node_hashes[node] ^=
            piece.by_anchor[first_cell + (graph.first_offsets[car_index][node] * stride)];
    }
    const std::vector<GraphDistance> distances = count_remaining_moves(graph);
    for (std::size_t node = 0; node < node_hashes.size(); ++node)
      distances_.insert_distance(node_hashes[node], distances[node]);
  }

  [[nodiscard]] bool is_consistent() const override { return false; }
  [[nodiscard]] std::uint64_t get_byte_count() const override {
    return distances_.get_byte_count() +
           (pieces_.size() * rules_.get_cell_count() * sizeof(std::uint64_t));
  }
  [[nodiscard]] std::unique_ptr<BoundEvaluator> create_evaluator() const override {
    return std::make_unique<Evaluator>(*this);
  }

 private:
  using AnchorColumns = std::span<const BatchColumn<CellIndex>>;

  struct PieceHashes {
    bool is_horizontal = true;
    std::vector<std::uint64_t> by_anchor;  // Empty if the car has no cuts.
  };

  class Evaluator final : public ColumnEvaluator {
   public:
    explicit Evaluator(const IntervalTable& table)
        : ColumnEvaluator(table.space_, table.rules_,
                          {std::vector(table.pieces_.size(), true), {}, 0}),
          table_(table) {}

   private:
    void evaluate_columns(const BatchDecoder& decoder, std::span<MoveBound> bounds) override {
      AnchorColumns anchors = decoder.get_anchors();
      if (!decoder.has_lane_order()) {
        table_.sort_by_lane(anchors, bounds.size(), sorted_anchors_);
        anchors = sorted_anchors_;
      }
      table_.find_bounds(anchors, bounds);
    }

    const IntervalTable& table_;
    std::vector<BatchColumn<CellIndex>> sorted_anchors_;
  };

  void sort_by_lane(AnchorColumns anchors, std::size_t row_count,
                    std::vector<BatchColumn<CellIndex>>& output) const {
    output.resize(anchors.size());
    std::vector<std::tuple<std::size_t, int, CellIndex>> sort_keys(anchors.size());
    for (std::size_t row = 0; row < row_count; ++row) {
      for (std::size_t index = 0; index < anchors.size(); ++index) {
        const CellIndex anchor = anchors[index][row];
        sort_keys[index] = {rules_.get_piece_classes()[index],
                            pieces_[index].is_horizontal ? 0 : anchor % column_count_, anchor};
      }
      std::ranges::sort(sort_keys);
      for (std::size_t index = 0; index < anchors.size(); ++index)
        output[index][row] = std::get<CellIndex>(sort_keys[index]);
    }
  }

  void find_bounds(AnchorColumns anchors, std::span<MoveBound> bounds) const {
    BatchColumn<std::uint64_t> hashes{};
    for (std::size_t index = 0; index < pieces_.size(); ++index) {
      if (pieces_[index].by_anchor.empty()) continue;
      const std::uint64_t* const by_anchor = pieces_[index].by_anchor.data();
#pragma GCC unroll 4
      for (std::size_t row = 0; row < bounds.size(); ++row)
        hashes[row] ^= by_anchor[anchors[index][row]];
    }
    for (std::size_t row = 0; row < bounds.size(); ++row) {
      const GraphDistance distance = distances_.find_distance(hashes[row]);
      bounds[row] = distance == kNoGraphDistance ? absent_bound_ : distance;
    }
  }

  const RuleTable& rules_;
  const PositionSpace& space_;
  int column_count_;
  MoveBound absent_bound_;           // Such a position is on no optimal solution.
  std::vector<PieceHashes> pieces_;  // By class, lane and offset.
  HashedDistances distances_;
};

}  // namespace

std::shared_ptr<const LowerBound> create_interval_table(const LotModel& model,
                                                        const IntervalGraph& graph,
                                                        const RuleTable& rules,
                                                        const PositionSpace& space) {
  return std::make_shared<IntervalTable>(model, graph, rules, space);
}

}  // namespace neroli
