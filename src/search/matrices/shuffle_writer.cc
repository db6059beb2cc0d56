#include "search/matrices/shuffle_writer.h"

#include <algorithm>
#include <cstring>

namespace neroli {

namespace {

constexpr std::uint32_t kShuffleWordCount = sizeof(BitShuffle) / sizeof(std::uint32_t);

constexpr std::uint32_t encode_mask(std::uint32_t first_bit, std::uint32_t size) {
  return (first_bit << 16) + ((32 - first_bit - size) << 24);
}

std::uint32_t get_word_offset(const MatrixLayout& layout, Side side, std::uint32_t bit) {
  return (layout.get_panel_index(side, bit / kPanelBitCount) * kPanelWordCount) +
         (bit % kPanelBitCount / 32);
}

}  // namespace

std::uint32_t write_shuffles(std::span<RankRange> ranges, Side side, const MatrixLayout& source,
                             const MatrixLayout& target, VectorShape shape,
                             std::vector<std::uint32_t>& words) {
  const std::uint32_t vector_size = 32 * shape.lane_count;
  const std::uint32_t source_size = shape.has_two_sources ? 2 * vector_size : vector_size;
  std::uint32_t shuffle_count = 0;
  for (auto range = ranges.begin(); range != ranges.end(); ++shuffle_count) {
    // A single source starts at any word, but ends with its panel.
    const std::uint32_t first_source = range->source & -(shape.has_two_sources ? vector_size : 32);
    const std::uint32_t source_end =
        shape.has_two_sources
            ? first_source + source_size
            : std::min(first_source + source_size, (first_source | (kPanelBitCount - 1)) + 1);
    const std::uint32_t first_target = range->target & -vector_size;
    const std::size_t offset = words.size();
    words.resize(offset + kShuffleWordCount);
    BitShuffle shuffle{.target_offset = get_word_offset(target, side, first_target)};
    std::uint32_t last_source = 0;
    std::uint32_t last_word = ~0U;
    std::uint32_t layer = 0;
    while (range != ranges.end() && range->source < source_end &&
           range->target < first_target + vector_size) {
      const RankRange field =
          range->take_front(std::min(32 - (range->target % 32), source_end - range->source));
      range += static_cast<std::ptrdiff_t>(range->size == 0);
      const std::uint32_t word = (field.target - first_target) / 32;
      layer = word == last_word ? layer + 1 : 0;
      if (layer == shuffle.layer_count) {
        ++shuffle.layer_count;
        words.insert(words.end(), shape.lane_count, encode_mask(16, 0));
      }
      words[offset + kShuffleWordCount + (layer * shape.lane_count) + word] =
          encode_mask(field.target % 32, field.size) +
          ((field.source - first_source - (field.target % 32)) & (source_size - 1));
      last_source = field.source + field.size - 1;
      last_word = word;
    }
    shuffle.source_offsets = {get_word_offset(source, side, first_source),
                              get_word_offset(source, side, last_source & -vector_size)};
    std::memcpy(&words[offset], &shuffle, sizeof(shuffle));
  }
  return shuffle_count;
}

}  // namespace neroli
