#pragma once

#include <boost/multiprecision/cpp_int.hpp>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "engine/algorithm/path_reconstruction.h"
#include "engine/protocol/layer_query.h"
#include "puzzle/result.h"

namespace neroli {

// Counts the shortest paths from the start to any goal position, backward from the goals of the
// optimal depth. The positions of depth d on such paths are the neighbors of those of depth d + 1
// that belong to depth d, and each has the sum of these neighbors' path counts.
//
// A depth that is not retained keeps all neighbors. That is exact, because a path of two moves from
// depth d + 1 to depth d - 1 passes depth d.
class SolutionCounter {
 public:
  // Preconditions: state.goal_key is set, and its depth is retained. `reduction` is that of a
  // weighted search, and must outlive this object.
  SolutionCounter(std::shared_ptr<const PositionSpace> space, const wire::SearchState& state,
                  TraceLimits limits, const Reduction* reduction);

  // Returns null if the count has ended. Throws CorruptDataError if the results admit no path,
  // RepresentationError if the positions of two depths exceed half of the memory, and
  // TaskStoppedError.
  const LayerQuery* prepare_query();
  // Takes the answers of any number of nodes, in any order.
  void apply_query_result(std::vector<KeyWord> found_keys);

  // Precondition: the count has ended. Throws like prepare_query.
  [[nodiscard]] OptimalSolutions build_solutions(const Puzzle& puzzle);

 private:
  using PathCount = boost::multiprecision::cpp_int;

  // The retained depths of a weighted search have only the position on the entrance.
  struct PendingQuery {
    LayerQuery query;
    std::uint32_t delay = 0;
    std::vector<KeyWord> delayed_keys = {};  // The positions that query.keys stand for.
  };

  [[nodiscard]] const wire::TraceLayer* find_layer(std::uint32_t delay) const;
  [[nodiscard]] Key move_to_entrance(std::span<const KeyWord> key) const;
  void remove_duplicates(std::vector<KeyWord>& keys);
  // Throws RepresentationError if `byte_count` exceeds half of the memory.
  void reserve_memory(std::uint64_t byte_count, std::size_t position_count);
  void add_found_keys(std::span<const KeyWord> keys);
  void apply_goal_page(PendingQuery pending, std::span<const KeyWord> goal_keys);
  void add_queries(std::vector<KeyWord> keys);
  // Returns the indices of the neighbors of `key` among deeper_keys_.
  const std::vector<std::size_t>& find_deeper_neighbors(std::span<const KeyWord> key);
  void complete_depth();

  std::shared_ptr<const PositionSpace> space_;
  NeighborScanner scanner_;
  std::size_t key_word_count_;
  KeySorter sorter_;
  TraceLimits limits_;
  MemoryReservation memory_;
  const Reduction* reduction_;
  std::size_t max_query_key_count_;
  std::map<std::uint64_t, wire::TraceLayer> layers_;  // By depth.
  std::uint64_t depth_;
  std::vector<KeyWord> keys_;            // Of depth_, so far.
  std::size_t distinct_word_count_ = 0;  // At the last removal of its duplicates.
  std::deque<PendingQuery> queries_;
  std::vector<KeyWord> deeper_keys_;    // Ascending; empty at the goals' depth.
  std::vector<PathCount> path_counts_;  // Of those, to any goal.
  NeighborCursor cursor_;               // In those.
  std::vector<std::size_t> neighbor_indices_;
  std::vector<KeyWord> first_move_keys_;
};

}  // namespace neroli
