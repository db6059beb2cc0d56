// The histogram of a record is a product of polynomials: the cost counts of each column in which
// all its labels agree, and one factor for the other columns together. Only that factor needs an
// enumeration.

#include "search/labels/depth_counter.h"

#include <algorithm>
#include <array>
#include <bit>
#include <limits>
#include <vector>

#include "base/stop_scope.h"
#include "search/labels/large_record_counter.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/labels/depth_counter.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "search/labels/cost_enumerator-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::labels::HWY_NAMESPACE {
namespace {

class VectorDepthCounter final : public DepthCounter {
 public:
  explicit VectorDepthCounter(const ColumnAutomaton& automaton)
      : automaton_(automaton),
        column_count_(automaton.get_layout().columns.size()),
        enumerator_(automaton) {
    std::size_t max_cost = ColumnState::kMinCostCountSize;
    for (const Lane& column : automaton.get_layout().columns) {
      max_cost = std::max<std::size_t>(max_cost, column.compute_diameter());
    }
    padding_size_ = hwy::RoundUpTo(max_cost, kBlockSize);
    stride_ = padding_size_ + hwy::RoundUpTo(automaton.get_layout().diameter + 1, kBlockSize);
    coefficients_.resize(kBatchSize * stride_);
  }

  void count_records(std::span<const RecordLabels> records, int first_depth,
                     std::span<std::uint64_t> histogram) override {
    sums_.assign(histogram.size() + stride_, 0);
    for (const RecordLabels labels : records) {
      const Product product = describe_product(labels, first_depth);
      if (product.position_count > std::numeric_limits<std::uint32_t>::max() ||
          !begin_product(labels, product)) [[unlikely]] {
        count_large_record(automaton_, labels, first_depth, histogram);
      } else if (product_count_ == kBatchSize) {
        finish_products();
      }
    }
    finish_products();
    for (std::size_t index = 0; index < histogram.size(); ++index) {
      histogram[index] = add_counts(histogram[index], sums_[index]);
    }
  }

 private:
  using CountTag = hn::CappedTag<std::uint32_t, 16>;
  static constexpr std::size_t kLaneCount = hn::MaxLanes(CountTag());
  static constexpr std::size_t kBlockSize = 16;
  // A multiplication reads the previous one's result at unaligned addresses, which stalls unless
  // other records' multiplications lie between them.
  static constexpr std::size_t kBatchSize = 32;

  struct Product {
    LabelView base;  // The label of the least depth.
    CellMask differing_columns;
    std::uint32_t size;  // A multiple of kBlockSize that exceeds the degree.
    std::size_t histogram_index;
    std::uint64_t position_count;
  };

  std::uint32_t* get_coefficients(std::size_t index) {
    return &coefficients_[(index * stride_) + padding_size_];
  }

  [[nodiscard]] HWY_INLINE Product describe_product(RecordLabels labels, int first_depth) const {
    LabelView base = labels[0];
    CellMask differing_columns = 0;
    for (const LabelView& label : labels.subspan(1)) {
      for (std::size_t column = 0; column < column_count_; ++column) {
        differing_columns |= CellMask{label.states[column] != base.states[column]} << column;
      }
      if (label.depth < base.depth) base = label;
    }
    const std::span states(base.states, column_count_);
    const std::uint64_t position_count = count_positions(automaton_, states);
    const std::size_t degree = automaton_.sum_max_costs(states);
    return {base, differing_columns,
            static_cast<std::uint32_t>(hwy::RoundUpTo(degree + 1, kBlockSize)),
            static_cast<std::size_t>(base.depth - first_depth), position_count};
  }

  // Adds the factor of the differing columns to the batch. Returns false if it is too large.
  HWY_INLINE bool begin_product(RecordLabels labels, const Product& product) {
    std::uint32_t* const coefficients = get_coefficients(product_count_);
    if (product.differing_columns == 0) {
      coefficients[0] = 1;
    } else if (!enumerator_.count_costs(labels, product.base, product.differing_columns,
                                        coefficients)) {
      return false;
    }
    products_[product_count_++] = product;
    return true;
  }

  HWY_INLINE static void multiply_polynomial(std::uint32_t* coefficients, std::size_t size,
                                             const ColumnState& factor) {
    const CountTag tag;
    for (std::uint32_t* block = coefficients + size; block != coefficients;) {
      block -= kLaneCount;
      const auto get_term = [&](std::size_t cost) HWY_ATTR {
        return hn::Mul(hn::LoadU(tag, block - cost), hn::Set(tag, factor.cost_counts[cost]));
      };
      auto sum = hn::Add(hn::Add(get_term(0), get_term(1)), hn::Add(get_term(2), get_term(3)));
      for (std::size_t cost = ColumnState::kMinCostCountSize; cost <= factor.max_cost; ++cost) {
        sum = hn::Add(sum, get_term(cost));
      }
      hn::StoreU(sum, tag, block);
    }
  }

  // Multiplies the batch by the other columns, and moves the results to sums_.
  HWY_NOINLINE void finish_products() {
    StopScope::check_stop();
    for (std::size_t column = 0; column < column_count_; ++column) {
      if (automaton_.get_layout().columns[column].get_placement_count() == 1) continue;
      for (std::size_t index = 0; index < product_count_; ++index) {
        const Product& product = products_[index];
        const StateId state =
            product.base.states[column] & ((product.differing_columns >> column & 1) - 1);
        multiply_polynomial(get_coefficients(index), product.size, automaton_.get_state(state));
      }
    }
    for (std::size_t index = 0; index < product_count_; ++index) {
      for (std::size_t first = 0; first < products_[index].size; first += kBlockSize) {
        std::uint32_t* const block = get_coefficients(index) + first;
        std::uint64_t* const sums = &sums_[products_[index].histogram_index + first];
        for (std::size_t cost = 0; cost < kBlockSize; ++cost) sums[cost] += block[cost];
        std::fill_n(block, kBlockSize, 0);
      }
    }
    product_count_ = 0;
  }

  const ColumnAutomaton& automaton_;
  std::size_t column_count_;
  CostEnumerator enumerator_;
  std::size_t padding_size_ = 0;  // The zeros before each polynomial.
  std::size_t stride_ = 0;
  std::vector<std::uint32_t> coefficients_;  // All zero outside the batch's polynomials.
  std::array<Product, kBatchSize> products_{};
  std::size_t product_count_ = 0;
  std::vector<std::uint64_t> sums_;
};

}  // namespace

std::unique_ptr<DepthCounter> create_vector_counter(const ColumnAutomaton& automaton) {
  return std::make_unique<VectorDepthCounter>(automaton);
}

}  // namespace neroli::labels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neroli::labels {

HWY_EXPORT(create_vector_counter);

std::unique_ptr<DepthCounter> create_depth_counter(const ColumnAutomaton& automaton) {
  return HWY_DYNAMIC_DISPATCH(create_vector_counter)(automaton);
}

}  // namespace neroli::labels
#endif
