#include "search/bounds/greatest_bound.h"

#include <algorithm>
#include <array>
#include <utility>
#include <vector>

namespace neroli {
namespace {

class GreatestEvaluator final : public BoundEvaluator {
 public:
  GreatestEvaluator(const LowerBound& first, const LowerBound& second)
      : first_(first.create_evaluator()), second_(second.create_evaluator()) {}

  void evaluate_keys(std::span<const KeyWord> keys, std::span<MoveBound> bounds) override {
    second_bounds_.resize(bounds.size());
    first_->evaluate_keys(keys, bounds);
    second_->evaluate_keys(keys, second_bounds_);
    std::ranges::transform(bounds, second_bounds_, bounds.begin(), std::ranges::max);
  }

 private:
  std::unique_ptr<BoundEvaluator> first_;
  std::unique_ptr<BoundEvaluator> second_;
  std::vector<MoveBound> second_bounds_;
};

class GreatestBound final : public LowerBound {
 public:
  GreatestBound(std::shared_ptr<const LowerBound> first, std::shared_ptr<const LowerBound> second)
      : first_(std::move(first)), second_(std::move(second)) {}

  [[nodiscard]] bool is_consistent() const override {
    return first_->is_consistent() && second_->is_consistent();
  }
  [[nodiscard]] std::uint64_t get_byte_count() const override {
    return first_->get_byte_count() + second_->get_byte_count();
  }
  [[nodiscard]] std::unique_ptr<BoundEvaluator> create_evaluator() const override {
    return std::make_unique<GreatestEvaluator>(*first_, *second_);
  }

 private:
  std::shared_ptr<const LowerBound> first_;
  std::shared_ptr<const LowerBound> second_;
};

class GreatestFamily final : public BoundFamily {
 public:
  GreatestFamily(std::unique_ptr<BoundFamily> first, std::unique_ptr<BoundFamily> second)
      : families_{std::move(first), std::move(second)} {}

  [[nodiscard]] std::uint32_t get_level_count() const override {
    return families_[0]->get_level_count() + families_[1]->get_level_count();
  }

  [[nodiscard]] BoundCost estimate_cost(std::uint32_t level) const override {
    const std::array<std::uint32_t, 2> counts = count_reached_levels(level);
    BoundCost sum;
    for (std::size_t index = 0; index < families_.size(); ++index) {
      if (counts[index] == 0) continue;
      const BoundCost cost = families_[index]->estimate_cost(counts[index] - 1);
      sum.peak_byte_count += cost.peak_byte_count;
      sum.work += cost.work;
    }
    return sum;
  }

  [[nodiscard]] std::shared_ptr<const LowerBound> build_bound(
      std::uint32_t level, std::uint32_t move_limit, const ParallelContext& context) override {
    const std::array<std::uint32_t, 2> counts = count_reached_levels(level);
    std::array<std::shared_ptr<const LowerBound>, 2> bounds;
    for (std::size_t index = 0; index < families_.size(); ++index) {
      if (counts[index] > 0)
        bounds[index] = families_[index]->build_bound(counts[index] - 1, move_limit, context);
    }
    if (!bounds[0] || !bounds[1]) return bounds[0] ? bounds[0] : bounds[1];
    return std::make_shared<GreatestBound>(bounds[0], bounds[1]);
  }

 private:
  // Returns how many levels of each family precede or form `level`.
  [[nodiscard]] std::array<std::uint32_t, 2> count_reached_levels(std::uint32_t level) const {
    std::array<std::uint32_t, 2> counts{};
    const auto get_next_work = [&](std::size_t index) {
      const BoundFamily& family = *families_[index];
      return counts[index] < family.get_level_count() ? family.estimate_cost(counts[index]).work
                                                      : UINT64_MAX;
    };
    while (counts[0] + counts[1] <= level) ++counts[get_next_work(0) <= get_next_work(1) ? 0 : 1];
    return counts;
  }

  std::array<std::unique_ptr<BoundFamily>, 2> families_;
};

}  // namespace

std::unique_ptr<BoundFamily> combine_families(std::unique_ptr<BoundFamily> first,
                                              std::unique_ptr<BoundFamily> second) {
  if (!first || !second) return first ? std::move(first) : std::move(second);
  return std::make_unique<GreatestFamily>(std::move(first), std::move(second));
}

}  // namespace neroli
