// Included once per Highway target, after hwy/highway.h.
#if defined(NEROLI_SEARCH_COST_ENUMERATOR_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEROLI_SEARCH_COST_ENUMERATOR_INL_H
#undef NEROLI_SEARCH_COST_ENUMERATOR_INL_H
#else
#define NEROLI_SEARCH_COST_ENUMERATOR_INL_H
#endif

#include <hwy/highway.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

#include "search/labels/column_automaton.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::labels::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

// Evaluates labels with one byte for each combination of placements of some columns. The inner
// columns index the lanes of a vector, and the outer columns index the vectors.
class CostEnumerator {
 public:
  explicit CostEnumerator(const ColumnAutomaton& automaton) : automaton_(automaton) {
    for (std::size_t radix = 2; radix <= kMaxInnerSize; ++radix) {
      first_digit_indices_[radix] = digits_.size();
      for (std::size_t weight = 1; weight * radix <= kLaneCount; ++weight) {
        Bytes& digits = digits_.emplace_back();
        for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
          digits.lanes[lane] = lane / weight % radix;
        }
      }
    }
  }

  // Sets counts[k] to the number of combinations of `columns` whose least depth over `labels` is
  // base.depth + k, for k up to the next multiple of 8 beyond the costs of `base`. Returns false,
  // and writes nothing, if there are too many. Precondition: `base` is the label of the least
  // depth.
  HWY_NOINLINE bool count_costs(RecordLabels labels, LabelView base, CellMask columns,
                                std::uint32_t* counts) {
    if (!divide_columns(base, columns)) return false;
    const ByteTag tag;
    // Unused lanes saturate.
    const auto unused_lanes = hn::VecFromMask(tag, hn::Not(hn::FirstN(tag, inner_count_)));
    auto unset_lanes = hn::Set(tag, kInfiniteCost);
    Bytes* const minima = minima_.data();
    for (const LabelView& label : labels) {
      const Cost delay = std::min<int>(label.depth - base.depth, kInfiniteCost);
      const auto inner_costs = add_inner_costs(label, hn::Or(unused_lanes, hn::Set(tag, delay)));
      const Cost* const outer_costs = sum_outer_costs(label);
      for (std::size_t index = 0, count = outer_count_; index < count; ++index) {
        Cost* const lanes = minima[index].lanes.data();
        const auto costs = hn::SaturatedAdd(inner_costs, hn::Set(tag, outer_costs[index]));
        hn::Store(hn::Min(costs, hn::Or(hn::Load(tag, lanes), unset_lanes)), tag, lanes);
      }
      unset_lanes = hn::Zero(tag);
    }
    count_minima(counts);
    return true;
  }

 private:
  using ByteTag = hn::CappedTag<Cost, 64>;
  static constexpr std::size_t kLaneCount = hn::MaxLanes(ByteTag());
  static constexpr std::size_t kMaxInnerSize = 16;  // The table of a byte shuffle.
  static constexpr std::size_t kMaxOuterCount = (std::size_t{1} << 19) / kLaneCount;
  static constexpr std::size_t kCostsPerPass = 8;

  struct alignas(kLaneCount) Bytes {
    std::array<Cost, kLaneCount> lanes;
  };
  struct InnerColumn {
    std::size_t column;
    const Bytes* digits;  // By lane: the index of the column's placement.
  };

  HWY_INLINE bool divide_columns(LabelView base, CellMask columns) {
    inner_column_count_ = max_cost_ = outer_columns_ = 0;
    inner_count_ = outer_count_ = 1;
    for (; columns != 0; columns &= columns - 1) {
      const std::size_t column = std::countr_zero(columns);
      const ColumnState& state = automaton_.get_state(base.states[column]);
      const std::size_t size = state.placement_count;
      max_cost_ += state.max_cost;
      if (size <= kMaxInnerSize && inner_count_ * size <= kLaneCount) {
        inner_columns_[inner_column_count_++] = {
            column, &digits_[first_digit_indices_[size] + inner_count_ - 1]};
        inner_count_ *= size;
      } else {
        outer_columns_ |= CellMask{1} << column;
        outer_count_ *= size;
        if (outer_count_ > kMaxOuterCount) return false;
      }
    }
    if (minima_.size() < outer_count_) {
      minima_.resize(outer_count_);
      for (std::vector<Cost>& sums : outer_sums_) sums.resize(outer_count_ + kLaneCount);
    }
    return max_cost_ + kCostsPerPass < kInfiniteCost;
  }

  [[nodiscard]] HWY_INLINE hn::Vec<ByteTag> add_inner_costs(LabelView label,
                                                            hn::Vec<ByteTag> sums) const {
    for (const auto& [column, digits] : std::span(inner_columns_.data(), inner_column_count_)) {
      const auto costs =
          hn::LoadDup128(ByteTag(), automaton_.get_state(label.states[column]).costs);
      sums = hn::SaturatedAdd(
          sums, hn::TableLookupBytes(costs, hn::Load(ByteTag(), digits->lanes.data())));
    }
    return sums;
  }

  // Returns the saturated cost of each combination of the outer columns.
  HWY_INLINE const Cost* sum_outer_costs(LabelView label) {
    const hn::CappedTag<Cost, ColumnState::kReadableByteCount> tag;
    const auto get_first_state = [&](CellMask columns) -> const ColumnState& {
      return automaton_.get_state(columns == 0 ? 0 : label.states[std::countr_zero(columns)]);
    };
    CellMask columns = outer_columns_;
    const Cost* sums = get_first_state(columns).costs;
    std::size_t count = get_first_state(columns).placement_count;
    for (std::size_t pass = 0; (columns &= columns - 1) != 0; ++pass) {
      const ColumnState& state = get_first_state(columns);
      Cost* const output = outer_sums_[pass % 2].data();
      for (std::size_t placement = 0; placement < state.placement_count; ++placement) {
        const auto cost = hn::Set(tag, state.costs[placement]);
        for (std::size_t index = 0; index < count; index += hn::Lanes(tag)) {
          hn::StoreU(hn::SaturatedAdd(hn::LoadU(tag, sums + index), cost), tag,
                     output + (placement * count) + index);
        }
      }
      sums = output;
      count *= state.placement_count;
    }
    return sums;
  }

  HWY_INLINE void count_minima(std::uint32_t* counts) const {
    const ByteTag tag;
    for (std::size_t first_cost = 0; first_cost <= max_cost_; first_cost += kCostsPerPass) {
      std::array<std::uint32_t, kCostsPerPass> sums{};
      for (const Bytes& minima : std::span(minima_.data(), outer_count_)) {
        const auto costs = hn::Sub(hn::Load(tag, minima.lanes.data()), hn::Set(tag, first_cost));
        for (std::size_t cost = 0; cost < kCostsPerPass; ++cost) {
          sums[cost] += hn::CountTrue(tag, hn::Eq(costs, hn::Set(tag, cost)));
        }
      }
      std::ranges::copy(sums, counts + first_cost);
    }
  }

  const ColumnAutomaton& automaton_;
  // By radix and weight: lane / weight % radix.
  std::vector<Bytes> digits_;
  std::array<std::size_t, kMaxInnerSize + 1> first_digit_indices_{};
  LaneArray<InnerColumn> inner_columns_{};
  std::size_t inner_column_count_ = 0;
  CellMask outer_columns_ = 0;
  std::size_t inner_count_ = 0;  // The combinations of the inner columns.
  std::size_t outer_count_ = 0;
  std::size_t max_cost_ = 0;
  std::vector<Bytes> minima_;
  std::array<std::vector<Cost>, 2> outer_sums_;
};

}  // namespace neroli::labels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
