// Dynamic programming over the columns. A state is the depth so far by each label, and its value is
// the number of combinations of placements that lead to it. The largest column comes last, where
// only the least depth matters.

#include "search/labels/large_record_counter.h"

#include <algorithm>
#include <boost/container_hash/hash.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <limits>
#include <ranges>
#include <utility>
#include <vector>

#include "base/stop_scope.h"
#include "search/labels/depth_counter.h"
#include "search/labels/record_memory.h"

namespace neroli::labels {
namespace {

constexpr std::size_t kMaxDepthVectorCount = std::size_t{1} << 17;
// Of a vector in a hash table that grows, without its elements.
constexpr std::size_t kVectorEntryBytes = 128;

// Pairs of a label's index and its depth so far, without the labels that cannot give the minimum.
using DepthVector = std::vector<std::pair<int, int>>;
// By the cost in each label: the number of a column's placements.
using PlacementCounts = boost::unordered_flat_map<std::vector<Cost>, std::uint64_t>;

class LargeRecordCounter {
 public:
  LargeRecordCounter(const ColumnAutomaton& automaton, RecordLabels labels)
      : automaton_(automaton), labels_(labels), memory_(automaton.get_accountant()) {
    memory_.add_bytes(labels.size() * labels.size() * sizeof(int));
    excesses_.resize(labels.size() * labels.size());
  }

  void count_positions(int first_depth, std::span<std::uint64_t> histogram) && {
    DepthVector depths;
    for (const LabelView& label : labels_)
      depths.emplace_back(depths.size(), label.depth - first_depth);
    counts_[depths] = 1;
    const auto columns = std::views::iota(std::size_t{0}, automaton_.get_layout().columns.size());
    const std::size_t last_column = automaton_.find_largest_column(labels_[0].states);
    for (const std::size_t column : columns) add_excesses(column, 1);
    for (const std::size_t column : columns) {
      if (column != last_column) add_column(column);
    }
    add_last_column(last_column, histogram);
  }

 private:
  [[nodiscard]] const ColumnState& get_state(std::size_t label, std::size_t column) const {
    return automaton_.get_state(labels_[label].states[column]);
  }

  void add_excesses(std::size_t column, int factor) {
    for (std::size_t index = 0; index < excesses_.size(); ++index) {
      StopScope::check_stop();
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

  template <typename Vector>
  void add_count(boost::unordered_flat_map<Vector, std::uint64_t>& counts, const Vector& key,
                 std::uint64_t count) {
    StopScope::check_stop();
    const auto [entry, is_new] = counts.try_emplace(key, 0);
    entry->second = add_counts(entry->second, count);
    if (!is_new) return;
    enforce_limit("cost vectors of one record", counts.size(), kMaxDepthVectorCount);
    memory_.add_bytes(kVectorEntryBytes + std::span(key).size_bytes());
  }

  PlacementCounts count_placements(std::size_t column) {
    PlacementCounts counts;
    std::vector<Cost> costs(labels_.size());
    for (std::size_t index = 0; index < get_state(0, column).placement_count; ++index) {
      for (std::size_t label = 0; label < labels_.size(); ++label)
        costs[label] = get_state(label, column).costs[index];
      add_count(counts, costs, 1);
    }
    return counts;
  }

  void add_column(std::size_t column) {
    add_excesses(column, -1);
    const PlacementCounts placement_counts = count_placements(column);
    const std::uint64_t input_bytes = memory_.get_byte_count() - (excesses_.size() * sizeof(int));
    DepthVector next_depths;
    for (const auto& [depths, count] : std::exchange(counts_, {})) {
      for (const auto& [costs, placement_count] : placement_counts) {
        next_depths.clear();
        for (const auto& [label, depth] : depths) {
          insert_undominated(next_depths, {label, depth + costs[label]});
        }
        add_count(counts_, next_depths, multiply_counts(count, placement_count));
      }
    }
    memory_.remove_bytes(input_bytes);
  }

  // The compiler vectorizes the minima over the placements.
  void add_last_column(std::size_t column, std::span<std::uint64_t> histogram) const {
    std::vector<std::int16_t> minima(get_state(0, column).placement_count);
    std::vector<std::uint32_t> placement_counts(histogram.size());
    for (const auto& [depths, count] : counts_) {
      StopScope::check_stop();
      std::ranges::fill(minima, std::numeric_limits<std::int16_t>::max());
      for (const auto& [label, depth] : depths) {
        const auto lower_minimum = [depth = depth](std::int16_t minimum, Cost cost) {
          return std::min(minimum, static_cast<std::int16_t>(depth + cost));
        };
        std::transform(minima.begin(), minima.end(), get_state(label, column).costs, minima.begin(),
                       lower_minimum);
      }
      for (const std::int16_t minimum : minima) ++placement_counts[minimum];
      const auto [least, greatest] = std::ranges::minmax(minima);
      for (int index = least; index <= greatest; ++index) {
        histogram[index] = add_counts(
            histogram[index], multiply_counts(count, std::exchange(placement_counts[index], 0)));
      }
    }
  }

  const ColumnAutomaton& automaton_;
  RecordLabels labels_;
  RecordMemory memory_;
  std::vector<int> excesses_;  // By pair of labels: the sum over the remaining columns.
  boost::unordered_flat_map<DepthVector, std::uint64_t> counts_;
};

}  // namespace

void count_large_record(const ColumnAutomaton& automaton, RecordLabels labels, int first_depth,
                        std::span<std::uint64_t> histogram) {
  LargeRecordCounter(automaton, labels).count_positions(first_depth, histogram);
}

}  // namespace neroli::labels
