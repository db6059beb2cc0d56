// The move generator for LaneLayout. It finds the legal moves with one byte per position, where a
// table lookup is a byte shuffle, and then expands them to one word per successor.

#define HWY_WANT_AVX3_DL

#include <array>
#include <memory>
#include <type_traits>

#include "search/key_batch.h"
#include "search/lane_layout.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/lane_generator.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "search/simd_rows-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {
namespace {

constexpr std::size_t kMaxBatchSize = 256;

// A byte vector describes a block of eight vectors of keys: byte b of lane l belongs to the key in
// lane l of vector b. So converting between bytes and words moves no data between lanes.
constexpr std::size_t kBlockKeyCount = 8 * kWordLaneCount;

// A slice is the keys that one pass over the tables handles, as this many byte vectors.
constexpr std::size_t kSliceBlockCount = 2;
constexpr std::size_t kSliceKeyCount = kSliceBlockCount * kBlockKeyCount;
constexpr std::size_t kSliceWordCount = kSliceBlockCount * kWordLaneCount;

HWY_INLINE WordVector look_up_states(const StateTable& table, WordVector states) {
#if HWY_TARGET == HWY_SCALAR
  KeyWord bytes = 0;
  for (int shift = 0; shift < 64; shift += 8) {
    bytes |= KeyWord{table.bytes[(hn::GetLane(states) >> shift) % kMaxStateCount]} << shift;
  }
  return broadcast_word(bytes);
#else
  const hn::Repartition<std::uint8_t, WordTag> byte_tag;
  return hn::BitCast(kWordTag, hn::TableLookupBytes(hn::LoadDup128(byte_tag, table.bytes.data()),
                                                    hn::BitCast(byte_tag, states)));
#endif
}

class LaneGenerator final : public MoveGenerator {
 public:
  explicit LaneGenerator(const LaneLayout& layout)
      : layout_(layout),
        batch_(layout.key_word_count, kMaxBatchSize),
        rows_(3, 4 * kMaxBatchSize),
        states_(state_storage_.reserve_words(layout.groups.size() * kColumnWordCount)),
        moves_(move_storage_.reserve_words(layout.groups.size() * 2 * kColumnWordCount)),
        is_occupied_(occupancy_storage_.reserve_words(layout.shared_cell_count * kSliceWordCount)) {
  }

  [[nodiscard]] std::size_t get_max_batch_size() const override { return kMaxBatchSize; }

  Expansion expand_keys(std::span<const KeyWord> keys) override {
    batch_.load_keys(keys);
    for (std::size_t row = 0; row < batch_.get_key_count(); row += kSliceKeyCount) {
      decode_slice(row);
      find_moves(row);
    }
    for (std::size_t row = 0; row < batch_.get_key_count(); row += kBlockKeyCount) find_goals(row);
    for (std::size_t index = 0; index < layout_.groups.size(); ++index) {
      if (layout_.key_word_count == 1) {
        append_successors<2>(index);
      } else {
        append_successors<3>(index);
      }
    }
    return batch_.get_expansion();
  }

 private:
  using Slice = std::array<WordVector, kSliceBlockCount>;

  static constexpr std::size_t kColumnWordCount = kMaxBatchSize / 8;

  [[nodiscard]] KeyWord* get_states(std::size_t group_index, std::size_t row) const {
    return states_ + (group_index * kColumnWordCount) + (row / 8);
  }
  [[nodiscard]] KeyWord* get_moves(std::size_t group_index, std::size_t half,
                                   std::size_t row) const {
    return moves_ + (((2 * group_index) + half) * kColumnWordCount) + (row / 8);
  }

  // Fills the states of the slice that starts at `row`, and is_occupied_.
  HWY_NOINLINE void decode_slice(std::size_t row) {
    KeyWord* const is_occupied = is_occupied_;
    const std::size_t word_count = layout_.shared_cell_count * kSliceWordCount;
    for (std::size_t offset = 0; offset < word_count; offset += kWordLaneCount) {
      store_words(hn::Zero(kWordTag), is_occupied + offset);
    }
    for (std::size_t index = 0; index < layout_.groups.size(); ++index) {
      const LaneGroup& group = layout_.groups[index];
      const KeyField field = group.field;
      const KeyWord* keys = batch_.get_key_column(field.word_index) + row;
      Slice states;
      for (std::size_t block = 0; block < kSliceBlockCount; ++block) {
        states[block] = hn::Zero(kWordTag);
        HWY_UNROLL(8)
        for (int shift = 0; shift < 64; shift += 8, keys += kWordLaneCount) {
          states[block] |= hn::ShiftLeftSame(
              shift_right(load_words(keys), field.shift) & broadcast_word(field.value_mask), shift);
        }
        store_words(states[block], get_states(index, row) + (block * kWordLaneCount));
      }
      for (const SharedCell& cell : std::span(group.shared_cells)) {
        KeyWord* words = is_occupied + (cell.index * kSliceWordCount);
        for (std::size_t block = 0; block < kSliceBlockCount; ++block, words += kWordLaneCount) {
          store_words(load_words(words) | look_up_states(cell.is_covered, states[block]), words);
        }
      }
    }
  }

  // Fills the legal moves of the slice that starts at `row`. A move never enters a cell that its
  // own group covers, so the occupancy need not exclude that group.
  HWY_NOINLINE void find_moves(std::size_t row) {
    for (std::size_t index = 0; index < layout_.groups.size(); ++index) {
      const LaneGroup& group = layout_.groups[index];
      Slice states;
      std::array<Slice, 2> moves;
      for (std::size_t block = 0; block < kSliceBlockCount; ++block) {
        states[block] = load_words(get_states(index, row) + (block * kWordLaneCount));
        for (std::size_t half = 0; half < 2; ++half) {
          moves[half][block] = look_up_states(group.moves[half], states[block]);
        }
      }
      for (const SharedCell& cell : group.shared_cells) {
        const KeyWord* words = is_occupied_ + (cell.index * kSliceWordCount);
        for (std::size_t block = 0; block < kSliceBlockCount; ++block) {
          const WordVector is_occupied = load_words(words + (block * kWordLaneCount));
          for (std::size_t half = 0; half < 2; ++half) {
            moves[half][block] =
                hn::AndNot(is_occupied & look_up_states(cell.blocked_moves[half], states[block]),
                           moves[half][block]);
          }
        }
      }
      for (std::size_t block = 0; block < kSliceBlockCount; ++block) {
        for (std::size_t half = 0; half < 2; ++half) {
          store_words(moves[half][block], get_moves(index, half, row) + (block * kWordLaneCount));
        }
      }
    }
  }

  void find_goals(std::size_t row) {
    WordVector is_goal = hn::Zero(kWordTag);
    for (const LaneGoal& goal : layout_.goals) {
      WordVector all_hold = broadcast_word(~KeyWord{0});
      for (const std::vector<StateCondition>& clause : goal) {
        WordVector any_holds = hn::Zero(kWordTag);
        for (const StateCondition& condition : clause) {
          any_holds |=
              look_up_states(condition.table, load_words(get_states(condition.group_index, row)));
        }
        all_hold &= any_holds;
      }
      is_goal |= all_hold;
    }
    if (hn::AllFalse(kWordTag, is_nonzero(is_goal))) return;
    std::array<KeyWord, kWordLaneCount> flags;
    store_words(is_goal, flags.data());
    for (std::size_t index = 0; index < kBlockKeyCount; ++index) {
      if (((flags[index % kWordLaneCount] >> (index / kWordLaneCount * 8)) & 1) != 0) {
        batch_.add_goal(row + index);
      }
    }
  }

  // Writes one row per key in which the group can move: the set of its next states, the key word
  // with the group's field, and for a wide key its index. Returns the row count.
  template <std::size_t kColumnCount>
  HWY_NOINLINE std::size_t collect_moves(std::size_t group_index) {
    const std::size_t key_count = batch_.get_key_count();
    const std::array<const KeyWord*, 2> sources{
        batch_.get_key_column(layout_.groups[group_index].field.word_index),
        batch_.get_index_column()};
    const KeyWord* low_moves = get_moves(group_index, 0, 0);
    const KeyWord* high_moves = get_moves(group_index, 1, 0);
    const ColumnView rows = rows_.get_view();
    std::size_t row_count = 0;
    for (std::size_t row = 0; row < key_count; row += kBlockKeyCount) {
      WordVector low = load_words(low_moves + (row / 8));
      WordVector high = load_words(high_moves + (row / 8));
      if (key_count - row < kBlockKeyCount) {
        const WordVector is_valid = select_first_bytes(key_count - row);
        low &= is_valid;
        high &= is_valid;
      }
      HWY_UNROLL(8)
      for (int byte = 0; byte < 8; ++byte) {
        const WordVector set =
            (hn::ShiftRightSame(low, 8 * byte) & broadcast_word(0xFF)) |
            (hn::ShiftLeft<8>(hn::ShiftRightSame(high, 8 * byte)) & broadcast_word(0xFF00));
        const RowMask can_move = is_nonzero(set);
        for (std::size_t column = 1; column < kColumnCount; ++column) {
          store_compressed(load_words(sources[column - 1] + row + (byte * kWordLaneCount)),
                           can_move, rows.get_column(column) + row_count);
        }
        row_count += store_compressed(set, can_move, rows.get_column(0) + row_count);
      }
    }
    return row_count;
  }

  // Returns 0xFF for the first `key_count` keys of a block. Precondition: it has more keys.
  static HWY_INLINE WordVector select_first_bytes(std::size_t key_count) {
    const KeyWord full_bytes = (KeyWord{1} << (key_count / kWordLaneCount * 8)) - 1;
    return hn::IfThenElse(hn::FirstN(kWordTag, key_count % kWordLaneCount),
                          broadcast_word((full_bytes << 8) | 0xFF), broadcast_word(full_bytes));
  }

  template <std::size_t kColumnCount>
  HWY_NOINLINE void append_successors(std::size_t group_index) {
    const std::size_t row_count =
        expand_set_rows<1>(rows_, std::integral_constant<std::size_t, kColumnCount>{},
                           collect_moves<kColumnCount>(group_index));
    const ColumnView rows = rows_.get_view();
    const KeyField field = layout_.groups[group_index].field;
    constexpr bool kIsWide = kColumnCount == 3;
    KeyWord* output = kIsWide ? rows.get_column(1) : batch_.append_narrow_successors(row_count);
    const WordVector word_mask = broadcast_word(field.get_word_mask());
    for (std::size_t row = 0; row < row_count; row += kWordLaneCount) {
      const WordVector set = load_words(rows.get_column(0) + row);
      const WordVector state = hn::PopulationCount(hn::AndNot(set, set - broadcast_word(1)));
      const WordVector key = hn::AndNot(word_mask, load_words(rows.get_column(1) + row));
      store_words(key | shift_left(state, field.shift), output + row);
    }
    if (kIsWide) {
      batch_.append_wide_successors({rows.get_column(2), row_count}, {&field.word_index, 1},
                                    rows.skip_columns(1));
    }
  }

  const LaneLayout& layout_;
  KeyBatch batch_;
  ColumnArray rows_;
  KeyBuffer state_storage_;
  KeyBuffer move_storage_;
  KeyBuffer occupancy_storage_;
  KeyWord* states_;       // By group: one byte per key of the batch.
  KeyWord* moves_;        // By group and half of a StateSetTable: one byte per key of the batch.
  KeyWord* is_occupied_;  // By shared cell: one byte per key of the current slice.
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
