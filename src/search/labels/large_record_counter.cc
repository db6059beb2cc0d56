// Dynamic programming over the columns. A state is the depth so far by each label, and its value is
// the number of combinations of placements that lead to it.

#include "search/labels/large_record_counter.h"

#include <algorithm>
#include <boost/container_hash/hash.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <utility>
#include <vector>

#include "search/labels/depth_counter.h"

namespace neroli::labels {
namespace {

constexpr std::size_t kMaxDepthVectorCount = std::size_t{1} << 17;

// Pairs of a label's index and its depth so far, without the labels that cannot give the minimum.
using DepthVector = std::vector<std::pair<int, int>>;

class LargeRecordCounter {
 public:
  LargeRecordCounter(const ColumnAutomaton& automaton, RecordLabels labels)
      : automaton_(automaton), labels_(labels), excesses_(labels.size() * labels.size()) {
    DepthVector depths;
    for (const LabelView& label : labels) depths.emplace_back(depths.size(), label.depth);
    counts_[depths] = 1;
    const std::size_t column_count = automaton.get_layout().columns.size();
    for (std::size_t column = 0; column < column_count; ++column) add_excesses(column, 1);
    for (std::size_t column = 0; column < column_count; ++column) add_column(column);
  }

  // Each vector has one element, because no column remains.
  [[nodiscard]] const auto& get_counts() const { return counts_; }

 private:
  [[nodiscard]] const ColumnState& get_state(std::size_t label, std::size_t column) const {
    return automaton_.get_state(labels_[label].states[column]);
  }

  void add_excesses(std::size_t column, int factor) {
    for (std::size_t index = 0; index < excesses_.size(); ++index) {
      excesses_[index] += factor * compute_excess(get_state(index / labels_.size(), column),
                                                  get_state(index % labels_.size(), column));
    }
  }

  void insert_undominated(DepthVector& depths, std::pair<int, int> added) const {
    const auto dominates = [&](std::pair<int, int> left, std::pair<int, int> right) {
      return left.second + excesses_[(left.first * labels_.size()) + right.first] <= right.second;
    };
    if (std::ranges::any_of(depths, [&](auto other) { return dominates(other, added); })) return;
    std::erase_if(depths, [&](auto other) { return dominates(added, other); });
    depths.push_back(added);
  }

  void add_column(std::size_t column) {
    add_excesses(column, -1);
    boost::unordered_flat_map<std::vector<Cost>, std::uint64_t>
        placement_counts;  // By the cost in each label.
    std::vector<Cost> label_costs(labels_.size());
    for (std::size_t index = 0; index < get_state(0, column).placement_count; ++index) {
      for (std::size_t label = 0; label < labels_.size(); ++label) {
        label_costs[label] = get_state(label, column).costs[index];
      }
      ++placement_counts[label_costs];
    }
    DepthVector next_depths;
    for (const auto& [depths, count] : std::exchange(counts_, {})) {
      for (const auto& [costs, placement_count] : placement_counts) {
        next_depths.clear();
        for (const auto& [label, depth] : depths) {
          insert_undominated(next_depths, {label, depth + costs[label]});
        }
        std::uint64_t& sum = counts_[next_depths];
        sum = add_counts(sum, multiply_counts(count, placement_count));
      }
      enforce_limit("cost vectors of one record", counts_.size(), kMaxDepthVectorCount);
    }
  }

  const ColumnAutomaton& automaton_;
  RecordLabels labels_;
  std::vector<int> excesses_;  // By pair of labels: the sum over the remaining columns.
  boost::unordered_flat_map<DepthVector, std::uint64_t> counts_;
};

}  // namespace

void count_large_record(const ColumnAutomaton& automaton, RecordLabels labels, int first_depth,
                        std::span<std::uint64_t> histogram) {
  const LargeRecordCounter counter(automaton, labels);
  for (const auto& [depths, count] : counter.get_counts()) {
    std::uint64_t& sum = histogram[depths[0].second - first_depth];
    sum = add_counts(sum, count);
  }
}

}  // namespace neroli::labels
