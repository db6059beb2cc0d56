// Highway includes this file once per target.

#if defined(NEROLI_SEARCH_SLICED_MOVES_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEROLI_SEARCH_SLICED_MOVES_INL_H
#undef NEROLI_SEARCH_SLICED_MOVES_INL_H
#else
#define NEROLI_SEARCH_SLICED_MOVES_INL_H
#endif

#include <hwy/highway.h>

#include <algorithm>
#include <array>
#include <span>
#include <vector>

#include "search/moves/board/board_layout.h"
#include "search/moves/simd_key_mask-inl.h"
#include "search/moves/sliced/sliced_decoder-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

// A move of one piece, in all keys of the batch in which it is legal.
struct SlicedMove {
  StoredMask keys;
  // Those of `keys` in which the move may not be omitted. Empty if `destination` is not a stop.
  StoredMask required_keys;
  int source;  // In the `piece` metric, valid only if the piece has one placement.
  int destination;
  // Right, left, down or up. 0 in the `piece` metric.
  std::size_t direction;
};

inline constexpr std::size_t kDirectionCount = 4;
inline constexpr std::size_t kDownDirection = 2;

// Finds the moves of one piece at a time, and omits those that commute with a recorded back move
// (docs/keys.md).
class SlicedMoveFinder {
 public:
  SlicedMoveFinder(const BoardLayout& layout, SlicedDecoder& decoder)
      : layout_(layout),
        decoder_(decoder),
        back_move_cells_(layout.cell_by_bit.size()),
        back_source_rows_(layout.cell_by_bit.size() / layout.row_stride),
        flood_anchors_(layout.metric == Metric::kPiece ? layout.cell_by_bit.size() : 0) {
    for (const BoardClass& board_class : layout.classes) {
      class_directions_.push_back({create_direction(board_class.horizontal, true),
                                   create_direction(board_class.horizontal, false),
                                   create_direction(board_class.vertical, true),
                                   create_direction(board_class.vertical, false)});
    }
  }

  void start_batch() {
    if (std::exchange(has_back_moves_, false)) fill_masks(back_move_cells_, create_empty_mask());
    store_mask(create_empty_mask(), back_move_keys_);
  }

  // The pieces of a class must follow in descending order of their anchors.
  void start_class(std::size_t class_index) {
    board_class_ = &layout_.classes[class_index];
    directions_ = class_directions_[class_index].data();
    if (std::exchange(has_back_sources_, false)) fill_masks(back_source_rows_, create_empty_mask());
  }

  // Returns the moves of the piece that has the placements `sources`, valid until the next call.
  // Precondition: no key is in two of them, or the metric is `step` and no back move is recorded.
  std::span<SlicedMove> find_moves(std::span<const Placement> sources) {
    moves_.count = 0;
    const KeyMask back_move_keys = load_mask(back_move_keys_);
    for (std::size_t direction = 0; direction < kDirectionCount; ++direction) {
      append_steps(sources.size(), direction, [&](std::size_t index) NEROLI_INLINE_LAMBDA {
        const KeyMask keys = load_mask(sources[index].keys);
        return Path{keys, keys.remove_keys(back_move_keys), sources[index].anchor,
                    sources[index].anchor};
      });
    }
    if (moves_.count > 0 && layout_.metric != Metric::kStep) {
      KeyMask movable_keys = create_empty_mask();
      for (const SlicedMove& move : get_moves()) movable_keys = movable_keys | load_mask(move.keys);
      toggle_sources(sources, movable_keys);
      if (layout_.metric == Metric::kSlide) {
        extend_slides();
      } else {
        flood_moves(sources);
      }
      toggle_sources(sources, movable_keys);
    }
    if (board_class_->has_non_stop_anchors) omit_non_stop_moves();
    return get_moves();
  }

  // Records that in back_keys[d], one of the last moves with direction d leads to the previous
  // depth. A key keeps its first back move. Changes `back_keys`.
  void record_back_moves(std::span<const Placement> sources, bool is_last_of_class,
                         std::array<StoredMask, kDirectionCount>& back_keys) {
    const KeyMask old_keys = load_mask(back_move_keys_);
    for (StoredMask& keys : back_keys) {
      const KeyMask new_keys = load_mask(keys).remove_keys(load_mask(back_move_keys_));
      store_mask(new_keys, keys);
      add_keys(new_keys, back_move_keys_);
    }
    const KeyMask new_keys = load_mask(back_move_keys_) ^ old_keys;
    if (new_keys.is_empty()) return;
    has_back_moves_ = true;
    for (const SlicedMove& move : get_moves()) {
      const KeyMask keys = load_mask(move.keys) & load_mask(back_keys[move.direction]);
      // No other piece can enter the source, so a whole shape counts as its entered cells.
      const Direction& direction = directions_[move.direction];
      const bool is_flood = layout_.metric == Metric::kPiece;
      StoredMask* cells =
          &back_move_cells_[is_flood ? move.destination
                                     : direction.edges[move.destination - direction.distance]];
      for (const int offset : is_flood ? board_class_->shape.offsets : direction.entered_offsets) {
        add_keys(keys, cells[offset]);
      }
    }
    if (is_last_of_class) return;
    has_back_sources_ = true;
    for (const Placement& source : sources) {
      const KeyMask keys = load_mask(source.keys) & new_keys;
      if (keys.is_empty()) continue;
      const std::size_t row = get_row(source.anchor);
      add_keys(keys, back_source_rows_[row]);
      if (row > 0) add_keys(keys, back_source_rows_[row - 1]);
    }
  }

 private:
  struct Direction {
    // By source: the edge of its step. Without one, the first of the cells that are never empty.
    std::vector<std::uint16_t> edges;
    std::span<const int> entered_offsets;  // Relative to the edge.
    int distance = 0;
  };

  // The most entered cells for which a step has its own loop.
  static constexpr std::size_t kMaxFixedEnteredCount = 4;

  // A piece's path from `source` to `anchor`, which a step may extend.
  struct Path {
    KeyMask keys;
    KeyMask required_keys;
    int source;
    int anchor;
  };

  // The state of a flood fill at one anchor. All members are 0 between two fills.
  struct FloodAnchor {
    StoredMask reached_keys;
    StoredMask required_keys;
    StoredMask pending_keys;  // Reached, but not yet expanded.
  };

  [[nodiscard]] std::span<SlicedMove> get_moves() {
    return std::span(moves_.storage).first(moves_.count);
  }

  [[nodiscard]] std::size_t get_row(unsigned anchor) const {
    return anchor / static_cast<unsigned>(layout_.row_stride);
  }

  [[nodiscard]] Direction create_direction(const StepAxis& axis, bool is_forward) const {
    const std::size_t cell_count = layout_.cell_by_bit.size();
    Direction direction{
        .edges = std::vector<std::uint16_t>(cell_count, cell_count),
        .entered_offsets = (is_forward ? axis.forward_cells : axis.backward_cells).offsets,
        .distance = is_forward ? axis.distance : -axis.distance};
    for (std::size_t edge = 0; edge < cell_count; ++edge) {
      if (axis.edges.has_bit(edge)) direction.edges[edge + (is_forward ? 0 : axis.distance)] = edge;
    }
    return direction;
  }

  // Returns those `keys` that are in the masks of all `offsets` from `cells`.
  static HWY_INLINE KeyMask intersect_cells(KeyMask keys, const StoredMask* cells,
                                            const auto& offsets) {
    for (const int offset : offsets) keys = keys & load_mask(cells[offset]);
    return keys;
  }

  // Returns the keys in which the legal step from `anchor` enters a cell of the back move, or may
  // pass the source of an identical piece's back move, whose reverse it then precedes.
  [[nodiscard]] HWY_INLINE KeyMask find_conflicts(std::size_t direction_index, int anchor,
                                                  const auto& entered_offsets) const {
    KeyMask keys = has_back_sources_ && direction_index == kDownDirection
                       ? load_mask(back_source_rows_[get_row(anchor)])
                       : create_empty_mask();
    const StoredMask* cells = &back_move_cells_[directions_[direction_index].edges[anchor]];
    for (const int offset : entered_offsets) keys = keys | load_mask(cells[offset]);
    return keys;
  }

  // Appends the legal moves that add one step to get_path(0) to get_path(path_count - 1).
  template <typename GetPath>
  HWY_INLINE void append_steps(std::size_t path_count, std::size_t direction_index,
                               GetPath get_path) {
    const Direction& direction = directions_[direction_index];
    if (direction.distance == 0) return;
    const StoredMask* empty_cells = decoder_.get_empty_cells();
    const std::uint16_t* edges = direction.edges.data();
    SlicedMove* const first = moves_.reserve_elements(path_count);
    dispatch_count<1, kMaxFixedEnteredCount>(
        direction.entered_offsets.size(), [&](auto count) NEROLI_INLINE_LAMBDA {
          const auto offsets = copy_if_constant(direction.entered_offsets.data(), count);
          SlicedMove* end = first;
          for (std::size_t index = 0; index < path_count; ++index) {
            const Path path = get_path(index);
            const KeyMask keys =
                intersect_cells(path.keys, empty_cells + edges[path.anchor], offsets);
            store_mask(keys, end->keys);
            end->destination = static_cast<int>(index);  // Until the next loop.
            end += keys.is_empty() ? 0 : 1;
          }
          SlicedMove* output = first;
          for (const SlicedMove& move : std::span(first, end)) {
            const Path path = get_path(move.destination);
            KeyMask keys = load_mask(move.keys);
            const KeyMask required_keys =
                keys & (path.required_keys | find_conflicts(direction_index, path.anchor, offsets));
            // Only a longer move can be required where its first step is not.
            if (layout_.metric == Metric::kStep) keys = required_keys;
            store_mask(keys, output->keys);
            store_mask(required_keys, output->required_keys);
            output->source = path.source;
            output->destination = path.anchor + direction.distance;
            output->direction = direction_index;
            output += keys.is_empty() ? 0 : 1;
          }
          moves_.count += output - first;
        });
  }

  // The moves stay listed, because record_back_moves needs the cells that a back move passes.
  void omit_non_stop_moves() {
    for (SlicedMove& move : get_moves()) {
      if (board_class_->non_stop_anchors.has_bit(move.destination))
        store_mask(create_empty_mask(), move.required_keys);
    }
  }

  // A later step of a move can enter the cells of its source.
  HWY_INLINE void toggle_sources(std::span<const Placement> sources, const KeyMask& movable_keys) {
    for (const Placement& source : sources) {
      const KeyMask keys = load_mask(source.keys) & movable_keys;
      if (!keys.is_empty()) decoder_.toggle_piece(*board_class_, source.anchor, keys);
    }
  }

  // Extends each run of moves in one direction by a step, which appends another such run.
  void extend_slides() {
    for (std::size_t first = 0, end = 0; first < moves_.count; first = end) {
      const std::size_t direction = moves_.storage[first].direction;
      while (end < moves_.count && moves_.storage[end].direction == direction) ++end;
      append_steps(end - first, direction, [&](std::size_t index) NEROLI_INLINE_LAMBDA {
        const SlicedMove& move = moves_.storage[first + index];
        return Path{load_mask(move.keys), load_mask(move.required_keys), move.source,
                    move.destination};
      });
    }
  }

  HWY_INLINE void reach_anchor(int anchor, const KeyMask& keys, const KeyMask& required_keys) {
    FloodAnchor& state = flood_anchors_[anchor];
    if (load_mask(state.pending_keys).is_empty()) flood_queue_.push_back(anchor);
    add_keys(keys, state.reached_keys);
    add_keys(required_keys, state.required_keys);
    add_keys(keys, state.pending_keys);
  }

  // Replaces the first steps by one move per destination, with a flood fill from all sources.
  void flood_moves(std::span<const Placement> sources) {
    flood_queue_.clear();
    for (const Placement& source : sources) {
      store_mask(load_mask(source.keys), flood_anchors_[source.anchor].reached_keys);
    }
    for (const SlicedMove& move : get_moves()) {
      reach_anchor(move.destination, load_mask(move.keys), load_mask(move.required_keys));
    }
    for (std::size_t index = 0; index < flood_queue_.size(); ++index) {
      const int anchor = flood_queue_[index];
      FloodAnchor& state = flood_anchors_[anchor];
      const KeyMask pending_keys = load_mask(state.pending_keys);
      store_mask(create_empty_mask(), state.pending_keys);
      for (std::size_t direction_index = 0; direction_index < kDirectionCount; ++direction_index) {
        const Direction& direction = directions_[direction_index];
        const std::size_t edge = direction.edges[anchor];
        if (edge == flood_anchors_.size()) continue;
        const int destination = anchor + direction.distance;
        const KeyMask keys = intersect_cells(
            pending_keys.remove_keys(load_mask(flood_anchors_[destination].reached_keys)),
            decoder_.get_empty_cells() + edge, direction.entered_offsets);
        if (keys.is_empty()) continue;
        reach_anchor(destination, keys,
                     keys & (load_mask(state.required_keys) |
                             find_conflicts(direction_index, anchor, direction.entered_offsets)));
      }
    }
    for (const Placement& source : sources) {
      StoredMask& keys = flood_anchors_[source.anchor].reached_keys;
      store_mask(load_mask(keys) ^ load_mask(source.keys), keys);
    }
    moves_.count = 0;
    for (const int anchor : flood_queue_) {
      FloodAnchor& state = flood_anchors_[anchor];
      if (load_mask(state.reached_keys).is_empty()) continue;
      SlicedMove& move = *moves_.reserve_elements(1);
      store_mask(load_mask(state.reached_keys), move.keys);
      store_mask(load_mask(state.required_keys), move.required_keys);
      move.source = sources.front().anchor;
      move.destination = anchor;
      move.direction = 0;
      ++moves_.count;
      store_mask(create_empty_mask(), state.reached_keys);
      store_mask(create_empty_mask(), state.required_keys);
    }
  }

  StoredMask back_move_keys_{};  // The keys that have a back move.
  const BoardLayout& layout_;
  SlicedDecoder& decoder_;
  const BoardClass* board_class_ = nullptr;
  std::vector<std::array<Direction, kDirectionCount>> class_directions_;
  const Direction* directions_ = nullptr;  // Of board_class_.
  AppendBuffer<SlicedMove> moves_;

  // By cell: the keys whose back move may enter it. All empty unless has_back_moves_.
  std::vector<StoredMask> back_move_cells_;
  // By row: the keys whose back move is of the current class, with a source in that row or the
  // next. All empty unless has_back_sources_.
  std::vector<StoredMask> back_source_rows_;
  bool has_back_moves_ = false;
  bool has_back_sources_ = false;

  std::vector<FloodAnchor> flood_anchors_;
  std::vector<int> flood_queue_;
};

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
