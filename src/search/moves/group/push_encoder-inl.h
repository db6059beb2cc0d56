// Turns a pushed group and a mask of keys into successor keys. Each lane is one key.
// Highway includes this file once per target.

#if defined(NEROLI_SEARCH_PUSH_ENCODER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEROLI_SEARCH_PUSH_ENCODER_INL_H
#undef NEROLI_SEARCH_PUSH_ENCODER_INL_H
#else
#define NEROLI_SEARCH_PUSH_ENCODER_INL_H
#endif

#include <hwy/highway.h>

#include <span>

#include "search/moves/group/group_decoder-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

class PushEncoder {
 public:
  // At most this many rows, and those of one call of add_moves, lie between two tests of the limit.
  static constexpr std::size_t kFlushRowCount = 128;

  PushEncoder(const BoardLayout& layout, const GroupTables& tables, const GroupPlan& plan,
              KeyBatch& batch)
      : layout_(layout),
        tables_(tables),
        plan_(plan),
        batch_(batch),
        columns_(layout.key_word_count, kFlushRowCount + kMaskKeyCount) {}

  // `sink` must outlive the batch.
  void start_batch(std::size_t word_limit, const MoveGenerator::SuccessorSink& sink) {
    word_limit_ = word_limit;
    sink_ = &sink;
    row_count_ = 0;
  }

  // Appends a successor of each of `keys`, in which the pieces on `placements` have moved by
  // `distance`. Returns their count. Precondition: no piece ends where a later one starts.
  HWY_NOINLINE std::size_t add_moves(std::span<const std::uint16_t> placements, int distance,
                                     const KeyMask& keys) {
    if (row_count_ >= kFlushRowCount) flush_rows();
    const std::span indices = list_mask_keys(keys, indices_);
    store_words(broadcast_word(0), &indices_[indices.size()]);
    const ColumnView rows{columns_.get_view().words + row_count_, columns_.get_view().stride};
    const std::size_t count = indices.size();
    for (std::size_t word = 0; word < layout_.key_word_count; ++word) {
      const KeyWord* const parents = batch_.get_key_column(word);
      visit_vectors<1>(count, [&](std::size_t row) NEROLI_INLINE_LAMBDA {
        store_words(hn::GatherIndex(kWordTag, parents, to_signed(load_words(indices.data() + row))),
                    rows.get_column(word) + row);
      });
    }
    for (const std::uint16_t placement : placements) {
      const auto [kind_index, anchor] = plan_.placements[placement];
      for (const std::size_t class_index : plan_.kinds[kind_index].class_indices) {
        const GroupTables::Class& table = tables_.classes[class_index];
        const std::span<const KeyField> fields = layout_.classes[class_index].rank_fields;
        const GroupTables::Anchor& start = table.anchors[anchor];
        const GroupTables::Anchor& end = table.anchors[anchor + distance];
        if (table.has_sorted_list) {
          replace_ranks(fields, start.rank, end.rank, rows, count);
        } else {
          toggle_bits(fields.empty() ? start.key_bits : fields.front().get_word_mask(), start, end,
                      rows, count);
        }
      }
    }
    row_count_ += count;
    return count;
  }

  // Moves the buffered rows to the batch's successors.
  void flush_rows() {
    if (row_count_ == 0) return;
    if (const std::span successors = batch_.get_expansion().successors;
        successors.size() >= word_limit_) [[unlikely]] {
      (*sink_)(successors);
      batch_.clear_successors();
    }
    if (layout_.key_word_count == 1) {
      std::copy_n(columns_.get_view().words, row_count_,
                  batch_.append_narrow_successors(row_count_));
    } else {
      batch_.append_joined_successors(columns_.get_view(), row_count_);
    }
    row_count_ = 0;
  }

 private:
  using SignedTag = hn::RebindToSigned<WordTag>;
  using SignedVector = hn::Vec<SignedTag>;

  static HWY_INLINE SignedVector to_signed(WordVector words) {
    return hn::BitCast(SignedTag(), words);
  }

  // Changes the rows whose bits `test_mask` are those of `start`.
  static HWY_INLINE void toggle_bits(KeyWord test_mask, GroupTables::Anchor start,
                                     GroupTables::Anchor end, ColumnView rows, std::size_t count) {
    KeyWord* const start_column = rows.get_column(start.word_index);
    KeyWord* const end_column = rows.get_column(end.word_index);
    const WordVector start_bits = broadcast_word(start.key_bits);
    visit_vectors<1>(count, [&](std::size_t row) NEROLI_INLINE_LAMBDA {
      const WordVector words = load_words(start_column + row);
      const RowMask is_member = hn::Eq(words & broadcast_word(test_mask), start_bits);
      const WordVector end_bits = hn::IfThenElseZero(is_member, broadcast_word(end.key_bits));
      const WordVector cleared = words ^ hn::IfThenElseZero(is_member, start_bits);
      if (start_column == end_column) return store_words(cleared ^ end_bits, start_column + row);
      store_words(cleared, start_column + row);
      store_words(load_words(end_column + row) ^ end_bits, end_column + row);
    });
  }

  // Changes the rows whose ascending list in `fields` has `old_rank`.
  static HWY_INLINE void replace_ranks(std::span<const KeyField> fields, KeyWord old_rank,
                                       KeyWord new_rank, ColumnView rows, std::size_t count) {
    const SignedVector infinity = to_signed(broadcast_word(UINT32_MAX));
    visit_vectors<1>(count, [&](std::size_t row) NEROLI_INLINE_LAMBDA {
      const auto read_rank = [&](const KeyField& field) NEROLI_INLINE_LAMBDA {
        return to_signed(
            shift_right(load_words(rows.get_column(field.word_index) + row), field.shift) &
            broadcast_word(field.value_mask));
      };
      SignedVector removed = infinity;
      for (const KeyField& field : fields) {
        const SignedVector rank = read_rank(field);
        removed = hn::IfThenElse(hn::Eq(rank, to_signed(broadcast_word(old_rank))), rank, removed);
      }
      const SignedVector added =
          hn::IfThenElse(hn::Eq(removed, infinity), infinity, to_signed(broadcast_word(new_rank)));
      SignedVector lower_rank = hn::Zero(SignedTag());
      SignedVector value = read_rank(fields.front());
      for (std::size_t index = 0; index < fields.size(); ++index) {
        const SignedVector next_value =
            index + 1 < fields.size() ? read_rank(fields[index + 1]) : infinity;
        const SignedVector rank = hn::IfThenElse(hn::Lt(value, removed), value, next_value);
        const WordVector change =
            hn::BitCast(kWordTag, value ^ hn::Max(lower_rank, hn::Min(added, rank)));
        KeyWord* const words = rows.get_column(fields[index].word_index) + row;
        store_words(load_words(words) ^ shift_left(change, fields[index].shift), words);
        lower_rank = rank;
        value = next_value;
      }
    });
  }

  const BoardLayout& layout_;
  const GroupTables& tables_;
  const GroupPlan& plan_;
  KeyBatch& batch_;
  ColumnArray columns_;  // Successors without the prefix hash.
  std::size_t row_count_ = 0;
  KeyIndexArray indices_{};
  std::size_t word_limit_ = SIZE_MAX;
  const MoveGenerator::SuccessorSink* sink_ = nullptr;
};

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
