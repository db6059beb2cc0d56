#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "engine/engine.pb.h"
#include "search/position_space.h"

namespace neroli {

// Finds the canonical solution from the retained depths, which can be several depths apart.
//
// From a position x of depth d, it searches outward for k moves, where d - k is a retained depth.
// The positions at distance k that belong to that depth are the ends of all shortest paths from x.
// Walking back from them marks, at each distance j, exactly the positions of depth d - j that are
// on such a path, and those include every neighbor that the canonical rule chooses among.
class SolutionTrace {
 public:
  // Precondition: state.goal_key is set.
  SolutionTrace(std::shared_ptr<const PositionSpace> space, const wire::SearchState& state);

  // Returns the retained depth to query next, or nullptr if only depth 0 remains.
  [[nodiscard]] const wire::ShardSet* get_next_layer() const;
  // Returns the ascending keys to look up in that depth.
  std::span<const KeyWord> prepare_query();
  // Takes those of them that the depth contains, in any order. Throws CorruptDataError if none;
  // the span from prepare_query then stays valid.
  void apply_query_result(std::vector<KeyWord> found_keys);

  // Returns the solution's keys, from the start to the goal. Throws CorruptDataError.
  // Precondition: get_next_layer() returns nullptr.
  std::vector<KeyWord> finish_trace();

 private:
  std::vector<KeyWord> list_neighbors(std::span<const KeyWord> keys);

  std::shared_ptr<const PositionSpace> space_;
  std::unique_ptr<MoveGenerator> generator_;
  std::size_t key_word_count_;
  std::vector<wire::ShardSet> layers_;  // Those not yet queried, ascending by depth.
  std::vector<Key> path_;               // From the goal to the position of depth_.
  std::uint64_t depth_;
  std::vector<std::vector<KeyWord>> spheres_;  // By distance from that position.
};

}  // namespace neroli
