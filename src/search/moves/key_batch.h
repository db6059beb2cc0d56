#pragma once

#include <cstddef>
#include <span>

#include "search/keys/duplicate_filter.h"
#include "search/keys/key_buffer.h"
#include "search/moves/column_array.h"
#include "search/moves/key_packing.h"
#include "search/moves/position_space.h"

namespace neroli {

// The input and output of one expand_keys call. Converts between arrays of keys and the form that
// the vector code uses: one column per key word, without the prefix hash.
class KeyBatch {
 public:
  // Columns are padded to a multiple of this many rows with copies of the last key.
  static constexpr std::size_t kRowMultiple = 64;
  // Up to this width, vector code converts between keys and columns.
  static constexpr std::size_t kMaxJoinedWordCount = 4;

  // `prefix_hash` must outlive the batch.
  KeyBatch(std::size_t key_word_count, const PrefixHash& prefix_hash, std::size_t max_key_count);

  // Starts a batch with no successors and no goals. `keys` must outlive the batch.
  // Precondition: `keys` has 1 to max_key_count keys.
  void load_keys(std::span<const KeyWord> keys);

  [[nodiscard]] std::size_t get_key_count() const { return key_count_; }
  [[nodiscard]] const KeyWord* get_key_column(std::size_t word_index) const {
    return key_columns_.get_view().get_column(word_index);
  }

  [[nodiscard]] ColumnView get_key_columns() const { return key_columns_.get_view(); }

  // Returns the bits of the field's value that are not equal in all keys.
  [[nodiscard]] KeyWord get_varying_bits(const KeyField& field) const {
    return field.read_value(varying_bits_);
  }
  [[nodiscard]] bool is_constant(const KeyField& field) const {
    return get_varying_bits(field) == 0;
  }
  [[nodiscard]] KeyWord read_first_value(const KeyField& field) const {
    return (get_key_column(field.word_index)[0] >> field.shift) & field.value_mask;
  }

  // Returns the column of row indices: 0, 1, 2 and so on.
  [[nodiscard]] const KeyWord* get_index_column() const { return get_key_column(key_word_count_); }

  // Records that the key at `index` satisfies the goal. Ignores the padding rows.
  void add_goal(std::size_t index) {
    if (index >= key_count_) return;
    const std::span<const KeyWord> rest = keys_.subspan(index * key_word_count_);
    // A copy of constant size needs no call.
    key_word_count_ == 1 ? goal_keys_.append_words(rest.first(1))
                         : goal_keys_.append_words(rest.first(key_word_count_));
  }

  // For one-word keys: returns where to write `count` more successors, and as many padding rows as
  // a ColumnArray has.
  KeyWord* append_narrow_successors(std::size_t count) {
    KeyWord* output = successors_.reserve_words(count + ColumnArray::kPaddingRowCount);
    successors_.commit_words(count);
    return output;
  }

  // For keys of 2 to kMaxJoinedWordCount words: appends one successor per row of `columns`, which
  // are all its words.
  void append_joined_successors(ColumnView columns, std::size_t row_count);

  // For keys of two or more words: appends one successor per element of `parent_indices`. It is the
  // parent's key, with word changed_word_indices[i] replaced by column i of `changed_words`.
  void append_wide_successors(std::span<const KeyWord> parent_indices,
                              std::span<const std::size_t> changed_word_indices,
                              ColumnView changed_words);

  // Removes those of the last `count` successors that are in `filter`. Returns their indices among
  // these `count`, valid until the next call.
  std::span<const KeyWord> remove_known_successors(std::size_t count,
                                                   const DuplicateFilter& filter);

  void clear_successors() { successors_.clear(); }

  [[nodiscard]] MoveGenerator::Expansion get_expansion() const {
    return {successors_.get_words(), goal_keys_.get_words()};
  }

 private:
  std::size_t key_word_count_;
  const PrefixHash& prefix_hash_;
  std::size_t key_count_ = 0;
  std::span<const KeyWord> keys_;
  ColumnArray key_columns_;
  ColumnArray term_columns_;     // For append_wide_successors: each word's term of the prefix.
  std::vector<bool> has_terms_;  // By word.
  KeyBuffer successor_terms_;
  Key varying_bits_;
  KeyBuffer successors_;
  KeyBuffer goal_keys_;
  KeyBuffer known_indices_;
};

}  // namespace neroli
