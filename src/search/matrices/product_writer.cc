#include "search/matrices/product_writer.h"

#include <algorithm>
#include <array>
#include <span>
#include <tuple>
#include <utility>
#include <vector>

#include "search/matrices/shuffle_writer.h"
#include "search/matrices/table_writer.h"

namespace neroli {

namespace {

using Crossing = CrossingList::Crossing;

class ProductWriter {
 public:
  ProductWriter(const MatrixPlan& plan, const CrossingList& list, VectorShape shape,
                TableLimit& limit, BandTables& tables)
      : parity_count_(plan.move_parity + 1),
        has_exclusive_moves_(!plan.exclusive_moves.empty()),
        list_(list),
        shape_(shape),
        limit_(limit),
        tables_(tables),
        shuffles_(list.maps.size()) {}

  std::vector<std::uint32_t> write_product_sets() {
    for (std::uint32_t map = 0; map < list_.maps.size(); ++map)
      costs_.push_back(estimate_cost(map));
    std::array<std::vector<const Crossing*>, 2> crossings;
    std::vector<const Crossing*> other_crossings;
    const Side stored_side = tables_.layout.stored_side;
    const bool picks_both_sides = is_transposition_repaid();
    for (const Crossing& crossing : list_.crossings) {
      if (is_other_crossing(crossing)) {
        other_crossings.push_back(&crossing);
      } else {
        crossings[picks_both_sides ? choose_picked_side(crossing) : stored_side].push_back(
            &crossing);
      }
    }
    for (const Side side : kSides)
      tables_.product_sets[side] = write_product_set(crossings[side], side);
    if (!other_crossings.empty())
      tables_.other_products = write_product_set(other_crossings, stored_side);
    return std::move(shuffle_words_);
  }

 private:
  // What one map costs if its lines are picked, or its bits shuffled.
  struct MapCost {
    std::uint64_t line_count = 0;
    std::uint64_t instruction_count = 0;
  };

  // The part of shuffle_words_ that all products with one map share.
  struct Shuffles {
    TableOffset offset = 0;
    std::uint32_t count = 0;
  };

  // Returns true if `crossing` belongs to BandTables::other_products.
  [[nodiscard]] bool is_other_crossing(const Crossing& crossing) const {
    return has_exclusive_moves_ && !crossing.is_exclusive;
  }

  [[nodiscard]] MapCost estimate_cost(std::uint32_t map) const {
    constexpr std::uint32_t kLoopLineCount = 8;
    constexpr std::uint32_t kShuffleInstructionCount = 16;
    constexpr std::uint32_t kLayerInstructionCount = 5;
    const int vector_shift = std::countr_zero(32 * shape_.lane_count);
    MapCost cost;
    for (std::uint32_t parity = 0; parity < parity_count_; ++parity) {
      const std::span<const RankRange> ranges = list_.get_ranges(map, parity);
      if (ranges.empty()) continue;
      std::uint32_t line_count = 0;
      for (const RankRange& range : ranges) line_count += range.size;
      const std::uint32_t last_target = ranges.back().target + ranges.back().size - 1;
      const std::uint32_t source_span =
          ranges.back().source + ranges.back().size - ranges[0].source;
      const std::uint32_t shuffle_count = std::min<std::uint32_t>(
          1 + std::max((last_target >> vector_shift) - (ranges[0].target >> vector_shift),
                       source_span >> vector_shift >> (shape_.has_two_sources ? 1 : 0)),
          ranges.size() + (line_count >> vector_shift) + 1);
      const std::uint32_t layer_count =
          1 + (3 * (ranges.size() - 1) / 2 / (1 + ((last_target - ranges[0].target) / 32)));
      cost.line_count += kLoopLineCount + line_count;
      cost.instruction_count += std::uint64_t{shuffle_count} *
                                (kShuffleInstructionCount + (kLayerInstructionCount * layer_count));
    }
    return cost;
  }

  [[nodiscard]] std::uint64_t count_instructions(const Crossing& crossing, Side picked_side) const {
    return costs_[crossing.maps[picked_side]].line_count *
           costs_[crossing.maps[get_other_side(picked_side)]].instruction_count;
  }

  [[nodiscard]] Side choose_picked_side(const Crossing& crossing) const {
    return count_instructions(crossing, kPrefixSide) <= count_instructions(crossing, kSuffixSide)
               ? kPrefixSide
               : kSuffixSide;
  }

  // A product that does not pick the stored side needs the transposition of the whole matrix.
  [[nodiscard]] bool is_transposition_repaid() const {
    constexpr std::uint64_t kPartInstructionCount = 15;
    const Side side = tables_.layout.stored_side;
    std::uint64_t saved_count = 0;
    for (const Crossing& crossing : list_.crossings) {
      if (is_other_crossing(crossing)) continue;
      saved_count += count_instructions(crossing, side) -
                     count_instructions(crossing, choose_picked_side(crossing));
    }
    const PanelRange range = tables_.layout.get_range(side);
    // Without inner moves of the other side, products of both sides also need a second one.
    const std::uint64_t transposition_count =
        tables_.has_neighbors(get_other_side(side), 0) ? 1 : 3;
    return saved_count * shape_.lane_count > transposition_count * kPartInstructionCount *
                                                 kPanelWordCount * parity_count_ * parity_count_ *
                                                 (range.end - range.first);
  }

  // Crossings that differ only in their picked lines share a product.
  static std::uint64_t get_product_key(const Crossing& crossing, Side picked_side) {
    return (std::uint64_t{crossing.target_matrix} << 32) +
           crossing.maps[get_other_side(picked_side)];
  }

  ProductSet write_product_set(std::span<const Crossing*> crossings, Side side) {
    std::ranges::sort(crossings, {}, [side](const Crossing* crossing) {
      return get_product_key(*crossing, side);
    });
    // It bounds the successors that the kernel writes at once.
    constexpr std::ptrdiff_t kMaxCrossingsPerProduct = 256;
    for (auto first = crossings.begin(); first != crossings.end();) {
      const auto end =
          std::find_if(first, std::ranges::next(first, kMaxCrossingsPerProduct, crossings.end()),
                       [&](const Crossing* other) {
                         return get_product_key(*other, side) != get_product_key(**first, side);
                       });
      add_product({std::exchange(first, end), end}, side);
    }
    ProductSet set{.product_count = static_cast<std::uint32_t>(products_[0].size())};
    for (std::uint32_t parity = 0; parity < parity_count_; ++parity) {
      set.window_counts[parity] = windows_[parity].size();
      windows_[parity].push_back({.starts_crossing = 1});
      set.windows[parity] = append_array(tables_, windows_[parity]);
      limit_.clear_values(windows_[parity]);
      set.products[parity] = append_array(tables_, products_[parity]);
      products_[parity].clear();
    }
    return set;
  }

  void add_product(std::span<const Crossing* const> group, Side side) {
    const Crossing& first = *group[0];
    const MatrixLayout target_layout{{list_.maps[first.maps[kPrefixSide]].target_pitch,
                                      list_.maps[first.maps[kSuffixSide]].target_pitch}};
    for (std::uint32_t parity = 0; parity < parity_count_; ++parity) {
      for (const Crossing* crossing : group)
        add_windows(list_.get_ranges(crossing->maps[side], parity), crossing == &first,
                    windows_[parity]);
      const std::uint32_t map = first.maps[get_other_side(side)];
      Shuffles& shuffles = shuffles_[map][parity];
      if (shuffles.count == 0) {
        shuffles.offset = shuffle_words_.size();
        shuffles.count = write_shuffles(list_.get_ranges(map, parity), side, tables_.layout, shape_,
                                        shuffle_words_);
      }
      products_[parity].push_back(
          {first.target_matrix, shuffles.offset, shuffles.count,
           static_cast<std::uint16_t>(target_layout.get_panel_index(side, 0)),
           target_layout.pitches[side]});
    }
    std::size_t byte_count =
        std::span(tables_.words).size_bytes() + std::span(shuffle_words_).size_bytes();
    for (const auto& arrays : tables_.neighbors) {
      for (const SharedWords& array : arrays) byte_count += array.get_words().size_bytes();
    }
    limit_.admit_part(byte_count);
    for (const auto& windows : windows_) byte_count += std::span(windows).size_bytes();
    limit_.admit_bytes(list_.get_byte_count() + (2 * byte_count));  // Appending copies the arrays.
  }

  // Appends the windows of one crossing.
  void add_windows(std::span<const RankRange> ranges, bool starts_product,
                   std::vector<LineWindow>& windows) const {
    LineWindow window{.starts_crossing = 1, .starts_product = starts_product};
    for (RankRange range : ranges) {
      while (range.size > 0) {
        if (window.line_bits == 0) {
          window.first_line = range.source;
          window.first_target = range.target;
        }
        const std::uint32_t source_lane = range.source - window.first_line;
        const std::uint32_t target_lane = range.target - window.first_target;
        const std::uint32_t lane = std::max(source_lane, target_lane);
        if (lane >= shape_.lane_count) {
          windows.push_back(std::exchange(window, {}));
          continue;
        }
        const std::uint32_t bits = (1U << range.take_front(shape_.lane_count - lane).size) - 1;
        window.line_bits |= bits << source_lane;
        window.target_bits |= bits << target_lane;
      }
    }
    windows.push_back(window);
  }

  std::uint32_t parity_count_;
  bool has_exclusive_moves_;
  const CrossingList& list_;
  VectorShape shape_;
  TableLimit& limit_;
  BandTables& tables_;
  std::vector<MapCost> costs_;                     // By map.
  std::vector<std::array<Shuffles, 2>> shuffles_;  // By map and parity.
  std::vector<std::uint32_t> shuffle_words_;
  // The current set, by parity.
  std::array<std::vector<LineWindow>, 2> windows_;
  std::array<std::vector<Product>, 2> products_;
};

}  // namespace

std::vector<std::uint32_t> write_products(const MatrixPlan& plan, const CrossingList& list,
                                          VectorShape shape, TableLimit& limit,
                                          BandTables& tables) {
  return ProductWriter(plan, list, shape, limit, tables).write_product_sets();
}

}  // namespace neroli
