#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <stdexcept>
#include <stop_token>
#include <vector>

#include "base/memory_accountant.h"
#include "engine/protocol/anchor_set.h"
#include "engine/protocol/layer_query.h"
#include "search/keys/key_sorter.h"
#include "search/moves/neighbor_scanner.h"

namespace neroli {

struct TraceLimits {
  std::uint64_t max_bytes = 0;  // Approximate, and without one move generator.
  // Of one outward search whose radius exceeds max_unlimited_radius.
  std::uint64_t max_successor_count = UINT64_MAX;
  std::uint64_t max_unlimited_radius = 1;
  MemoryAccountant memory_accountant = MemoryAccountant();
  std::stop_token stop_token = {};
  // If greater, it replaces max_bytes for the depths that the trace computes again.
  std::uint64_t max_local_bytes = 0;
  // If set, an outward search is pruned beyond this many successors. It must outlive the trace.
  const Puzzle* puzzle = nullptr;
  std::uint64_t min_pruned_successor_count = 1 << 20;
};

// An outward search has exceeded TraceLimits::max_successor_count.
class TraceLimitError : public std::runtime_error {
 public:
  TraceLimitError() : std::runtime_error("the retained depths are too far apart for the trace") {}
};

// Finds the canonical solution from the retained depths, which can be several depths apart.
//
// From a position x of depth d, it searches outward for k moves, where d - k is a retained depth.
// The positions at distance k that belong to that depth are the ends of all shortest paths from x.
// Walking back from them marks, at each distance j, exactly the positions of depth d - j that are
// on such a path, and those include every neighbor that the canonical rule chooses among.
//
// A distance whose positions exceed their share of the memory is searched in parts, depth first,
// with one query per part. The path then advances only as far as the marks are complete, but by at
// least one move, because the smallest mark of distance 1 is kept across its parts.
//
// Behind a bottleneck, far more positions can surround x than the search has visited. Their pieces
// are then mostly on anchors that no position of depth d - k has, so the outward search omits those
// with more such pieces than moves left. If it stays large, and the depths below d fit in memory,
// the trace computes them again, and continues with k = 1.
//
// The retained depths of a weighted search lack the positions that have a delay. While the path is
// on those, x is the position on the entrance.
class PathReconstruction {
 public:
  // Precondition: state.goal_key is set.
  // A goal that has a delay needs its `reduction`, which must outlive this object.
  PathReconstruction(std::shared_ptr<const PositionSpace> space, const wire::SearchState& state,
                     TraceLimits limits, const Reduction* reduction = nullptr);

  // Returns the next query, or null if the trace has ended. Throws CorruptDataError if the results
  // admit no path, TraceLimitError, and TaskStoppedError.
  const LayerQuery* prepare_query();
  // Counts a query that needs other nodes toward TraceLimits::max_successor_count.
  void record_remote_query();
  // Takes its result, in any order.
  void apply_query_result(std::vector<KeyWord> found_keys);

  // Returns the keys from the start to the goal. Precondition: the trace has ended.
  [[nodiscard]] std::vector<KeyWord> list_solution_keys() const;

 private:
  // All or a part of the positions at one distance from origin_.
  struct DistanceLayer {
    std::vector<KeyWord> keys;
    bool is_whole = true;
    NeighborCursor cursor = {};
    std::vector<KeyWord> marked_keys = {};
  };

  void remove_duplicates(std::vector<KeyWord>& keys);
  // Returns the distance from origin_ to the next retained depth, or to the start.
  [[nodiscard]] std::uint64_t get_radius() const;
  [[nodiscard]] std::size_t get_max_distance_layer_word_count() const;
  [[nodiscard]] std::uint64_t get_max_local_position_count() const;
  void update_reservation();
  // Fills local_depths_ unless they exceed the memory.
  void compute_local_depths();
  void discard_outward_search();
  [[nodiscard]] std::uint64_t count_successors() const;
  [[nodiscard]] bool is_pruning_due() const;
  void enforce_successor_limit();
  // Keeps those of `keys` that can reach the next retained depth in `move_count` moves.
  void prune_keys(std::vector<KeyWord>& keys, std::uint64_t move_count) const;
  void push_distance_layer();
  void pop_distance_layer();
  // Returns the smallest of `keys` that can precede origin_ on the path, or an empty key.
  [[nodiscard]] Key choose_predecessor(std::span<const KeyWord> keys) const;
  // Appends the moves of the reduced piece that precede the move of another piece to `predecessor`,
  // which can be empty. Returns true if that move follows, and false if the delay is 0.
  bool extend_delayed_path(const Key& predecessor);
  void extend_path();

  std::shared_ptr<const PositionSpace> space_;
  NeighborScanner scanner_;
  std::size_t key_word_count_;
  KeySorter sorter_;
  TraceLimits limits_;
  MemoryReservation memory_;
  std::vector<std::uint64_t> depth_histogram_;  // Its last counts can be incomplete.
  std::vector<wire::TraceLayer> layers_;        // Those below depth_, ascending by depth.
  std::vector<Key> path_;                       // From the goal on.
  const Reduction* reduction_ = nullptr;        // Null unless path_.back() has a delay.
  Key origin_;                                  // The position x.
  std::uint64_t depth_;                         // Of origin_.
  std::vector<DistanceLayer> distance_layers_;  // By distance.
  Key predecessor_;                             // Chosen among the marks of distance 1 so far.
  // The marks of the whole layers beyond distance 1 that have been popped, the farthest first.
  std::vector<std::vector<KeyWord>> whole_marks_;
  std::vector<std::vector<KeyWord>> local_depths_;  // If not empty, they replace layers_.
  std::uint64_t local_depth_bytes_ = 0;
  std::uint64_t width_;
  std::optional<AnchorSet> layer_anchors_;  // Of the next retained depth, or of the start.
  LayerQuery query_;
  // Of the current outward search.
  std::uint64_t first_successor_count_ = 0;  // Of scanner_.
  std::uint64_t remote_query_count_ = 0;
  bool has_tried_local_depths_ = false;
};

}  // namespace neroli
