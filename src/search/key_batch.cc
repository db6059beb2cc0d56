#include "search/key_batch.h"

#include <algorithm>
#include <cstring>
#include <numeric>
#include <type_traits>

#include "search/key_packing.h"

namespace neroli {

KeyBatch::KeyBatch(std::size_t key_word_count, std::size_t max_key_count)
    : key_word_count_(key_word_count), key_columns_(key_word_count + 1, max_key_count) {
  KeyWord* indices = key_columns_.get_view().get_column(key_word_count);
  std::iota(indices, indices + key_columns_.get_row_capacity(), 0);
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

void KeyBatch::append_wide_successors(std::span<const KeyWord> parent_indices,
                                      std::span<const std::size_t> changed_word_indices,
                                      ColumnView changed_words) {
  const std::size_t row_count = parent_indices.size();
  KeyWord* output = successors_.reserve_words(row_count * key_word_count_);
  successors_.commit_words(row_count * key_word_count_);
  const KeyWord* parents = unhashed_keys_.get_words().data();
  dispatch_word_count(key_word_count_, [=](auto word_count) {
    const auto build_keys = [=](auto changed_word_count) {
      for (std::size_t row = 0; row < row_count; ++row) {
        KeyWord* key = output + (row * word_count);
        std::memcpy(key, parents + (parent_indices[row] * word_count),
                    word_count * sizeof(KeyWord));
        for (std::size_t index = 0; index < changed_word_count; ++index) {
          key[changed_word_indices[index]] = changed_words.get_column(index)[row];
        }
      }
    };
    if (changed_word_indices.size() == 1) {
      build_keys(std::integral_constant<std::size_t, 1>{});
    } else {
      build_keys(changed_word_indices.size());
    }
    for (std::size_t row = 0; row < row_count; ++row) {
      toggle_prefix_hash(std::span(output + (row * word_count), word_count));
    }
  });
}

std::span<const KeyWord> KeyBatch::remove_cached_successors(std::size_t count,
                                                            const KeyCache& cache) {
  KeyWord* indices = cached_indices_.reserve_words(count);
  const std::size_t cached_count =
      count -
      cache.remove_cached_keys(successors_.get_words().last(count * key_word_count_), indices);
  successors_.truncate_words(successors_.get_size() - (cached_count * key_word_count_));
  return {indices, cached_count};
}

}  // namespace neroli
