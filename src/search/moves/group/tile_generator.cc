// A key has one field per tile, with the rank of its cell. The generator does not decode it: it
// finds the empty cell, and the tile on a cell, with arithmetic on all fields at once.

#define HWY_WANT_AVX3_DL

#include "search/moves/group/tile_generator.h"

#include <algorithm>
#include <bit>

#include "search/keys/duplicate_filter.h"
#include "search/keys/key_buffer.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/moves/group/tile_generator.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "search/moves/simd_rows-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {
namespace {

class TileGenerator final : public MoveGenerator {
 public:
  TileGenerator(const BoardLayout& layout, const GroupTables& tables)
      : field_mask_(layout.classes.front().rank_fields.front().value_mask),
        field_width_(std::popcount(field_mask_)) {
    for (const BoardClass& board_class : layout.classes)
      low_bits_ |= KeyWord{1} << board_class.rank_fields.front().shift;
    const GroupTables::Class& tile = tables.classes.front();
    for (std::size_t rank = 0; rank < tile.cell_by_rank.size(); ++rank) {
      all_ranks_ ^= rank;
      add_steps(tables, rank, {kLeft, kRight}, lines_[0]);
      add_steps(tables, rank, {kDown, kUp}, lines_[1]);
    }
    for (const GroupTables::GoalTest& goal : tables.goals) add_goal(layout, tables, goal);
    // An empty result must be followed by padding too.
    goal_keys_.reserve_words(0);
  }

  [[nodiscard]] std::size_t get_max_batch_size() const override { return kMaxBatchSize; }

  [[nodiscard]] bool can_omit_successors() const override { return true; }
  void set_previous_depth(const DuplicateFilter* filter) override { previous_depth_ = filter; }

  std::span<const KeyWord> find_goal_keys(std::span<const KeyWord> keys) override {
    load_keys(keys);
    goal_keys_.clear();
    for (std::size_t index = 0; !goals_.empty() && index < keys.size(); ++index) {
      if (is_goal(keys[index], empty_ranks_[index]))
        goal_keys_.append_words(keys.subspan(index, 1));
    }
    return goal_keys_.get_words();
  }

  Expansion expand_keys(std::span<const KeyWord> keys) override {
    find_goal_keys(keys);
    successors_.clear();
    for (const Line& line : lines_) {
      write_columns(line);
      std::fill_n(is_kept_.begin(), row_count_, 0);
      std::fill_n(is_kept_.begin(), keys.size(), 1);
      if (previous_depth_ != nullptr) drop_known_lines();
      append_successors();
    }
    return {successors_.get_words(), goal_keys_.get_words()};
  }

 private:
  static constexpr std::size_t kMaxBatchSize = 512;

  // The step of one tile toward the empty cell. Each word has four bits per rank of that cell: a
  // board with over 16 cells has wide keys.
  struct Step {
    KeyWord source_ranks = 0;
    KeyWord is_legal = 0;
    KeyWord is_chained = 0;  // The tile of the previous step moves too.
  };
  using Line = std::vector<Step>;  // The moves along one axis.
  using Column = std::array<KeyWord, kMaxBatchSize>;

  // Bit r of a set stands for rank r.
  struct TileGoal {
    std::uint32_t empty_ranks = 0;
    std::vector<std::pair<int, std::uint32_t>> ranks_by_shift;
  };

  static void add_steps(const GroupTables& tables, std::size_t empty_rank,
                        std::array<Direction, 2> directions, Line& line) {
    const GroupTables::Class& tile = tables.classes.front();
    const std::size_t shift = 4 * empty_rank;
    std::size_t index = 0;
    for (const Direction direction : directions) {
      const GroupTables::Anchor* anchor = &tile.anchors[tile.cell_by_rank[empty_rank]];
      for (KeyWord is_chained = 0; ((anchor->steps >> direction) & 1) != 0; is_chained = 1) {
        anchor += tables.step_distances[direction];
        if (index == line.size()) line.emplace_back();
        Step& step = line[index++];
        step.source_ranks |= KeyWord{anchor->rank} << shift;
        step.is_legal |= KeyWord{1} << shift;
        step.is_chained |= is_chained << shift;
      }
    }
  }

  void add_goal(const BoardLayout& layout, const GroupTables& tables,
                const GroupTables::GoalTest& test) {
    const std::vector<CellIndex>& cells = tables.classes.front().cell_by_rank;
    TileGoal& goal = goals_.emplace_back();
    for (std::size_t rank = 0; rank < cells.size(); ++rank) {
      std::array<std::uint64_t, 1> zones{};
      tables.zones.add_cell(cells[rank], zones);
      if ((test.empty_zones[0] & ~zones[0]) == 0) goal.empty_ranks |= 1U << rank;
    }
    for (const auto& [pieces, anchors, field, class_index] : test.placements) {
      auto& [shift, ranks] = goal.ranks_by_shift.emplace_back();
      shift = layout.classes[class_index].rank_fields.front().shift;
      for (std::size_t rank = 0; rank < cells.size(); ++rank) {
        if (anchors[cells[rank]]) ranks |= 1U << rank;
      }
    }
  }

  [[nodiscard]] bool is_goal(KeyWord key, KeyWord empty_rank) const {
    const auto is_placed = [&](const auto& placement) {
      return ((placement.second >> ((key >> placement.first) & field_mask_)) & 1) != 0;
    };
    return std::ranges::any_of(goals_, [&](const TileGoal& goal) {
      return std::ranges::all_of(goal.ranks_by_shift, is_placed) &&
             ((goal.empty_ranks >> empty_rank) & 1) != 0;
    });
  }

  // Fills keys_ and empty_ranks_. Further rows repeat the first key.
  void load_keys(std::span<const KeyWord> keys) {
    row_count_ = std::bit_ceil(std::max(keys.size(), kWordLaneCount));
    std::fill_n(std::ranges::copy(keys, keys_.begin()).out, row_count_ - keys.size(), keys.front());
    for (std::size_t row = 0; row < row_count_; row += kWordLaneCount) {
      WordVector ranks = load_words(&keys_[row]);
      for (int count = 8; count > 0; count /= 2) ranks ^= shift_right(ranks, count * field_width_);
      store_words((ranks & broadcast_word(field_mask_)) ^ broadcast_word(all_ranks_),
                  &empty_ranks_[row]);
    }
  }

  // Returns each lane's rank in every field, and in some higher bits.
  [[nodiscard]] HWY_INLINE WordVector repeat_ranks(WordVector ranks) const {
    for (int count = 1; count <= 8; count *= 2) ranks |= shift_left(ranks, count * field_width_);
    return ranks;
  }

  // Writes one column per step. It has the successor of each key, or the key if the step is
  // illegal.
  void write_columns(const Line& line) {
    columns_.clear();
    KeyWord* const columns = columns_.reserve_words(line.size() * row_count_);
    columns_.commit_words(line.size() * row_count_);
    const WordVector low_bits = broadcast_word(low_bits_);
    const WordVector zero = hn::Zero(kWordTag);
    for (std::size_t row = 0; row < row_count_; row += kWordLaneCount) {
      const WordVector key = load_words(&keys_[row]);
      const WordVector empty_rank = load_words(&empty_ranks_[row]);
      const auto look_up = [&](KeyWord table) NEROLI_INLINE_LAMBDA {
        return hn::Shr(broadcast_word(table), hn::ShiftLeft<2>(empty_rank)) & broadcast_word(0xF);
      };
      const WordVector empty_ranks = repeat_ranks(empty_rank);
      WordVector source_ranks = zero;
      WordVector successor = key;
      std::size_t offset = row;
      for (const Step& step : line) {
        const RowMask is_chained = is_nonzero(look_up(step.is_chained));
        const WordVector target_ranks = hn::IfThenElse(is_chained, source_ranks, empty_ranks);
        source_ranks = repeat_ranks(look_up(step.source_ranks));
        // The tile's field is the lowest that borrows, because only it is 0.
        const WordVector difference = key ^ source_ranks;
        const WordVector borrows =
            shift_right(hn::AndNot(difference, difference - low_bits), field_width_ - 1) & low_bits;
        const WordVector low_bit = borrows & (zero - borrows);
        const WordVector field = shift_left(low_bit, field_width_) - low_bit;
        successor =
            hn::IfThenElse(is_chained, successor, key) ^ (field & (source_ranks ^ target_ranks));
        store_words(hn::IfThenElse(is_nonzero(look_up(step.is_legal)), successor, key),
                    columns + offset);
        offset += row_count_;
      }
    }
  }

  // The positions that differ only in the empty cell's offset on one line are mutual neighbors. So
  // if one has the previous depth, none has the next one.
  void drop_known_lines() {
    tested_keys_.clear();
    tested_keys_.append_words(columns_.get_words());
    KeyWord* const known_indices = known_indices_.reserve_words(columns_.get_size());
    const std::size_t known_count =
        previous_depth_->remove_known_keys(tested_keys_.get_words(), known_indices);
    const std::size_t row_mask = row_count_ - 1;
    for (const KeyWord index : std::span(known_indices, known_count))
      is_kept_[index & row_mask] = 0;
  }

  void append_successors() {
    const std::span<const KeyWord> columns = columns_.get_words();
    KeyWord* const output = successors_.reserve_words(columns.size());
    const std::size_t row_count = row_count_;
    std::size_t count = 0;
    for (std::size_t row = 0; row < row_count; row += kWordLaneCount) {
      const RowMask is_kept = is_nonzero(load_words(&is_kept_[row]));
      const WordVector key = load_words(&keys_[row]);
      for (std::size_t offset = row; offset < columns.size(); offset += row_count) {
        const WordVector successor = load_words(&columns[offset]);
        const LaneSelection selection(hn::And(is_kept, hn::Ne(successor, key)));
        selection.store_lanes(successor, output + count);
        count += selection.get_count();
      }
    }
    successors_.commit_words(count);
  }

  KeyWord field_mask_;
  int field_width_;
  KeyWord low_bits_ = 0;   // Of all fields.
  KeyWord all_ranks_ = 0;  // Their XOR.
  std::array<Line, 2> lines_;
  std::vector<TileGoal> goals_;
  const DuplicateFilter* previous_depth_ = nullptr;

  std::size_t row_count_ = 0;  // A power of two.
  Column keys_{};
  Column empty_ranks_{};
  Column is_kept_{};
  KeyBuffer columns_;
  KeyBuffer tested_keys_;
  KeyBuffer known_indices_;
  KeyBuffer successors_;
  KeyBuffer goal_keys_;
};

}  // namespace

std::unique_ptr<MoveGenerator> create_vector_tile_generator(const BoardLayout& layout,
                                                            const GroupTables& tables) {
  return std::make_unique<TileGenerator>(layout, tables);
}

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neroli {

HWY_EXPORT(create_vector_tile_generator);

std::unique_ptr<MoveGenerator> create_tile_generator(const BoardLayout& layout,
                                                     const GroupTables& tables) {
  const auto is_numbered_tile = [&](const BoardClass& board_class) {
    const BoardClass& first = layout.classes.front();
    return board_class.identical_pieces.count == 1 && board_class.shape.offsets.size() == 1 &&
           board_class.anchors == layout.floor && !board_class.has_non_stop_anchors &&
           board_class.horizontal.edges == first.horizontal.edges &&
           board_class.vertical.edges == first.vertical.edges;
  };
  if (!tables.is_push || layout.key_word_count > 1 || layout.count_empty_cells() != 1 ||
      !std::ranges::all_of(layout.classes, is_numbered_tile))
    return nullptr;
  return HWY_DYNAMIC_DISPATCH(create_vector_tile_generator)(layout, tables);
}

}  // namespace neroli
#endif
