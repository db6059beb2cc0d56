// The move generator for LaneLayout. It finds the legal moves with one byte per position, where a
// table lookup is a byte shuffle, and then expands them to one word per successor.

#define HWY_WANT_AVX3_DL

#include <algorithm>
#include <array>
#include <bit>
#include <memory>
#include <ranges>
#include <type_traits>
#include <vector>

#include "search/moves/key_batch.h"
#include "search/moves/lane/lane_layout.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/moves/lane/lane_generator.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "search/moves/goal_search-inl.h"
#include "search/moves/lane/lane_bytes-inl.h"
#include "search/moves/simd_rows-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {
namespace {

// One pass over a group's tables handles this many byte vectors.
constexpr std::size_t kSliceBlockCount = 2;
constexpr std::size_t kSliceWordCount = kSliceBlockCount * kWordLaneCount;
using Slice = std::array<WordVector, kSliceBlockCount>;

// A lot with many cells gets smaller batches, so that the cells' columns stay in the cache.
std::size_t choose_batch_size(const LaneLayout& layout) {
  constexpr std::size_t kMinBatchSize = 256;
  constexpr std::size_t kCellByteLimit = 256 << 10;
  return std::clamp(std::bit_floor(kCellByteLimit / (2 * (layout.shared_cell_count + 1))),
                    kMinBatchSize, kMaxColumnKeyCount);
}

// Handles the groups from the least significant to the most. Once a move leads back to the previous
// depth, it omits the moves of the other groups that commute with that one (docs/keys.md).
class LaneGenerator final : public MoveGenerator {
 public:
  explicit LaneGenerator(const LaneLayout& layout)
      : layout_(layout),
        max_batch_size_(choose_batch_size(layout)),
        // A cache line staggers the cells' cache sets.
        cell_word_count_((2 * max_batch_size_ / 8) + 8),
        batch_(layout.key_word_count, layout.prefix_hash, max_batch_size_),
        goal_search_(layout.goal_tree),
        rows_(kRowColumnCount, 4 * max_batch_size_),
        key_bytes_(key_byte_storage_.reserve_words(layout.key_word_count * 8 * kColumnWordCount)),
        is_always_covered_(layout.shared_cell_count),
        states_(state_storage_.reserve_words(layout.groups.size() * kColumnWordCount)),
        cells_(cell_storage_.reserve_words(layout.shared_cell_count * cell_word_count_)) {}

  [[nodiscard]] std::size_t get_max_batch_size() const override { return max_batch_size_; }

  [[nodiscard]] bool can_omit_successors() const override { return true; }
  void set_previous_depth(const DuplicateFilter* filter) override { previous_depth_ = filter; }

  std::span<const KeyWord> find_goal_keys(std::span<const KeyWord> keys) override {
    batch_.load_keys(keys);
    word_count_ = hwy::DivCeil(batch_.get_key_count(), 8 * kSliceWordCount) * kSliceWordCount;
    decode_keys();
    find_goals();
    return batch_.get_expansion().goal_keys;
  }

  Expansion expand_keys(std::span<const KeyWord> keys) override {
    find_goal_keys(keys);
    std::fill_n(has_parent_.begin(), word_count_, 0);
    const std::size_t constant_count =
        std::ranges::find_if_not(
            layout_.groups,
            [&](const LaneGroup& group) { return batch_.is_constant(group.field); }) -
        layout_.groups.begin();
    for (std::size_t index = layout_.groups.size(); index-- > 0;) {
      const KeyField field = layout_.groups[index].field;
      if (!find_moves(index)) continue;
      const std::size_t row_count =
          expand_rows(BitIterator<1>{}, rows_, Constant<kRowColumnCount>{}, collect_moves(field));
      if (row_count == 0) continue;
      append_successors(field, row_count);
      // The moves of the leading constant groups end far from the batch and the filter's keys.
      if (previous_depth_ == nullptr || index < constant_count) continue;
      const auto parent_rows = batch_.remove_known_successors(row_count, *previous_depth_);
      if (!parent_rows.empty()) record_parents(index, parent_rows);
    }
    return batch_.get_expansion();
  }

 private:
  // The columns of rows_: a set of next states, the key word with their field, and the key's index.
  enum RowColumn : std::uint8_t { kSetColumn, kKeyColumn, kIndexColumn, kRowColumnCount };

  using ByteColumn = std::array<KeyWord, kColumnWordCount>;

  [[nodiscard]] KeyWord* get_states(std::size_t group_index) const {
    return states_ + (group_index * kColumnWordCount);
  }
  // Each cell has two interleaved byte columns. For each slice: whether a piece covers the cell,
  // then whether the move back to the recorded parent enters it.
  static constexpr std::size_t kParentPathOffset = kSliceWordCount;

  // Fills the states and the cells. A constant group has one state in the whole batch.
  HWY_NOINLINE void decode_keys() {
    std::ranges::fill(is_always_covered_, 0);
    for (std::size_t index = 0; index < layout_.groups.size(); ++index) {
      const LaneGroup& group = layout_.groups[index];
      if (!batch_.is_constant(group.field)) continue;
      const KeyWord state = batch_.read_first_value(group.field);
      std::fill_n(get_states(index), word_count_, hn::GetLane(broadcast_byte(state)));
      for (const SharedCell& cell : group.shared_cells) {
        is_always_covered_[cell.index] |= cell.is_covered.bytes[state];
      }
    }
    for (std::size_t index = 0; index < layout_.shared_cell_count; ++index) {
      const WordVector is_covered = broadcast_byte(is_always_covered_[index]);
      KeyWord* words = cells_ + (index * cell_word_count_);
      for (const KeyWord* end = words + (2 * word_count_); words < end;
           words += kParentPathOffset) {
        for (std::size_t block = 0; block < kSliceBlockCount; ++block, words += kWordLaneCount) {
          store_words(is_covered, words);
          store_words(hn::Zero(kWordTag), words + kParentPathOffset);
        }
      }
    }
    for (std::size_t word = 0; word < layout_.key_word_count; ++word) {
      for (std::size_t offset = 0; offset < word_count_; offset += kWordLaneCount) {
        split_bytes(batch_.get_key_column(word) + (8 * offset), get_key_bytes(word, 0) + offset);
      }
    }
    for (std::size_t index = 0; index < layout_.groups.size(); ++index) {
      if (!batch_.is_constant(layout_.groups[index].field)) decode_group(index);
    }
  }

  // Returns the byte column that has `bit` of a key word.
  [[nodiscard]] KeyWord* get_key_bytes(std::size_t word_index, int bit) const {
    return key_bytes_ + (((8 * word_index) + (bit / 8)) * kColumnWordCount);
  }

  // Fills the group's states, and marks the cells that it covers.
  HWY_NOINLINE void decode_group(std::size_t group_index) {
    const std::span<const SharedCell> shared_cells = layout_.groups[group_index].shared_cells;
    const KeyField field = layout_.groups[group_index].field;
    // The field is in one or two bytes.
    const KeyWord* low_bytes = get_key_bytes(field.word_index, field.shift);
    const KeyWord* high_bytes =
        get_key_bytes(field.word_index, std::bit_width(field.get_word_mask()) - 1);
    const int shift = field.shift % 8;
    const WordVector low_mask = broadcast_byte(field.value_mask & (0xFF >> shift));
    const WordVector high_mask = broadcast_byte(field.value_mask) ^ low_mask;
    KeyWord* const cells = cells_;
    const std::size_t cell_word_count = cell_word_count_;
    for (std::size_t offset = 0; offset < word_count_; offset += kSliceWordCount) {
      Slice states;
      for (std::size_t block = 0; block < kSliceBlockCount; ++block) {
        const std::size_t word = offset + (block * kWordLaneCount);
        states[block] = (shift_right(load_words(low_bytes + word), shift) & low_mask) |
                        (shift_left(load_words(high_bytes + word), 8 - shift) & high_mask);
        store_words(states[block], get_states(group_index) + word);
      }
      for (const SharedCell& cell : shared_cells) {
        KeyWord* words = cells + (cell.index * cell_word_count) + (2 * offset);
        for (std::size_t block = 0; block < kSliceBlockCount; ++block, words += kWordLaneCount) {
          store_words(load_words(words) | look_up_states(cell.is_covered, states[block]), words);
        }
      }
    }
  }

  // Fills moves_, or returns false if it is certain that the group cannot move.
  bool find_moves(std::size_t group_index) {
    const LaneGroup& group = layout_.groups[group_index];
    unsigned possible_moves = (1U << group.state_count) - 1;
    tested_cells_.clear();
    if (batch_.is_constant(group.field)) {
      const KeyWord state = batch_.read_first_value(group.field);
      possible_moves = read_state_set(group.moves, state);
      for (const SharedCell& cell : group.shared_cells) {
        if (is_always_covered_[cell.index] != 0) {
          possible_moves &= ~read_state_set(cell.entering_moves, state);
        }
      }
      if (possible_moves == 0) return false;
      for (const SharedCell& cell : group.shared_cells) {
        if ((read_state_set(cell.entering_moves, state) & possible_moves) != 0) {
          tested_cells_.push_back(&cell);
        }
      }
    } else {
      for (const SharedCell& cell : group.shared_cells) tested_cells_.push_back(&cell);
    }
    if (possible_moves > 0xFF) {
      test_cells<2>(group_index, possible_moves);
    } else {
      test_cells<1>(group_index, possible_moves);
    }
    return true;
  }

  // Fills moves_ with those `possible_moves` that tested_cells_ allow. They are all in the first
  // kHalfCount halves. A move never enters a cell that its own group covers, so the covered cells
  // need not exclude that group.
  template <std::size_t kHalfCount>
  HWY_NOINLINE void test_cells(std::size_t group_index, unsigned possible_moves) {
    const LaneGroup& group = layout_.groups[group_index];
    const std::span<const SharedCell* const> tested_cells = tested_cells_;
    for (std::size_t offset = 0; offset < word_count_; offset += kSliceWordCount) {
      Slice states;
      std::array<Slice, 2> blocked;
      std::array<Slice, 2> required;
      for (std::size_t block = 0; block < kSliceBlockCount; ++block) {
        const std::size_t word = offset + (block * kWordLaneCount);
        states[block] = load_words(get_states(group_index) + word);
        for (std::size_t half = 0; half < 2; ++half) {
          blocked[half][block] = broadcast_byte(~possible_moves >> (8 * half));
          required[half][block] = hn::Not(load_words(&has_parent_[word]));
        }
      }
      for (const SharedCell* cell : tested_cells) {
        const KeyWord* words = cells_ + (cell->index * cell_word_count_) + (2 * offset);
        for (std::size_t block = 0; block < kSliceBlockCount; ++block, words += kWordLaneCount) {
          for (std::size_t half = 0; half < kHalfCount; ++half) {
            const WordVector entering = look_up_states(cell->entering_moves[half], states[block]);
            blocked[half][block] |= entering & load_words(words);
            required[half][block] |= entering & load_words(words + kParentPathOffset);
          }
        }
      }
      for (std::size_t block = 0; block < kSliceBlockCount; ++block) {
        for (std::size_t half = 0; half < 2; ++half) {
          const WordVector moves = half < kHalfCount
                                       ? look_up_states(group.moves[half], states[block])
                                       : hn::Zero(kWordTag);
          store_words(hn::AndNot(blocked[half][block], moves & required[half][block]),
                      &moves_[half][offset + (block * kWordLaneCount)]);
        }
      }
    }
  }

  // Records one parent for each key of `parent_rows` that has none yet.
  HWY_NOINLINE void record_parents(std::size_t group_index, std::span<const KeyWord> parent_rows) {
    // Two byte columns: the halves of a set that contains only the state of one parent.
    alignas(64) std::array<ByteColumn, 2> parent_sets;
    for (ByteColumn& column : parent_sets) std::fill_n(column.begin(), word_count_, 0);
    const std::span low_bytes = std::as_writable_bytes(std::span(parent_sets[0]));
    const std::span high_bytes = std::as_writable_bytes(std::span(parent_sets[1]));
    const ColumnView rows = rows_.get_view();
    for (const KeyWord row : parent_rows | std::views::reverse) {
      const KeyWord set = rows.get_column(kSetColumn)[row];
      const std::size_t offset = kByteOffsets[rows.get_column(kIndexColumn)[row]];
      low_bytes[offset] = static_cast<std::byte>(set & -set);
      high_bytes[offset] = static_cast<std::byte>((set & -set) >> 8);
    }
    const std::span<const SharedCell> shared_cells = layout_.groups[group_index].shared_cells;
    KeyWord* const parent_paths = cells_ + kParentPathOffset;
    const std::size_t cell_word_count = cell_word_count_;
    for (std::size_t offset = 0; offset < word_count_; offset += kSliceWordCount) {
      Slice low;
      Slice high;
      Slice states;
      for (std::size_t block = 0; block < kSliceBlockCount; ++block) {
        const std::size_t word = offset + (block * kWordLaneCount);
        const WordVector had_parent = load_words(&has_parent_[word]);
        low[block] = hn::AndNot(had_parent, load_words(&parent_sets[0][word]));
        high[block] = hn::AndNot(had_parent, load_words(&parent_sets[1][word]));
        store_words(had_parent | find_nonzero_bytes(low[block] | high[block]), &has_parent_[word]);
        states[block] = load_words(get_states(group_index) + word);
      }
      for (const SharedCell& cell : shared_cells) {
        if (!cell.is_in_earlier_group) continue;
        KeyWord* words = parent_paths + (cell.index * cell_word_count) + (2 * offset);
        for (std::size_t block = 0; block < kSliceBlockCount; ++block, words += kWordLaneCount) {
          const WordVector entering =
              (low[block] & look_up_states(cell.entering_moves[0], states[block])) |
              (high[block] & look_up_states(cell.entering_moves[1], states[block]));
          store_words(load_words(words) | find_nonzero_bytes(entering), words);
        }
      }
    }
  }

  // One vector of `keys` has eight blocks: bit b of each byte belongs to block b.
  void test_condition(const LaneGoal& goal, StoredMask& keys) {
    for (std::size_t block = 0; block * kBlockKeyCount < batch_.get_key_count(); ++block) {
      WordVector all_hold = broadcast_byte(KeyWord{1} << (block % 8));
      for (const std::vector<StateCondition>& clause : goal) {
        WordVector any_holds = hn::Zero(kWordTag);
        for (const StateCondition& condition : clause) {
          any_holds |= look_up_states(
              condition.table,
              load_words(get_states(condition.group_index) + (block * kWordLaneCount)));
        }
        all_hold &= any_holds;
      }
      KeyWord* words = &keys.words[block / 8 * kWordLaneCount];
      store_words(load_words(words) | all_hold, words);
    }
  }

  void find_goals() {
    static_assert(kMaxColumnKeyCount <= kMaskKeyCount);
    goal_search_.find_goals([&](std::size_t index, StoredMask& keys)
                                HWY_ATTR { test_condition(layout_.goal_conditions[index], keys); },
                            [&](std::size_t word, std::size_t bit) {
                              const std::size_t block = (word / kWordLaneCount * 8) + (bit % 8);
                              batch_.add_goal((block * kBlockKeyCount) +
                                              (bit / 8 * kWordLaneCount) + (word % kWordLaneCount));
                            });
  }

  // Writes one row per key for which moves_ is not empty. Returns the row count.
  HWY_NOINLINE std::size_t collect_moves(KeyField field) {
    const std::size_t key_count = batch_.get_key_count();
    const KeyWord* keys = batch_.get_key_column(field.word_index);
    const KeyWord* indices = batch_.get_index_column();
    const ColumnView rows = rows_.get_view();
    std::size_t row_count = 0;
    for (std::size_t row = 0; row < key_count; row += kBlockKeyCount) {
      WordVector low = load_words(&moves_[0][row / 8]);
      WordVector high = load_words(&moves_[1][row / 8]);
      if (key_count - row < kBlockKeyCount) {
        const WordVector is_valid = select_first_bytes(key_count - row);
        low &= is_valid;
        high &= is_valid;
      }
      if (hn::AllFalse(kWordTag, is_nonzero(low | high))) continue;
      HWY_UNROLL(8)
      for (int byte = 0; byte < 8; ++byte) {
        const WordVector set =
            (hn::ShiftRightSame(low, 8 * byte) & broadcast_word(0xFF)) |
            (hn::ShiftLeft<8>(hn::ShiftRightSame(high, 8 * byte)) & broadcast_word(0xFF00));
        const LaneSelection selection(is_nonzero(set));
        const std::size_t offset = row + (byte * kWordLaneCount);
        selection.store_lanes(load_words(keys + offset), rows.get_column(kKeyColumn) + row_count);
        selection.store_lanes(load_words(indices + offset),
                              rows.get_column(kIndexColumn) + row_count);
        selection.store_lanes(set, rows.get_column(kSetColumn) + row_count);
        row_count += selection.get_count();
      }
    }
    return row_count;
  }

  // Appends, for each row, its key with the lowest state of its set in `field`.
  HWY_NOINLINE void append_successors(KeyField field, std::size_t row_count) {
    const ColumnView rows = rows_.get_view();
    const bool is_wide = layout_.key_word_count > 1;
    KeyWord* output =
        is_wide ? rows.get_column(kKeyColumn) : batch_.append_narrow_successors(row_count);
    const WordVector word_mask = broadcast_word(field.get_word_mask());
    for (std::size_t row = 0; row < row_count; row += kWordLaneCount) {
      const WordVector set = load_words(rows.get_column(kSetColumn) + row);
      const WordVector state = count_bits(hn::AndNot(set, set - broadcast_word(1)));
      const WordVector key = hn::AndNot(word_mask, load_words(rows.get_column(kKeyColumn) + row));
      store_words(key | shift_left(state, field.shift), output + row);
    }
    if (is_wide) {
      batch_.append_wide_successors({rows.get_column(kIndexColumn), row_count},
                                    {&field.word_index, 1}, rows.skip_columns(kKeyColumn));
    }
  }

  const LaneLayout& layout_;
  std::size_t max_batch_size_;
  std::size_t cell_word_count_;
  KeyBatch batch_;
  GoalSearch goal_search_;
  const DuplicateFilter* previous_depth_ = nullptr;
  ColumnArray rows_;
  KeyBuffer key_byte_storage_;
  KeyWord* key_bytes_;  // One byte column per byte of the key.
  std::vector<std::uint8_t>
      is_always_covered_;  // By shared cell: 0xFF if a constant group covers it.
  std::vector<const SharedCell*> tested_cells_;
  KeyBuffer state_storage_;
  KeyBuffer cell_storage_;
  KeyWord* states_;             // One byte column per group.
  KeyWord* cells_;              // cell_word_count_ words per shared cell.
  std::size_t word_count_ = 0;  // The words of a byte column that this batch uses, in whole slices.
  alignas(64) std::array<ByteColumn, 2> moves_{};  // The halves of the current group's next states.
  alignas(64) ByteColumn has_parent_{};
};

}  // namespace

std::unique_ptr<MoveGenerator> create_lane_generator(const LaneLayout& layout) {
  return std::make_unique<LaneGenerator>(layout);
}

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neroli {

HWY_EXPORT(create_lane_generator);

std::unique_ptr<MoveGenerator> create_generator(const LaneLayout& layout) {
  return HWY_DYNAMIC_DISPATCH(create_lane_generator)(layout);
}

}  // namespace neroli
#endif
