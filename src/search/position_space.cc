#include "search/moves/position_space.h"
#include "puzzle/position.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "search/moves/board/board_layout.h"
#include "search/moves/board/weighted_generator.h"
#include "search/moves/key_packing.h"
#include "search/moves/lane/lane_layout.h"

namespace neroli {
namespace {

// A straight move takes the piece's foremost cell to an empty cell, which with the direction
// identifies the move. On n anchors, a shape of k cells covers at least n + k - 1 cells, so a piece
// has at most one destination per empty cell.
std::size_t compute_max_move_count(const Puzzle& puzzle) {
  std::size_t piece_count = 0;
  std::size_t empty_count =
      puzzle.terrain.size() - std::ranges::count(puzzle.terrain, Terrain::kWall);
  for (const PieceClass& piece_class : puzzle.classes) {
    piece_count += piece_class.pieces.size();
    empty_count -= piece_class.pieces.size() * piece_class.shape.size();
  }
  if (puzzle.metric == Metric::kStep) return 4 * std::min(piece_count, empty_count);
  if (puzzle.metric == Metric::kSlide) return 4 * empty_count;
  return std::min(piece_count, 4 * empty_count) * empty_count;
}

template <typename Layout>
class LayoutSpace : public PositionSpace {
 public:
  LayoutSpace(const Puzzle& puzzle, Layout layout)
      : layout_(std::move(layout)),
        metric_(puzzle.metric),
        max_move_count_(compute_max_move_count(puzzle)),
        start_(get_start_position(puzzle)) {}

  [[nodiscard]] std::size_t get_key_word_count() const override { return layout_.key_word_count; }

  [[nodiscard]] Key encode_position(const Position& position) const override {
    Key key(layout_.key_word_count);
    layout_.write_key(position, key);
    layout_.prefix_hash.toggle_hash(key);
    return key;
  }

  [[nodiscard]] Position decode_key(std::span<const KeyWord> key) const override {
    Key fields(key.begin(), key.end());
    layout_.prefix_hash.toggle_hash(fields);
    return layout_.read_position(fields);
  }

  [[nodiscard]] Key get_start_key() const override { return encode_position(start_); }

  // A step changes the parity of the sum of the rows and columns of all anchors.
  [[nodiscard]] bool is_bipartite() const override { return metric_ == Metric::kStep; }

  [[nodiscard]] std::size_t get_max_move_count() const override { return max_move_count_; }

  [[nodiscard]] Key find_smallest_position(std::span<const KeyWord> keys) const override {
    const std::size_t word_count = layout_.key_word_count;
    Position smallest = decode_key(keys.first(word_count));
    for (std::size_t offset = word_count; offset < keys.size(); offset += word_count) {
      Position position = decode_key(keys.subspan(offset, word_count));
      if (position < smallest) smallest = std::move(position);
    }
    return encode_position(smallest);
  }

  [[nodiscard]] std::unique_ptr<MoveGenerator> create_move_generator() const override {
    return create_generator(layout_);
  }

 private:
  Layout layout_;
  Metric metric_;
  std::size_t max_move_count_;
  Position start_;
};

class WeightedSpace final : public LayoutSpace<BoardLayout> {
 public:
  WeightedSpace(const Puzzle& puzzle, const BoardLayout& layout, Reduction reduction)
      : LayoutSpace(puzzle, layout),
        reduction_(std::move(reduction)),
        reduced_layout_(layout),
        table_(apply_reduction(reduction_, reduced_layout_)) {}

  [[nodiscard]] const Reduction* get_reduction() const override { return &reduction_; }

  void replace_implicit_keys(std::span<KeyWord> keys) const override {
    neroli::replace_implicit_keys(reduced_layout_, table_, keys);
  }

  [[nodiscard]] std::unique_ptr<MoveGenerator> create_move_generator() const override {
    return create_weighted_generator(reduced_layout_, table_);
  }

 private:
  Reduction reduction_;
  BoardLayout reduced_layout_;
  WeightTable table_;
};

}  // namespace

std::shared_ptr<const PositionSpace> create_position_space(const Puzzle& puzzle,
                                                           int word_bit_limit) {
  if (std::optional<LaneLayout> layout = plan_lane_layout(puzzle, word_bit_limit)) {
    return std::make_shared<LayoutSpace<LaneLayout>>(puzzle, std::move(*layout));
  }
  return std::make_shared<LayoutSpace<BoardLayout>>(puzzle,
                                                    plan_board_layout(puzzle, word_bit_limit));
}

std::shared_ptr<const PositionSpace> create_weighted_space(const Puzzle& puzzle,
                                                           int word_bit_limit) {
  if (plan_lane_layout(puzzle, word_bit_limit)) return nullptr;
  BoardLayout layout = plan_board_layout(puzzle, word_bit_limit);
  std::optional<Reduction> reduction = find_reduction(puzzle, layout.piece_anchors);
  if (!reduction) return nullptr;
  return std::make_shared<WeightedSpace>(puzzle, layout, std::move(*reduction));
}

}  // namespace neroli
