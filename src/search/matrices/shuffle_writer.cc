#include "search/matrices/shuffle_writer.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

namespace neroli {

namespace {

constexpr std::uint32_t kShuffleWordCount = sizeof(BitShuffle) / sizeof(std::uint32_t);

std::uint32_t get_word_offset(const MatrixLayout& layout, Side side, std::uint32_t bit) {
  return (layout.get_panel_index(side, bit / kPanelBitCount) * kPanelWordCount) +
         (bit % kPanelBitCount / 32);
}

}  // namespace

std::uint32_t write_shuffles(std::span<const RankRange> ranges, Side side,
                             const MatrixLayout& source, VectorShape shape,
                             std::vector<std::uint32_t>& words) {
  const std::uint32_t vector_size = 32 * shape.lane_count;
  const std::uint32_t source_size = shape.has_two_sources ? 2 * vector_size : vector_size;
  // Each is its lane bits, and then its fields.
  std::array<std::array<std::uint32_t, 1 + kPanelWordCount>, kMaxLayerCount> layers;
  std::array<std::uint32_t, kMaxLayerCount> field_counts;
  RankRange range;
  const auto find_range = [&] {
    if (range.size == 0 && !ranges.empty()) range = std::exchange(ranges, ranges.subspan(1))[0];
    return range.size > 0;
  };
  std::uint32_t shuffle_count = 0;
  for (; find_range(); ++shuffle_count) {
    // A single source starts at any word, but ends with its panel.
    const std::uint32_t first_source = range.source & -(shape.has_two_sources ? vector_size : 32);
    const std::uint32_t source_end =
        shape.has_two_sources
            ? first_source + source_size
            : std::min(first_source + source_size, (first_source | (kPanelBitCount - 1)) + 1);
    const std::uint32_t first_target = range.target & -vector_size;
    BitShuffle shuffle{.target_word = static_cast<std::uint16_t>(first_target / 32)};
    std::uint32_t last_source = 0;
    std::uint32_t last_word = kPanelWordCount;
    std::uint32_t layer = 0;
    while (find_range() && range.source < source_end && range.target < first_target + vector_size) {
      const RankRange field =
          range.take_front(std::min(32 - (range.target % 32), source_end - range.source));
      const std::uint32_t word = (field.target - first_target) / 32;
      layer = word == last_word ? layer + 1 : 0;
      if (layer == shuffle.layer_count) {
        ++shuffle.layer_count;
        layers[layer][0] = field_counts[layer] = 0;
      }
      layers[layer][0] |= 1U << word;
      const std::uint32_t first_bit = field.target % 32;
      layers[layer][++field_counts[layer]] =
          kEmptyField ^ ((first_bit << 16) + ((32 - first_bit - field.size) << 24) +
                         ((field.source - first_source - first_bit) & (source_size - 1)));
      last_source = field.source + field.size - 1;
      last_word = word;
    }
    shuffle.source_offsets = {get_word_offset(source, side, first_source),
                              get_word_offset(source, side, last_source & -vector_size)};
    const std::size_t offset = words.size();
    words.resize(offset + kShuffleWordCount);
    for (layer = 0; layer < shuffle.layer_count; ++layer)
      words.insert(words.end(), layers[layer].data(), &layers[layer][field_counts[layer]] + 1);
    std::memcpy(&words[offset], &shuffle, sizeof(shuffle));
  }
  return shuffle_count;
}

}  // namespace neroli
