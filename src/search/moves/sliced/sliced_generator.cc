// The move generator for a bit-sliced BoardLayout. Its unit is a mask with one bit per key of the
// batch. It tests each step of each placement that occurs in the batch once, for all keys, so its
// cost depends on how much the keys differ, and hardly on the size of the board.

#include <array>
#include <bit>
#include <memory>
#include <span>

#include "base/bits.h"
#include "search/keys/duplicate_filter.h"
#include "search/moves/board/board_layout.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/moves/sliced/sliced_generator.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "search/moves/goal_search-inl.h"
#include "search/moves/sliced/sliced_decoder-inl.h"
#include "search/moves/sliced/sliced_encoder-inl.h"
#include "search/moves/sliced/sliced_moves-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {
namespace {

class SlicedGenerator final : public MoveGenerator {
 public:
  explicit SlicedGenerator(const BoardLayout& layout)
      : decoder_(layout),
        move_finder_(layout, decoder_),
        layout_(layout),
        has_one_empty_cell_(layout.count_empty_cells() == 1),
        batch_(layout.key_word_count, layout.prefix_hash, kMaskKeyCount),
        encoder_(layout),
        goal_search_(layout.goal_tree) {}

  [[nodiscard]] std::size_t get_max_batch_size() const override { return kMaskKeyCount; }

  [[nodiscard]] bool can_omit_successors() const override { return true; }
  void set_previous_depth(const DuplicateFilter* filter) override { previous_depth_ = filter; }

  void set_successor_sink(std::size_t word_limit, const SuccessorSink& sink) override {
    successor_word_limit_ = word_limit;
    successor_sink_ = sink;
  }

  // A pass moves one piece, or makes the steps into the only empty cell.
  [[nodiscard]] std::size_t get_max_pass_move_count() const override {
    return std::max(kDirectionCount,
                    layout_.metric == Metric::kStep ? 0 : layout_.count_empty_cells());
  }

  std::span<const KeyWord> find_goal_keys(std::span<const KeyWord> keys) override {
    batch_.load_keys(keys);
    decoder_.decode_keys(batch_);
    find_goals();
    return batch_.get_expansion().goal_keys;
  }

  Expansion expand_keys(std::span<const KeyWord> keys) override {
    find_goal_keys(keys);
    move_finder_.start_batch();
    for (std::size_t index = layout_.classes.size(); index-- > 0;) move_class(index);
    return batch_.get_expansion();
  }

 private:
  [[nodiscard]] HWY_INLINE KeyMask test_goal(const BoardGoal& goal) const {
    KeyMask keys = load_mask(decoder_.get_all_keys());
    for (const BoardGoal::Placement& placement : goal.placements) {
      KeyMask placed_keys = create_empty_mask();
      for (const std::size_t class_index : placement.class_indices) {
        for (const Placement& piece : decoder_.get_placements(class_index)) {
          if (placement.anchors.has_bit(piece.anchor))
            placed_keys = placed_keys | load_mask(piece.keys);
        }
      }
      keys = keys & placed_keys;
      if (keys.is_empty()) return keys;
    }
    visit_bits(goal.empty_cells.words, [&](std::size_t cell) HWY_ATTR {
      keys = keys & load_mask(decoder_.get_empty_cells()[cell]);
    });
    return keys;
  }

  void find_goals() {
    goal_search_.find_goals(
        [&](std::size_t index, StoredMask& keys)
            HWY_ATTR { store_mask(test_goal(layout_.goal_conditions[index]), keys); },
        [&](std::size_t word, int bit) { batch_.add_goal((bit * kMaskWordCount) + word); });
  }

  void move_class(std::size_t class_index) {
    const BoardClass& board_class = layout_.classes[class_index];
    move_finder_.start_class(class_index);
    const auto move_each_source = [&](std::size_t field_index,
                                      std::span<const Placement> sources) HWY_ATTR {
      for (std::size_t index = sources.size(); index-- > 0;) {
        move_piece({class_index, field_index, sources.subspan(index, 1)});
      }
    };
    if (has_one_empty_cell_ && !board_class.empty_cell_fields.empty()) {
      move_piece({class_index, 0, decoder_.get_placements(class_index)});
    } else if (board_class.rank_fields.empty()) {
      move_each_source(0, decoder_.get_placements(class_index));
    }
    for (std::size_t field_index = board_class.rank_fields.size(); field_index-- > 0;) {
      const std::span<const Placement> sources = decoder_.get_placements(class_index, field_index);
      if (layout_.metric != Metric::kPiece || layout_.get_empty_cell_fields().empty()) {
        move_piece({class_index, field_index, sources});
      } else {
        move_each_source(field_index, sources);
      }
    }
  }

  void move_piece(const MovingPiece& piece) {
    const std::span<SlicedMove> moves = move_finder_.find_moves(piece.sources);
    if (moves.empty()) return;
    if (const auto successors = batch_.get_expansion().successors;
        successors.size() >= successor_word_limit_) [[unlikely]] {
      successor_sink_(successors);
      batch_.clear_successors();
    }
    const std::size_t row_count = encoder_.append_successors(piece, moves, batch_);
    if (previous_depth_ == nullptr || row_count == 0) return;
    const std::span<const KeyWord> back_rows =
        batch_.remove_known_successors(row_count, *previous_depth_);
    if (back_rows.empty() || has_one_empty_cell_) return;
    std::array<StoredMask, kDirectionCount> back_keys{};
    encoder_.collect_keys(back_rows, back_keys);
    const bool is_last_of_class =
        piece.field_index == 0 && !layout_.classes[piece.class_index].rank_fields.empty();
    move_finder_.record_back_moves(piece.sources, is_last_of_class, back_keys);
  }

  SlicedDecoder decoder_;
  SlicedMoveFinder move_finder_;
  const BoardLayout& layout_;
  bool has_one_empty_cell_;  // Then the metric is `step`, and no two moves commute.
  KeyBatch batch_;
  SlicedEncoder encoder_;
  GoalSearch goal_search_;
  const DuplicateFilter* previous_depth_ = nullptr;
  std::size_t successor_word_limit_ = ~std::size_t{0};
  SuccessorSink successor_sink_;
};

}  // namespace

std::unique_ptr<MoveGenerator> create_sliced_generator_for_target(const BoardLayout& layout) {
  return std::make_unique<SlicedGenerator>(layout);
}

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neroli {

HWY_EXPORT(create_sliced_generator_for_target);

std::unique_ptr<MoveGenerator> create_sliced_generator(const BoardLayout& layout) {
  return HWY_DYNAMIC_DISPATCH(create_sliced_generator_for_target)(layout);
}

}  // namespace neroli
#endif
