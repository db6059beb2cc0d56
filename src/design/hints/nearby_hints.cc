#include "design/hints/nearby_hints.h"

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "search/keys/key_set.h"
#include "search/keys/key_sorter.h"

// With an optimum of D moves, a position within K moves of an optimal solution has a depth plus a
// distance from the goals of at most D + 2K, and so have all positions on its shortest paths to a
// goal. A search from the goals that keeps only such positions therefore finds exact distances.

namespace neroli {
namespace {

using Keys = std::vector<KeyWord>;

class NearbySearch {
 public:
  NearbySearch(const Puzzle& puzzle, const NearbyHintLimits& limits, const ParallelContext& threads)
      : limits_(limits),
        space_(create_position_space(puzzle)),
        scanner_(*space_),
        word_count_(space_->get_key_word_count()),
        search_(puzzle, space_, limits.memory_accountant, threads, limits.representation),
        hint_builder_(puzzle, *space_) {}

  bool visit_hints(const std::function<void(const Hint&)>& visit) {
    while (!search_.get_goal_depth()) {
      if (!search_.complete_next_depth()) return true;
    }
    optimal_moves_ = search_.get_goal_depth().value();
    const std::optional<Keys> nearby_keys = list_nearby_keys();
    if (!nearby_keys) return false;
    std::size_t unvisited_size = nearby_keys->size();
    Keys nearer_visited_keys;
    search_from_goals(
        2 * std::uint64_t{limits_.max_distance},
        [&](std::uint64_t distance, const Keys& keys, const Keys& nearer_keys) {
          Keys visited_keys = intersect_keys(keys, *nearby_keys, word_count_);
          for (std::size_t offset = 0; offset < visited_keys.size(); offset += word_count_) {
            visit(hint_builder_.build_hint(std::span(visited_keys).subspan(offset, word_count_),
                                           distance, nearer_visited_keys, nearer_keys));
          }
          unvisited_size -= visited_keys.size();
          nearer_visited_keys = std::move(visited_keys);
          return unvisited_size > 0;
        });
    return true;
  }

 private:
  void add_keys(Keys& keys, const Keys& added_keys) {
    keys.insert(keys.end(), added_keys.begin(), added_keys.end());
    keys.resize(sorter_.sort_unique_keys(keys).size());
    // The two previous distances, and the memory for sorting, take about as much each.
    const MemoryAccountant& accountant = limits_.memory_accountant;
    if (4 * keys.size() * sizeof(KeyWord) > accountant.get_capacity_bytes())
      throw SearchMemoryError();
  }

  // Passes the neighbors of `keys` that are not among them or `known_keys` to `visit`, in parts,
  // until it returns false.
  void visit_new_neighbors(std::span<const KeyWord> keys, const Keys& known_keys,
                           const std::function<bool(Keys)>& visit) {
    constexpr std::uint64_t kMaxPartBytes = std::uint64_t{64} << 20;
    // A part is sorted, and copied several times.
    const std::size_t part_word_count =
        std::min(kMaxPartBytes, limits_.memory_accountant.get_capacity_bytes() / 16) /
        sizeof(KeyWord);
    for (NeighborCursor cursor; cursor.word_count < keys.size();) {
      const Keys outer_keys =
          subtract_keys(scanner_.take_neighbors(keys, cursor, part_word_count), keys, word_count_);
      if (!visit(subtract_keys(outer_keys, known_keys, word_count_))) return;
    }
  }

  // Visits the positions whose depth plus distance from the goals is at most `slack` above the
  // optimum, by distance, until `visit` returns false.
  void search_from_goals(
      std::uint64_t slack,
      const std::function<bool(std::uint64_t distance, const Keys&, const Keys& nearer)>& visit) {
    const std::uint64_t max_length = optimal_moves_ + slack;
    while (search_.get_depth_count() <= max_length && search_.complete_next_depth()) {
    }
    const auto get_end_depth = [&](std::uint64_t distance) {
      return std::min(search_.get_depth_count(), max_length + 1 - distance);
    };
    Keys keys;
    for (std::uint64_t depth = optimal_moves_; depth < get_end_depth(0); ++depth)
      add_keys(keys, search_.list_goal_keys(depth));
    Keys nearer_keys;
    for (std::uint64_t distance = 0; !keys.empty() && visit(distance++, keys, nearer_keys);) {
      Keys farther_keys;
      visit_new_neighbors(keys, nearer_keys, [&](Keys candidates) {
        candidates = subtract_keys(candidates, farther_keys, word_count_);
        Keys found_keys;
        // Most candidates have one of the greatest depths.
        for (std::uint64_t depth = get_end_depth(distance);
             depth-- > optimal_moves_ - std::min(optimal_moves_, distance);) {
          const Keys layer_keys = search_.find_keys(candidates, depth);
          candidates = subtract_keys(candidates, layer_keys, word_count_);
          found_keys.insert(found_keys.end(), layer_keys.begin(), layer_keys.end());
        }
        add_keys(farther_keys, found_keys);
        return true;
      });
      nearer_keys = std::exchange(keys, std::move(farther_keys));
    }
  }

  // Returns std::nullopt if they exceed limits_.max_position_count.
  std::optional<Keys> list_nearby_keys() {
    const auto is_within_limit = [&](std::size_t size) {
      return size / word_count_ <= limits_.max_position_count;
    };
    Keys nearby_keys;
    search_from_goals(0, [&](std::uint64_t /*distance*/, const Keys& keys, const Keys& /*nearer*/) {
      nearby_keys.insert(nearby_keys.end(), keys.begin(), keys.end());
      return is_within_limit(nearby_keys.size());
    });
    add_keys(nearby_keys, {});
    Keys outer_keys = nearby_keys;
    for (std::uint32_t distance = 0; distance < limits_.max_distance && !outer_keys.empty() &&
                                     is_within_limit(nearby_keys.size());
         ++distance) {
      visit_new_neighbors(std::exchange(outer_keys, {}), nearby_keys, [&](const Keys& keys) {
        add_keys(outer_keys, keys);
        return is_within_limit(nearby_keys.size() + outer_keys.size());
      });
      add_keys(nearby_keys, outer_keys);
    }
    if (!is_within_limit(nearby_keys.size())) return std::nullopt;
    return nearby_keys;
  }

  const NearbyHintLimits& limits_;
  std::shared_ptr<const PositionSpace> space_;
  NeighborScanner scanner_;
  std::size_t word_count_;
  KeySorter sorter_{word_count_};
  RetainedSearch search_;
  HintBuilder hint_builder_;
  std::uint64_t optimal_moves_ = 0;
};

}  // namespace

bool visit_nearby_hints(const Puzzle& puzzle, const NearbyHintLimits& limits,
                        const ParallelContext& threads,
                        const std::function<void(const Hint&)>& visit) {
  return NearbySearch(puzzle, limits, threads).visit_hints(visit);
}

}  // namespace neroli
