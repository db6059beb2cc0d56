#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

namespace neroli {

// An array of words that only grows, so that the kernel can write past the end of its content.
class WordArray {
 public:
  // Returns space for `word_count` words and a few panels. It keeps its content; new words are 0.
  std::uint32_t* reserve_words(std::size_t word_count) {
    const std::size_t line_count = (word_count / kLineWordCount) + 4;
    if (line_count > lines_.size()) [[unlikely]]
      lines_.resize(line_count + (line_count / 4));
    return get_words();
  }
  std::uint32_t* get_words() { return reinterpret_cast<std::uint32_t*>(lines_.data()); }
  [[nodiscard]] std::size_t get_byte_count() const { return lines_.size() * sizeof(CacheLine); }

 private:
  static constexpr std::size_t kLineWordCount = 16;
  struct alignas(64) CacheLine {
    std::array<std::uint32_t, kLineWordCount> words;
  };
  std::vector<CacheLine> lines_;
};

}  // namespace neroli
