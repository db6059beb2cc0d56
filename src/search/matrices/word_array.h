#pragma once

#include <cstddef>
#include <cstdint>
#include <cstdlib>
#include <memory>

namespace neroli {

// An array of words that only grows, so that the kernel can write past the end of its content.
class WordArray {
 public:
  WordArray() = default;
  // A large array with random accesses gets huge pages, which also spread it evenly over the sets
  // of the second-level cache.
  explicit WordArray(bool has_random_access) : has_random_access_(has_random_access) {}

  // Returns space for `word_count` words and a few panels. It keeps its content; new words are 0.
  std::uint32_t* reserve_words(std::size_t word_count) {
    const std::size_t byte_count = (word_count * sizeof(std::uint32_t)) + kPaddingBytes;
    if (byte_count > byte_count_) [[unlikely]]
      grow_array(byte_count);
    return get_words();
  }
  std::uint32_t* get_words() { return words_.get(); }
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }

 private:
  static constexpr std::size_t kPaddingBytes = 256;
  struct Deleter {
    void operator()(std::uint32_t* words) const { std::free(words); }
  };

  void grow_array(std::size_t min_byte_count);

  std::unique_ptr<std::uint32_t, Deleter> words_;
  std::size_t byte_count_ = 0;
  bool has_random_access_ = false;
};

}  // namespace neroli
