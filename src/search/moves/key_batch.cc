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

#include "search/keys/simd_keys-inl.h"
#include "search/moves/simd_rows-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neroli::HWY_NAMESPACE {

// Returns the products of the low halves of the lanes.
HWY_INLINE WordVector multiply_low_halves(WordVector left, WordVector right) {
#if HWY_TARGET == HWY_SCALAR
  const WordVector low_half = broadcast_word(0xFFFFFFFF);
  return (left & low_half) * (right & low_half);
#else
  const hn::Repartition<std::uint32_t, WordTag> tag;
  return hn::MulEven(hn::BitCast(tag, left), hn::BitCast(tag, right));
#endif
}

HWY_INLINE WordVector hash_words(std::span<const PrefixHash::Segment> segments, WordVector words) {
  WordVector hash = hn::Zero(kWordTag);
  for (const auto& [first_bit, multiplier, shift] : segments) {
    const WordVector products =
        multiply_low_halves(shift_right(words, first_bit), broadcast_word(multiplier));
    hash ^= shift_right(hn::ShiftLeft<32>(products), shift);
  }
  return hash;
}

// The prefix of a key is the XOR of one term per word: the top word's fields, and the hash of each
// other word. Writes the terms of `words`, or with `accumulates` XORs them into `terms`.
void compute_terms(const PrefixHash& prefix_hash, std::size_t word_index, bool is_top_word,
                   std::span<const KeyWord> words, bool accumulates, KeyWord* terms) {
  const auto segments =
      is_top_word ? std::span<const PrefixHash::Segment>() : prefix_hash.get_segments(word_index);
  visit_vectors<1>(words.size(), [&](std::size_t row) NEROLI_INLINE_LAMBDA {
    WordVector term = load_words(words.data() + row);
    if (!is_top_word) term = hash_words(segments, term);
    store_words(accumulates ? term ^ load_words(terms + row) : term, terms + row);
  });
}

// Writes the words of `keys` to `columns`.
void split_keys(std::span<const KeyWord> keys, std::size_t key_word_count, ColumnView columns) {
  specialize_word_count<2>(key_word_count, [=](auto word_count) HWY_ATTR {
    const std::size_t key_count = keys.size() / word_count;
    std::size_t row = 0;
    if constexpr (kIsCountAtMost<decltype(word_count), KeyBatch::kMaxJoinedWordCount>) {
      for (; row + kWordLaneCount <= key_count; row += kWordLaneCount) {
        const auto words = load_key_words<word_count>(&keys[row * word_count]);
        for (std::size_t word = 0; word < word_count; ++word) {
          store_words(words[word], columns.get_column(word) + row);
        }
      }
    }
    for (; row < key_count; ++row) {
      for (std::size_t word = 0; word < word_count; ++word) {
        columns.get_column(word)[row] = keys[(row * word_count) + word];
      }
    }
  });
}

template <std::size_t kWordCount>
void join_fixed_columns(const PrefixHash& prefix_hash, ColumnView columns, std::size_t row_count,
                        KeyWord* keys) {
  std::array<std::span<const PrefixHash::Segment>, kWordCount - 1> segments;
  for (std::size_t word = 0; word + 1 < kWordCount; ++word) {
    segments[word] = prefix_hash.get_segments(word);
  }
  visit_vectors<1>(row_count, [&](std::size_t row) NEROLI_INLINE_LAMBDA {
    std::array<WordVector, kWordCount - 1> words;
    WordVector prefixes = load_words(columns.get_column(kWordCount - 1) + row);
    HWY_UNROLL(3)
    for (std::size_t word = 0; word < kWordCount - 1; ++word) {
      words[word] = load_words(columns.get_column(word) + row);
      prefixes ^= hash_words(segments[word], words[word]);
    }
    KeyWord* output = keys + (row * kWordCount);
    if constexpr (kWordCount == 2) {
      hn::StoreInterleaved2(words[0], prefixes, kWordTag, output);
    } else if constexpr (kWordCount == 3) {
      hn::StoreInterleaved3(words[0], words[1], prefixes, kWordTag, output);
    } else {
      hn::StoreInterleaved4(words[0], words[1], words[2], prefixes, kWordTag, output);
    }
  });
}

// The inverse of split_keys, which also toggles the prefix hash.
void join_columns(const PrefixHash& prefix_hash, std::size_t key_word_count, ColumnView columns,
                  std::size_t row_count, KeyWord* keys) {
  constexpr std::array kFunctions{join_fixed_columns<2>, join_fixed_columns<3>,
                                  join_fixed_columns<KeyBatch::kMaxJoinedWordCount>};
  kFunctions[key_word_count - 2](prefix_hash, columns, row_count, keys);
}

// Writes the successors of KeyBatch::append_wide_successors. `new_terms` has the terms of their
// changed words, and `parent_terms` one column of terms per word of the `parents`.
void build_wide_keys(const KeyWord* parents, std::size_t key_word_count, ColumnView parent_terms,
                     std::span<const KeyWord> parent_indices,
                     std::span<const std::size_t> changed_word_indices, ColumnView changed_words,
                     const KeyWord* new_terms, KeyWord* output) {
  specialize_word_count<2>(key_word_count, [&](auto word_count) HWY_ATTR {
    dispatch_count<1, 2>(changed_word_indices.size(), [=](auto count) NEROLI_INLINE_LAMBDA {
      const auto word_indices = copy_if_constant(changed_word_indices.data(), count);
      KeyWord* key = output;
      for (std::size_t row = 0; row < parent_indices.size(); ++row, key += word_count) {
        const std::size_t parent_index = parent_indices[row];
        const KeyWord* parent = parents + (parent_index * word_count);
        KeyWord prefix = parent[word_count - 1] ^ new_terms[row];
        copy_key(parent, word_count, key);
        for (std::size_t index = 0; index < count; ++index) {
          key[word_indices[index]] = changed_words.get_column(index)[row];
          prefix ^= parent_terms.get_column(word_indices[index])[parent_index];
        }
        key[word_count - 1] = prefix;
      }
    });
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

HWY_EXPORT(split_keys);
HWY_EXPORT(join_columns);
HWY_EXPORT(compute_terms);
HWY_EXPORT(build_wide_keys);
HWY_EXPORT(find_varying_bits);

KeyBatch::KeyBatch(std::size_t key_word_count, const PrefixHash& prefix_hash,
                   std::size_t max_key_count)
    : key_word_count_(key_word_count),
      prefix_hash_(prefix_hash),
      key_columns_(key_word_count + 1, max_key_count),
      term_columns_(key_word_count > 1 ? key_word_count : 0, max_key_count),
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
    HWY_DYNAMIC_DISPATCH(split_keys)(keys, key_word_count_, columns);
    for (std::size_t word = 0; word + 1 < key_word_count_; ++word) {
      HWY_DYNAMIC_DISPATCH(compute_terms)(prefix_hash_, word, false,
                                          {get_key_column(word), key_count_}, true,
                                          columns.get_column(key_word_count_ - 1));
    }
    has_terms_.assign(key_word_count_, false);
  }
  for (std::size_t word = 0; word < key_word_count_; ++word) {
    KeyWord* end = columns.get_column(word) + key_count_;
    std::fill_n(end, -key_count_ % kRowMultiple, end[-1]);
    varying_bits_[word] =
        HWY_DYNAMIC_DISPATCH(find_varying_bits)(columns.get_column(word), key_count_);
  }
}

void KeyBatch::append_wide_successors(std::span<const KeyWord> parent_indices,
                                      std::span<const std::size_t> changed_word_indices,
                                      ColumnView changed_words) {
  const std::size_t row_count = parent_indices.size();
  KeyWord* output = successors_.reserve_words(row_count * key_word_count_);
  successors_.commit_words(row_count * key_word_count_);
  KeyWord* terms = successor_terms_.reserve_words(row_count);
  for (std::size_t index = 0; index < changed_word_indices.size(); ++index) {
    const std::size_t word = changed_word_indices[index];
    const bool is_top_word = word + 1 == key_word_count_;
    if (!has_terms_[word]) {
      has_terms_[word] = true;
      HWY_DYNAMIC_DISPATCH(compute_terms)(prefix_hash_, word, is_top_word,
                                          {get_key_column(word), key_count_}, false,
                                          term_columns_.get_view().get_column(word));
    }
    HWY_DYNAMIC_DISPATCH(compute_terms)(prefix_hash_, word, is_top_word,
                                        {changed_words.get_column(index), row_count}, index > 0,
                                        terms);
  }
  HWY_DYNAMIC_DISPATCH(build_wide_keys)(keys_.data(), key_word_count_, term_columns_.get_view(),
                                        parent_indices, changed_word_indices, changed_words, terms,
                                        output);
}

void KeyBatch::append_joined_successors(ColumnView columns, std::size_t row_count) {
  KeyWord* output = successors_.reserve_words(key_word_count_ * (row_count + kMaxLaneCount));
  HWY_DYNAMIC_DISPATCH(join_columns)(prefix_hash_, key_word_count_, columns, row_count, output);
  successors_.commit_words(key_word_count_ * row_count);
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
