// The successors of the sliced group generator while it edits them. Each lane is one key.
// Highway includes this file once per target.

#if defined(NEROLI_SEARCH_SUCCESSOR_ROWS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEROLI_SEARCH_SUCCESSOR_ROWS_INL_H
#undef NEROLI_SEARCH_SUCCESSOR_ROWS_INL_H
#else
#define NEROLI_SEARCH_SUCCESSOR_ROWS_INL_H
#endif

#include <hwy/highway.h>

#include <algorithm>
#include <span>

#include "search/moves/group/group_decoder-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

// Consecutive successors, without the prefix hash.
struct SuccessorRows {
  static constexpr KeyWord kNoRank = UINT32_MAX;

  ColumnView columns;
  std::size_t count = 0;

  [[nodiscard]] HWY_INLINE WordVector read_field(const KeyField& field, std::size_t row) const {
    return shift_right(load_words(columns.get_column(field.word_index) + row), field.shift) &
           broadcast_word(field.value_mask);
  }

  // Replaces one element of the ascending list in `fields` by `new_rank`. get_old_ranks(row)
  // returns it for a vector of rows, or kNoRank for those that stay unchanged. Ranks may repeat.
  HWY_INLINE void replace_ranks(std::span<const KeyField> fields, const auto& get_old_ranks,
                                KeyWord new_rank) const {
    const SuccessorRows rows = *this;
    const auto no_rank = to_signed(broadcast_word(kNoRank));
    visit_vectors<1>(count, [&](std::size_t row) NEROLI_INLINE_LAMBDA {
      const auto removed = to_signed(get_old_ranks(row));
      const auto added =
          hn::IfThenElse(hn::Eq(removed, no_rank), no_rank, to_signed(broadcast_word(new_rank)));
      // `rank` and `lower_rank` are consecutive elements of the list without `removed`.
      auto lower_rank = to_signed(broadcast_word(0));
      auto value = to_signed(rows.read_field(fields.front(), row));
      for (std::size_t index = 0; index < fields.size(); ++index) {
        const auto next_value = index + 1 < fields.size()
                                    ? to_signed(rows.read_field(fields[index + 1], row))
                                    : no_rank;
        const auto rank = hn::IfThenElse(hn::Lt(value, removed), value, next_value);
        const WordVector change =
            hn::BitCast(kWordTag, value ^ hn::Max(lower_rank, hn::Min(added, rank)));
        KeyWord* const words = rows.columns.get_column(fields[index].word_index) + row;
        store_words(load_words(words) ^ shift_left(change, fields[index].shift), words);
        lower_rank = rank;
        value = next_value;
      }
    });
  }

  static HWY_INLINE hn::Vec<hn::RebindToSigned<WordTag>> to_signed(WordVector words) {
    return hn::BitCast(hn::RebindToSigned<WordTag>(), words);
  }
};

// Collects rows, and moves them to the successors of a batch of up to kMaxJoinedWordCount words.
class SuccessorRowBuffer {
 public:
  // At most this many rows, and those of one call of copy_keys, lie between two tests of the limit.
  static constexpr std::size_t kFlushRowCount = 32;

  SuccessorRowBuffer(std::size_t key_word_count, KeyBatch& batch)
      : key_word_count_(key_word_count),
        batch_(batch),
        columns_(key_word_count, kFlushRowCount + kMaskKeyCount) {}

  // `sink` must outlive the batch.
  void start_batch(std::size_t word_limit, const MoveGenerator::SuccessorSink& sink) {
    word_limit_ = word_limit;
    sink_ = &sink;
    row_count_ = 0;
  }

  // Appends the rows `indices` of `parents`. The result is valid until the next call.
  // Precondition: `indices` is a result of list_mask_keys.
  HWY_INLINE SuccessorRows copy_keys(ColumnView parents, std::span<const KeyWord> indices) {
    if (row_count_ >= kFlushRowCount) flush_rows();
    const ColumnView columns{columns_.get_view().words + row_count_, columns_.get_view().stride};
    row_count_ += indices.size();
    for (std::size_t word = 0; word < key_word_count_; ++word) {
      visit_vectors<1>(indices.size(), [&](std::size_t row) NEROLI_INLINE_LAMBDA {
        store_words(hn::GatherIndex(kWordTag, parents.get_column(word),
                                    SuccessorRows::to_signed(load_words(indices.data() + row))),
                    columns.get_column(word) + row);
      });
    }
    return {columns, indices.size()};
  }

  // Returns the successors that the sink has not received.
  std::span<KeyWord> finish_batch() {
    if (row_count_ > 0) flush_rows();
    return batch_.get_expansion().successors;
  }

 private:
  void flush_rows() {
    if (const std::span successors = batch_.get_expansion().successors;
        successors.size() >= word_limit_) [[unlikely]] {
      (*sink_)(successors);
      batch_.clear_successors();
    }
    if (key_word_count_ == 1) {
      std::copy_n(columns_.get_view().words, row_count_,
                  batch_.append_narrow_successors(row_count_));
    } else {
      batch_.append_joined_successors(columns_.get_view(), row_count_);
    }
    row_count_ = 0;
  }

  std::size_t key_word_count_;
  KeyBatch& batch_;
  ColumnArray columns_;
  std::size_t row_count_ = 0;
  std::size_t word_limit_ = SIZE_MAX;
  const MoveGenerator::SuccessorSink* sink_ = nullptr;
};

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
