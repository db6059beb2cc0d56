#include "search/key_batch.h"

#include <algorithm>
#include <cstring>
#include <type_traits>

#include "search/key_packing.h"

namespace neroli {
namespace {

// Calls `function` with `word_count`, as a compile-time constant for the common values.
template <typename Function>
void dispatch_word_count(std::size_t word_count, Function function) {
  switch (word_count) {
    case 2:
      return function(std::integral_constant<std::size_t, 2>{});
    case 4:
      return function(std::integral_constant<std::size_t, 4>{});
    case 8:
      return function(std::integral_constant<std::size_t, 8>{});
    default:
      return function(word_count);
  }
}

}  // namespace

KeyBatch::KeyBatch(std::size_t key_word_count, std::size_t max_key_count)
    : key_word_count_(key_word_count),
      key_columns_(key_word_count, max_key_count),
      successor_columns_(key_word_count, 0) {
  successors_.reserve_words(0);
  goal_keys_.reserve_words(0);
}

void KeyBatch::load_keys(std::span<const KeyWord> keys) {
  keys_ = keys;
  key_count_ = keys.size() / key_word_count_;
  successors_.clear();
  goal_keys_.clear();
  const ColumnView columns = key_columns_.get_view();
  if (key_word_count_ == 1) {
    std::ranges::copy(keys, columns.words);
  } else {
    unhashed_keys_.clear();
    unhashed_keys_.append_words(keys);
    dispatch_word_count(key_word_count_, [&, key_count = key_count_](auto word_count) {
      KeyWord* key = unhashed_keys_.get_words().data();
      for (std::size_t row = 0; row < key_count; ++row, key += word_count) {
        toggle_prefix_hash(std::span(key, word_count));
        for (std::size_t word = 0; word < word_count; ++word) {
          columns.get_column(word)[row] = key[word];
        }
      }
    });
  }
  for (std::size_t word = 0; word < key_word_count_; ++word) {
    KeyWord* end = columns.get_column(word) + key_count_;
    std::fill_n(end, -key_count_ % kRowMultiple, end[-1]);
  }
}

void KeyBatch::add_goal(std::size_t index) {
  if (index >= key_count_) return;
  goal_keys_.append_words(keys_.subspan(index * key_word_count_, key_word_count_));
}

void KeyBatch::assemble_successors(std::span<const KeyWord> records,
                                   std::span<const std::size_t> changed_word_indices) {
  KeyWord* output = successors_.reserve_words(records.size() * key_word_count_);
  const KeyWord* parents = unhashed_keys_.get_words().data();
  const ColumnView columns = successor_columns_.get_view();
  dispatch_word_count(key_word_count_, [=](auto word_count) {
    for (std::size_t row = 0; row < records.size(); ++row) {
      std::memcpy(output + (row * word_count),
                  parents + ((records[row] & kParentIndexMask) * word_count),
                  word_count * sizeof(KeyWord));
    }
    for (const std::size_t word : changed_word_indices) {
      const KeyWord* column = columns.get_column(word);
      for (std::size_t row = 0; row < records.size(); ++row) {
        output[(row * word_count) + word] = column[row];
      }
    }
    for (std::size_t row = 0; row < records.size(); ++row) {
      toggle_prefix_hash(std::span(output + (row * word_count), word_count));
    }
  });
}

}  // namespace neroli
