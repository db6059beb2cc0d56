#include "search/matrices/shuffle_builder.h"
#include <algorithm>
#include <array>
#include <cstring>
#include <utility>
#include "search/matrices/table_writer.h"

namespace neroli {

namespace {

// Most rows have none of so few bits, and a test costs less than a layer.
const std::uint32_t kMaxTestedBitsPerLayer = getenv("PT") ? atoi(getenv("PT")) : 32;

constexpr std::uint32_t encode_mask(std::uint32_t first_bit, std::uint32_t size) {
  return (first_bit << 16) + ((32 - first_bit - size) << 24);
}

}  // namespace

void ShuffleBuilder::add_range(RankRange range) {
  while (range.size > 0) {
    const std::uint32_t size = std::min(range.size, 32 - (range.target % 32));
    fields_.push_back({range.source, range.target, size});
    range = {range.source + size, range.target + size, range.size - size};
  }
}

void ShuffleBuilder::write_shuffles(const CrossingTarget& target, BlockTables& tables) {
  const auto get_first_target = [&](const RankRange& field) {
    return field.target & -(32 * shape_.target_word_count);
  };
  const auto get_order = [&](const RankRange& field) {
    return (std::uint64_t{get_first_target(field)} << 32) + field.source;
  };
  if (!std::ranges::is_sorted(fields_, {}, get_order)) std::ranges::sort(fields_, {}, get_order);
  for (auto first = fields_.begin(); first != fields_.end();) {
    const std::uint32_t source_end = 32 * ((first->source / 32) + shape_.source_word_count);
    const auto end = std::find_if(first, fields_.end(), [&](const RankRange& field) {
      return get_first_target(field) != get_first_target(*first) ||
             field.source + field.size > source_end;
    });
    write_shuffle({std::exchange(first, end), end}, target, tables);
  }
  fields_.clear();
}

void ShuffleBuilder::write_shuffle(std::span<const RankRange> fields, const CrossingTarget& target,
                                   BlockTables& tables) const {
  const std::uint32_t first_source = fields[0].source & -32U;
  const std::uint32_t first_target = fields[0].target & -(32 * shape_.target_word_count);
  ColumnShuffle shuffle{
      .source_offset = static_cast<std::uint16_t>(first_source / 32),
      .target_panel_count = target.layout.panel_count,
      .target_offset = static_cast<std::uint8_t>(first_target % kPanelBitCount / 32)};
  for (const std::uint32_t parity : {0, 1}) {
    const MatrixBit bit =
        target.layout.locate_bit(target.matrix, target.first_rows[parity], first_target);
    shuffle.target_matrix = bit.matrix;
    shuffle.target_panels[parity] = bit.address / kPanelBitCount;
  }
  std::array<std::uint16_t, kPanelWordCount> field_counts{};
  std::uint32_t bit_count = 0;
  for (const RankRange& field : fields) {
    shuffle.layer_count =
        std::max(shuffle.layer_count, ++field_counts[(field.target - first_target) / 32]);
    bit_count += field.size;
  }
  shuffle.has_mask = bit_count <= kMaxTestedBitsPerLayer * (shuffle.layer_count - 1);
  const std::size_t mask_size = shuffle.has_mask ? shape_.source_word_count : 0;
  const TableOffset offset = allocate_words(tables, kShuffleWordCount + mask_size);
  tables.words.insert(tables.words.end(),
                      std::size_t{shuffle.layer_count} * shape_.target_word_count,
                      encode_mask(16, 0));
  std::memcpy(&tables.words[offset], &shuffle, sizeof(shuffle));
  std::uint32_t* const mask = &tables.words[offset + kShuffleWordCount];
  for (const RankRange& field : fields) {
    const std::uint32_t source = field.source - first_source;
    const std::uint32_t word = (field.target - first_target) / 32;
    mask[mask_size + (std::size_t{--field_counts[word]} * shape_.target_word_count) + word] =
        encode_mask(field.target % 32, field.size) +
        ((source - (field.target % 32)) & ((32 * shape_.source_word_count) - 1));
    if (!shuffle.has_mask) continue;
    const std::uint64_t bits = ((std::uint64_t{1} << field.size) - 1) << (source % 32);
    mask[source / 32] |= static_cast<std::uint32_t>(bits);
    mask[(source / 32) + 1] |= bits >> 32;
  }
}

}  // namespace neroli
