#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "engine/protocol/engine.pb.h"
#include "search/keys/key_sorter.h"
#include "search/moves/position_space.h"

namespace neroli {

// Finds the canonical solution from the retained depths, which can be several depths apart.
//
// From a position x of depth d, it searches outward for k moves, where d - k is a retained depth.
// The positions at distance k that belong to that depth are the ends of all shortest paths from x.
// Walking back from them marks, at each distance j, exactly the positions of depth d - j that are
// on such a path, and those include every neighbor that the canonical rule chooses among.
//
// A distance whose positions exceed their share of the memory is searched in parts, depth first,
// with one query per part. The path then advances only as far as the marks are complete.
//
// The retained depths of a weighted search lack the positions that have a delay. While the path is
// on those, x is the position on the entrance.
class PathReconstruction {
 public:
  // Uses about `max_bytes`, plus one move generator. Precondition: state.goal_key is set.
  // A goal that has a delay needs its `reduction`, which must outlive this object.
  PathReconstruction(std::shared_ptr<const PositionSpace> space, const wire::SearchState& state,
                     std::uint64_t max_bytes, const Reduction* reduction = nullptr);

  // Returns the ascending keys to look up in get_query_layer(), or none if the trace has ended.
  // They are valid until the next call. Throws CorruptDataError if the results admit no path.
  std::span<const KeyWord> prepare_query();
  [[nodiscard]] const wire::TraceLayer& get_query_layer() const { return layers_.back(); }
  // Takes those of the keys that the layer contains, in any order.
  void apply_query_result(std::vector<KeyWord> found_keys);

  // Returns the keys from the start to the goal. Precondition: the trace has ended.
  [[nodiscard]] std::vector<KeyWord> list_solution_keys() const;

 private:
  // All or a part of the positions at one distance from origin_.
  struct DistanceLayer {
    std::vector<KeyWord> keys;
    bool is_whole = true;
    std::size_t expanded_word_count = 0;
    std::vector<KeyWord> marked_keys = {};
  };

  void remove_duplicates(std::vector<KeyWord>& keys);
  // Returns the distance from origin_ to the next retained depth, or to the start.
  [[nodiscard]] std::uint64_t get_radius() const;
  [[nodiscard]] std::size_t get_max_distance_layer_word_count() const;
  // Removes keys from the front of `keys` until their neighbors fill a distance layer, and returns
  // those.
  std::vector<KeyWord> take_neighbors(std::span<const KeyWord>& keys);
  std::vector<KeyWord> select_neighbors(std::span<const KeyWord> keys,
                                        std::span<const KeyWord> candidates);
  void push_distance_layer();
  void pop_distance_layer();
  // Appends the moves of the reduced piece that precede every move of another piece to one of the
  // `predecessors` of origin_. Returns true if such a move follows, and false if the delay is 0.
  bool extend_delayed_path(std::span<const KeyWord> predecessors);
  void extend_path();

  std::shared_ptr<const PositionSpace> space_;
  std::unique_ptr<MoveGenerator> generator_;
  std::size_t key_word_count_;
  KeySorter sorter_;
  std::uint64_t max_bytes_;
  std::vector<wire::TraceLayer> layers_;        // Those below depth_, ascending by depth.
  std::vector<Key> path_;                       // From the goal on.
  const Reduction* reduction_ = nullptr;        // Null unless path_.back() has a delay.
  Key origin_;                                  // The position x.
  std::uint64_t depth_;                         // Of origin_.
  std::vector<DistanceLayer> distance_layers_;  // By distance.
  // The marks of the whole distance layers that have been popped, the farthest first.
  std::vector<std::vector<KeyWord>> whole_marks_;
};

}  // namespace neroli
