// The move generator for LaneLayout. It finds the legal moves with one byte per position, where a
// table lookup is a byte shuffle, and then expands them to one word per successor.

#define HWY_WANT_AVX3_DL

#include <array>
#include <memory>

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
        rows_(2, 4 * kMaxBatchSize),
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
      const std::size_t row_count = expand_set_rows<1, 2>(rows_, collect_moves(index));
      append_successors(layout_.groups[index].field, row_count);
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

  // Writes one row per key in which the group can move: the set of its next states, and the key if
  // that is one word, or else the key's index. Returns the row count.
  HWY_NOINLINE std::size_t collect_moves(std::size_t group_index) {
    const std::size_t key_count = batch_.get_key_count();
    const KeyWord* payloads =
        layout_.key_word_count == 1 ? batch_.get_key_column(0) : kIndices.data();
    const KeyWord* low_moves = get_moves(group_index, 0, 0);
    const KeyWord* high_moves = get_moves(group_index, 1, 0);
    KeyWord* const set_column = rows_.get_view().get_column(0);
    KeyWord* const payload_column = rows_.get_view().get_column(1);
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
        store_compressed(set, can_move, set_column + row_count);
        store_compressed(load_words(payloads + row + (byte * kWordLaneCount)), can_move,
                         payload_column + row_count);
        row_count += hn::CountTrue(kWordTag, can_move);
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

  // Appends, for each row, its key with the lowest state of its set in `field`.
  HWY_NOINLINE void append_successors(KeyField field, std::size_t row_count) {
    const KeyWord* sets = rows_.get_view().get_column(0);
    const KeyWord* payloads = rows_.get_view().get_column(1);
    KeyWord* output = batch_.reserve_successors(row_count).get_column(field.word_index);
    const KeyWord* keys = payloads;
    if (layout_.key_word_count > 1) {
      gather_parent_words(payloads, row_count, batch_.get_key_column(field.word_index), output);
      keys = output;
    }
    const WordVector word_mask = broadcast_word(field.get_word_mask());
    for (std::size_t row = 0; row < row_count; row += kWordLaneCount) {
      const WordVector set = load_words(sets + row);
      const WordVector state = hn::PopulationCount(hn::AndNot(set, set - broadcast_word(1)));
      store_words(hn::AndNot(word_mask, load_words(keys + row)) | shift_left(state, field.shift),
                  output + row);
    }
    batch_.commit_successors({payloads, row_count}, {&field.word_index, 1});
  }

  alignas(64) static constexpr auto kIndices = [] {
    std::array<KeyWord, kMaxBatchSize> indices{};
    for (std::size_t index = 0; index < indices.size(); ++index) indices[index] = index;
    return indices;
  }();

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
