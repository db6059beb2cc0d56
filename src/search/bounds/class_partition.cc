#include "search/bounds/class_partition.h"

#include <algorithm>
#include <array>
#include <functional>
#include <map>
#include <ranges>
#include <set>
#include <utility>

#include "search/bounds/arrangement_ranker.h"

namespace neroli {
namespace {

// A node's edges take as much memory and time as a row of this many entries.
constexpr double kMinRowCost = 120;
// With more named classes, one greedy pass is enough: no search of such a puzzle gets far.
constexpr std::size_t kMaxOptimizedClassCount = 48;

// The mean of a class's goal anchors, in units of 1/kPointScale cells.
struct Point {
  int row = 0;
  int column = 0;
};
constexpr int kPointScale = 4;

class Partitioner {
 public:
  Partitioner(const AbstractBoard& board, std::span<const Goal> goals, double max_entry_count)
      : board_(board), max_entry_count_(max_entry_count), points_(board.puzzle.classes.size()) {
    std::vector<int> counts(points_.size());
    for (const Goal& goal : goals) {
      for (const GoalPlacement& placement : goal.placements) {
        if (placement.anchors.empty()) continue;
        points_[placement.class_index].row += placement.anchors[0] / board.puzzle.column_count;
        points_[placement.class_index].column += placement.anchors[0] % board.puzzle.column_count;
        ++counts[placement.class_index];
      }
    }
    for (std::size_t index = 0; index < points_.size(); ++index) {
      const int count = std::max(counts[index], 1);
      points_[index] = {points_[index].row * kPointScale / count,
                        points_[index].column * kPointScale / count};
      if (!fits_table({index})) continue;
      (counts[index] > 0 ? named_classes_ : unnamed_classes_).push_back(index);
    }
    std::ranges::stable_sort(unnamed_classes_, std::greater{}, [&](std::size_t index) {
      return board.puzzle.classes[index].shape.size();
    });
  }

  [[nodiscard]] std::vector<ClassPartition> list_partitions(std::size_t max_count) const {
    const bool optimizes = named_classes_.size() <= kMaxOptimizedClassCount;
    std::set<ClassPartition> candidates;
    for (int orientation = 0; orientation < (optimizes ? 8 : 1); ++orientation) {
      ClassPartition partition = grow_groups(sort_classes(orientation));
      while (optimizes && swap_classes(partition)) {
      }
      for (ClassGroup& group : partition) std::ranges::sort(group);
      std::ranges::sort(partition);
      if (!partition.empty()) candidates.insert(std::move(partition));
    }
    std::vector<ClassPartition> partitions;
    while (!candidates.empty() && partitions.size() < max_count) {
      const auto best = std::ranges::max_element(candidates, {}, [&](const ClassPartition& next) {
        return score_partition(next, partitions);
      });
      partitions.push_back(std::move(candidates.extract(best).value()));
    }
    for (ClassPartition& partition : partitions) add_blockers(partition);
    return partitions;
  }

 private:
  [[nodiscard]] bool fits_table(const ClassGroup& group) const {
    std::map<std::size_t, std::size_t> piece_counts;  // By kind.
    double arrangement_count = 1;
    for (const std::size_t class_index : group) {
      const std::size_t count = board_.count_pieces(class_index);
      arrangement_count *=
          count_combinations(piece_counts[board_.kind_indices[class_index]] += count, count);
    }
    double entry_count = std::max(arrangement_count, kMinRowCost);
    for (const auto& [kind_index, count] : piece_counts) {
      if (count > kMaxSectionSize) return false;
      entry_count *= count_combinations(board_.kinds[kind_index].anchors.size(), count);
    }
    return group.size() <= kMaxSectionSize && arrangement_count <= kMaxArrangementCount &&
           entry_count <= max_entry_count_;
  }

  // Estimates how much two classes obstruct each other: inversely to their goals' squared distance.
  [[nodiscard]] int compute_affinity(std::size_t left, std::size_t right) const {
    if (left == right) return 0;
    const int rows = points_[left].row - points_[right].row;
    const int columns = points_[left].column - points_[right].column;
    return (1 << 16) / std::max((rows * rows) + (columns * columns), kPointScale * kPointScale);
  }

  [[nodiscard]] int sum_affinities(std::size_t class_index, const ClassGroup& group) const {
    int sum = 0;
    for (const std::size_t other : group) sum += compute_affinity(class_index, other);
    return sum;
  }

  // Sums the affinities within the groups. Each of `earlier` that has a pair in one group halves
  // its weight, so that the partitions complement each other.
  [[nodiscard]] int score_partition(const ClassPartition& partition,
                                    const std::vector<ClassPartition>& earlier) const {
    int score = 0;
    for (const ClassGroup& group : partition) {
      for (auto left = group.begin(); left != group.end(); ++left) {
        for (auto right = left + 1; right != group.end(); ++right) {
          const auto has_pair = [&](const ClassGroup& other) {
            return std::ranges::includes(other, std::array{*left, *right});
          };
          score += compute_affinity(*left, *right) >>
                   std::ranges::count_if(earlier | std::views::join, has_pair);
        }
      }
    }
    return score;
  }

  // Orders the named classes by goal, from one of the four corners, by rows or by columns.
  [[nodiscard]] ClassGroup sort_classes(int orientation) const {
    ClassGroup classes = named_classes_;
    std::ranges::stable_sort(classes, {}, [&](std::size_t index) {
      const int row = (orientation & 1) != 0 ? points_[index].row : -points_[index].row;
      const int column = (orientation & 2) != 0 ? points_[index].column : -points_[index].column;
      return (orientation & 4) != 0 ? std::pair(column, row) : std::pair(row, column);
    });
    return classes;
  }

  // Starts each group with the first remaining class, and adds the nearest ones while they fit.
  [[nodiscard]] ClassPartition grow_groups(ClassGroup remaining) const {
    ClassPartition partition;
    while (!remaining.empty()) {
      ClassGroup& group = partition.emplace_back();
      ClassGroup candidates = remaining;
      while (!candidates.empty()) {
        const auto nearest = std::ranges::max_element(
            candidates, {}, [&](std::size_t index) { return sum_affinities(index, group); });
        if (try_add_class(group, *nearest)) {
          std::erase(remaining, *nearest);
          candidates.erase(nearest);
        } else {
          std::erase_if(candidates, [&, rejected = *nearest](std::size_t index) {
            return are_classes_alike(index, rejected);
          });
        }
      }
    }
    return partition;
  }

  bool try_add_class(ClassGroup& group, std::size_t class_index) const {
    group.push_back(class_index);
    if (fits_table(group)) return true;
    group.pop_back();
    return false;
  }

  [[nodiscard]] bool are_classes_alike(std::size_t left, std::size_t right) const {
    return board_.kind_indices[left] == board_.kind_indices[right] &&
           board_.count_pieces(left) == board_.count_pieces(right);
  }

  // Makes each exchange between two groups that makes them more compact. Returns false if none
  // does.
  bool swap_classes(ClassPartition& partition) const {
    bool has_swapped = false;
    for (auto first = partition.begin(); first != partition.end(); ++first) {
      for (auto second = first + 1; second != partition.end(); ++second) {
        for (std::size_t& left : *first) {
          for (std::size_t& right : *second) {
            if (!are_classes_alike(left, right)) continue;
            const int affinity = sum_affinities(left, *first) + sum_affinities(right, *second);
            std::swap(left, right);
            if (sum_affinities(left, *first) + sum_affinities(right, *second) > affinity) {
              has_swapped = true;
            } else {
              std::swap(left, right);
            }
          }
        }
      }
    }
    return has_swapped;
  }

  void add_blockers(ClassPartition& partition) const {
    for (const std::size_t class_index : unnamed_classes_) {
      for (ClassGroup& group : partition) {
        if (try_add_class(group, class_index)) break;
      }
    }
    for (ClassGroup& group : partition) std::ranges::sort(group);
  }

  const AbstractBoard& board_;
  double max_entry_count_;
  std::vector<Point> points_;  // By class.
  // These two have the classes that fit a table alone. The unnamed ones are by descending size.
  ClassGroup named_classes_;
  ClassGroup unnamed_classes_;
};

}  // namespace

std::vector<ClassPartition> choose_partitions(const AbstractBoard& board,
                                              std::span<const Goal> goals, double max_entry_count,
                                              std::size_t max_count) {
  return Partitioner(board, goals, max_entry_count).list_partitions(max_count);
}

}  // namespace neroli
