#pragma once

#include <cstddef>
#include <span>

#include "search/column_array.h"
#include "search/key_buffer.h"
#include "search/position_space.h"

namespace neroli {

// The bits of a move record that hold the index of the parent key in its batch.
inline constexpr KeyWord kParentIndexMask = 0xFFFF;

// The input and output of one expand_keys call. Converts between arrays of keys and the form that
// the vector code uses: one column per key word, without the prefix hash.
class KeyBatch {
 public:
  // Columns are padded to a multiple of this many rows with copies of the last key.
  static constexpr std::size_t kRowMultiple = 64;

  KeyBatch(std::size_t key_word_count, std::size_t max_key_count);

  // Starts a batch with no successors and no goals. `keys` must outlive the batch.
  // Precondition: `keys` has 1 to max_key_count keys.
  void load_keys(std::span<const KeyWord> keys);

  [[nodiscard]] std::size_t get_key_count() const { return key_count_; }
  [[nodiscard]] const KeyWord* get_key_column(std::size_t word_index) const {
    return key_columns_.get_view().get_column(word_index);
  }

  // Records that the key at `index` satisfies the goal. Ignores the padding rows.
  void add_goal(std::size_t index);

  // Returns one column per key word for `count` successors, with padding rows as in ColumnArray
  // but not aligned. The caller fills the columns that differ from the parents' keys.
  ColumnView reserve_successors(std::size_t count) {
    if (key_word_count_ == 1) {
      return {successors_.reserve_words(count + ColumnArray::kPaddingRowCount), 0};
    }
    successor_columns_.reserve_rows(count);
    return successor_columns_.get_view();
  }

  // Appends one successor per element of `records`: the parent's key, with the reserved columns'
  // values in the words of `changed_word_indices`.
  void commit_successors(std::span<const KeyWord> records,
                         std::span<const std::size_t> changed_word_indices) {
    if (key_word_count_ > 1) assemble_successors(records, changed_word_indices);
    successors_.commit_words(records.size() * key_word_count_);
  }

  [[nodiscard]] MoveGenerator::Expansion get_expansion() const {
    return {successors_.get_words(), goal_keys_.get_words()};
  }

 private:
  void assemble_successors(std::span<const KeyWord> records,
                           std::span<const std::size_t> changed_word_indices);

  std::size_t key_word_count_;
  std::size_t key_count_ = 0;
  std::span<const KeyWord> keys_;
  KeyBuffer unhashed_keys_;
  ColumnArray key_columns_;
  ColumnArray successor_columns_;
  KeyBuffer successors_;
  KeyBuffer goal_keys_;
};

}  // namespace neroli
