#include "search/moves/key_batch.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <functional>
#include <numeric>
#include <type_traits>

#include "search/keys/key_array.h"
#include "search/moves/key_packing.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/moves/key_batch.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "search/moves/simd_rows-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

// toggle_prefix_hash for two-word keys. Returns the new prefixes.
HWY_INLINE WordVector toggle_prefix_hashes(WordVector low_words, WordVector prefixes) {
  return prefixes ^
         hn::ShiftRight<64 - kPrefixHashWidth>(hn::ShiftRight<kUnhashedBitCount>(low_words) *
                                               broadcast_word(kWordHashMultiplier));
}

// Precondition: `keys` is a whole number of vectors of two-word keys.
void split_word_pairs(std::span<const KeyWord> keys, ColumnView columns) {
  visit_vectors<1>(keys.size() / 2, [&](std::size_t row) NEROLI_INLINE_LAMBDA {
    WordVector low_words;
    WordVector prefixes;
    hn::LoadInterleaved2(kWordTag, &keys[2 * row], low_words, prefixes);
    store_words(low_words, columns.get_column(0) + row);
    store_words(toggle_prefix_hashes(low_words, prefixes), columns.get_column(1) + row);
  });
}

void join_word_pairs(ColumnView columns, std::size_t row_count, KeyWord* keys) {
  visit_vectors<1>(row_count, [&](std::size_t row) NEROLI_INLINE_LAMBDA {
    const WordVector low_words = load_words(columns.get_column(0) + row);
    hn::StoreInterleaved2(low_words,
                          toggle_prefix_hashes(low_words, load_words(columns.get_column(1) + row)),
                          kWordTag, keys + (2 * row));
  });
}

// Returns the bits that are not equal in all rows. Also reads padding rows.
KeyWord find_varying_bits(const KeyWord* column, std::size_t row_count) {
  const WordVector first = broadcast_word(column[0]);
  WordVector bits = hn::Zero(kWordTag);
  visit_vectors<4>(row_count, [&](std::size_t row) NEROLI_INLINE_LAMBDA {
    bits |= load_words(column + row) ^ first;
  });
  std::array<KeyWord, kWordLaneCount> lanes;
  store_words(bits, lanes.data());
  return std::reduce(lanes.begin(), lanes.end(), KeyWord{0}, std::bit_or());
}

}  // namespace neroli::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neroli {

constexpr std::size_t kMaxLaneCount = 8;

HWY_EXPORT(split_word_pairs);
HWY_EXPORT(join_word_pairs);
HWY_EXPORT(find_varying_bits);

KeyBatch::KeyBatch(std::size_t key_word_count, std::size_t max_key_count)
    : key_word_count_(key_word_count),
      key_columns_(key_word_count + 1, max_key_count),
      varying_bits_(key_word_count) {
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
    std::size_t first_row = 0;
    if (key_word_count_ == 2) {
      first_row = key_count_ / kMaxLaneCount * kMaxLaneCount;
      HWY_DYNAMIC_DISPATCH(split_word_pairs)(keys.first(2 * first_row), columns);
    }
    specialize_word_count<8>(key_word_count_, [=, key_count = key_count_](auto word_count) {
      for (std::size_t row = first_row; row < key_count; ++row) {
        const auto key = keys.subspan(row * word_count, word_count);
        for (std::size_t word = 0; word < word_count; ++word) {
          columns.get_column(word)[row] = key[word];
        }
        columns.get_column(word_count - 1)[row] ^= compute_prefix_hash(key);
      }
    });
  }
  for (std::size_t word = 0; word < key_word_count_; ++word) {
    KeyWord* end = columns.get_column(word) + key_count_;
    std::fill_n(end, -key_count_ % kRowMultiple, end[-1]);
    varying_bits_[word] =
        HWY_DYNAMIC_DISPATCH(find_varying_bits)(columns.get_column(word), key_count_);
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
  const KeyWord* parents = keys_.data();
  const KeyWord* parent_prefixes = get_key_column(key_word_count_ - 1);
  specialize_word_count<8>(key_word_count_, [=](auto word_count) {
    const auto build_keys = [=](auto changed_word_count) {
      for (std::size_t row = 0; row < row_count; ++row) {
        KeyWord* key = output + (row * word_count);
        std::memcpy(key, parents + (parent_indices[row] * word_count),
                    word_count * sizeof(KeyWord));
        key[word_count - 1] = parent_prefixes[parent_indices[row]];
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

void KeyBatch::append_word_pairs(ColumnView columns, std::size_t row_count) {
  KeyWord* output = successors_.reserve_words(2 * (row_count + kMaxLaneCount));
  HWY_DYNAMIC_DISPATCH(join_word_pairs)(columns, row_count, output);
  successors_.commit_words(2 * row_count);
}

std::span<const KeyWord> KeyBatch::remove_known_successors(std::size_t count,
                                                           const DuplicateFilter& filter) {
  KeyWord* indices = known_indices_.reserve_words(count);
  const std::size_t known_count =
      filter.remove_known_keys(successors_.get_words().last(count * key_word_count_), indices);
  successors_.truncate_words(successors_.get_size() - (known_count * key_word_count_));
  return {indices, known_count};
}

}  // namespace neroli
#endif
