#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdlib>
#include <memory>
#include <span>

#include "search/keys/key.h"

namespace neroli {

// A growable array of words for vector code: aligned to a cache line, never initialized, and
// followed by kPaddingWordCount accessible words. Large arrays use transparent huge pages.
class KeyBuffer {
 public:
  static constexpr std::size_t kPaddingWordCount = 16;

  [[nodiscard]] std::span<KeyWord> get_words() const { return {words_.get(), size_}; }
  [[nodiscard]] std::size_t get_size() const { return size_; }

  // Returns the end of the array, with capacity for `word_count` more words. The caller writes
  // them and then calls commit_words.
  KeyWord* reserve_words(std::size_t word_count) {
    if (size_ + word_count + kPaddingWordCount > capacity_) grow_capacity(size_ + word_count);
    return words_.get() + size_;
  }
  void commit_words(std::size_t word_count) { size_ += word_count; }

  void append_words(std::span<const KeyWord> words) {
    std::copy(words.begin(), words.end(), reserve_words(words.size()));
    commit_words(words.size());
  }

  // Precondition: word_count <= get_size().
  void truncate_words(std::size_t word_count) { size_ = word_count; }
  void clear() { size_ = 0; }

 private:
  struct Deallocator {
    void operator()(KeyWord* /*words*/) const { std::free(allocation); }
    void* allocation;  // Contains the aligned words.
  };

  void grow_capacity(std::size_t word_count);

  std::unique_ptr<KeyWord, Deallocator> words_;
  std::size_t size_ = 0;
  std::size_t capacity_ = 0;
};

}  // namespace neroli
