#include "search/moves/position_space.h"
#include "puzzle/position.h"

#include <optional>
#include <utility>

#include "search/moves/board/board_batch_decoder.h"
#include "search/moves/board/board_layout.h"
#include "search/moves/board/weighted_generator.h"
#include "search/moves/group/sliced_group_generator.h"
#include "search/moves/group/tile_generator.h"
#include "search/moves/key_packing.h"
#include "search/moves/lane/lane_batch_decoder.h"
#include "search/moves/lane/lane_layout.h"

namespace neroli {
namespace {

template <typename Layout>
class LayoutSpace : public PositionSpace, public FastDecoderFactory {
 public:
  LayoutSpace(const Puzzle& puzzle, const RuleTable& rules, Layout layout)
      : layout_(std::move(layout)),
        is_bipartite_(rules.is_bipartite()),
        max_move_count_(rules.compute_max_move_count()),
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

  [[nodiscard]] bool is_bipartite() const override { return is_bipartite_; }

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

  [[nodiscard]] std::unique_ptr<BatchDecoder> create_fast_decoder(
      const DecoderRequest& request) const override {
    if constexpr (requires { create_decoder(layout_, request); })
      return create_decoder(layout_, request);
    return nullptr;
  }

 protected:
  [[nodiscard]] const Layout& get_layout() const { return layout_; }

 private:
  Layout layout_;
  bool is_bipartite_;
  std::size_t max_move_count_;
  Position start_;
};

class GroupSpace final : public LayoutSpace<BoardLayout> {
 public:
  GroupSpace(const Puzzle& puzzle, const RuleTable& rules, BoardLayout layout)
      : LayoutSpace(puzzle, rules, std::move(layout)), tables_(puzzle, rules, get_layout()) {}

  [[nodiscard]] std::unique_ptr<MoveGenerator> create_move_generator() const override {
    if (auto generator = create_tile_generator(get_layout(), tables_)) return generator;
    return create_sliced_group_generator(get_layout(), tables_, group_plan_);
  }

 private:
  GroupTables tables_;
  LazyGroupPlan group_plan_{get_layout(), tables_};
};

class WeightedSpace final : public LayoutSpace<BoardLayout> {
 public:
  WeightedSpace(const Puzzle& puzzle, const RuleTable& rules, const BoardLayout& layout,
                Reduction reduction)
      : LayoutSpace(puzzle, rules, layout),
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
  return create_position_space(puzzle, RuleTable(puzzle), word_bit_limit);
}

std::shared_ptr<const PositionSpace> create_position_space(const Puzzle& puzzle,
                                                           const RuleTable& rules,
                                                           int word_bit_limit) {
  if (std::optional<LaneLayout> layout = plan_lane_layout(puzzle, rules, word_bit_limit)) {
    return std::make_shared<LayoutSpace<LaneLayout>>(puzzle, rules, std::move(*layout));
  }
  BoardLayout layout = plan_board_layout(puzzle, rules, word_bit_limit);
  if (layout.has_groups) return std::make_shared<GroupSpace>(puzzle, rules, std::move(layout));
  return std::make_shared<LayoutSpace<BoardLayout>>(puzzle, rules, std::move(layout));
}

std::shared_ptr<const PositionSpace> create_weighted_space(const Puzzle& puzzle,
                                                           int word_bit_limit) {
  const RuleTable rules(puzzle);
  if (plan_lane_layout(puzzle, rules, word_bit_limit)) return nullptr;
  BoardLayout layout = plan_board_layout(puzzle, rules, word_bit_limit);
  std::optional<Reduction> reduction = find_reduction(puzzle, rules, layout.piece_anchors);
  if (!reduction) return nullptr;
  return std::make_shared<WeightedSpace>(puzzle, rules, layout, std::move(*reduction));
}

}  // namespace neroli
