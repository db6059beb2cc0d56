#include "search/matrices/shuffle_builder.h"
#include <algorithm>
#include <array>
#include <cstring>
#include <utility>
#include "search/matrices/table_writer.h"

namespace neroli {

namespace {

constexpr std::uint32_t encode_mask(std::uint32_t first_bit, std::uint32_t size) {
  return (first_bit << 16) + ((32 - first_bit - size) << 24);
}

}  // namespace

void ShuffleBuilder::add_range(RankRange range) {
  while (range.size > 0) {
    const std::uint32_t first_bit = range.target % 32;
    const std::uint32_t size = std::min(range.size, 32 - first_bit);
    fields_.push_back({range.target / 32, static_cast<std::int32_t>(range.source - first_bit),
                       encode_mask(first_bit, size)});
    range = {range.source + size, range.target + size, range.size - size};
  }
}

void ShuffleBuilder::write_shuffles(const CrossingTarget& target, BlockTables& tables) {
  const auto get_order = [](const Field& field) {
    return (std::int64_t{field.target_word / kPanelWordCount} << 32) + field.source_bit;
  };
  if (!std::ranges::is_sorted(fields_, {}, get_order)) std::ranges::sort(fields_, {}, get_order);
  for (auto field = fields_.begin(); field != fields_.end();) {
    const std::uint32_t panel = field->target_word / kPanelWordCount;
    const auto locate_panel = [&](std::uint32_t row_parity) {
      return target.layout.locate_bit(target.matrix, target.first_rows[row_parity],
                                      panel * kPanelBitCount);
    };
    ColumnShuffle shuffle{.source_offset = field->source_bit >> 5,
                          .target_matrix = locate_panel(0).matrix,
                          .target_addresses = {locate_panel(0).address, locate_panel(1).address},
                          .target_row_size = target.layout.panel_count * kPanelBitCount};
    const TableOffset offset = allocate_words(tables, kShuffleWordCount);
    std::array<std::uint32_t, kPanelWordCount> layer_counts{};
    for (; field != fields_.end() && field->target_word / kPanelWordCount == panel; ++field) {
      const std::uint32_t source_bit = field->source_bit - (32 * shuffle.source_offset);
      if (source_bit >= kPanelBitCount) break;
      const std::uint32_t word = field->target_word % kPanelWordCount;
      const std::uint32_t layer = layer_counts[word]++;
      if (layer == shuffle.layer_count) {
        ++shuffle.layer_count;
        tables.words.insert(tables.words.end(), kPanelWordCount, encode_mask(32, 0));
      }
      tables.words[offset + kShuffleWordCount + (layer * kPanelWordCount) + word] =
          field->mask_code + source_bit;
    }
    std::memcpy(&tables.words[offset], &shuffle, sizeof(shuffle));
  }
  fields_.clear();
}

}  // namespace neroli
