#include "search/matrices/goal_masks.h"

#include <algorithm>
#include <functional>
#include <map>
#include <vector>

#include "base/bits.h"
#include "search/matrices/table_writer.h"

namespace neroli {

namespace {

bool select_goal_lines(const Word& goal, const LineSet& lines, LineSet::Bitmap& selected_lines) {
  lines.select_lines({}, selected_lines);
  return std::ranges::all_of(goal, [&](ItemIndex item) {
    return !lines.is_on_side(item) || lines.intersect_lines(item, selected_lines);
  });
}

ByParity write_column_mask(const LineSet& columns, const LineSet::Bitmap& selected_columns,
                           BandTables& tables) {
  ByParity offsets{};
  for (TableOffset& offset : offsets)
    offset = allocate_words(tables,
                            (std::ranges::max(columns.get_line_counts()) / 32) + kPanelWordCount);
  visit_bits(selected_columns, [&](std::uint32_t line) {
    const std::uint32_t rank = columns.get_rank(line);
    tables.words[offsets[columns.get_parity(line)] + (rank / 32)] |= 1U << (rank % 32);
  });
  return offsets;
}

}  // namespace

void write_goal_masks(std::span<const Word> goals, const std::array<LineSet, 2>& lines,
                      TableLimit& limit, BandTables& tables) {
  const Side side = tables.layout.stored_side;
  // The names are those of a band that stores its rows.
  const LineSet& rows = lines[side];
  const LineSet& columns = lines[get_other_side(side)];
  std::vector<LineSet::Bitmap> masks(1);
  std::vector<std::uint32_t> mask_indices;  // By row.
  LineSet::Bitmap goal_rows;
  LineSet::Bitmap goal_columns;
  for (const Word& goal : goals) {
    if (!select_goal_lines(goal, rows, goal_rows) ||
        !select_goal_lines(goal, columns, goal_columns))
      continue;
    mask_indices.resize(rows.get_line_counts()[0] + rows.get_line_counts()[1]);
    std::map<std::uint32_t, std::uint32_t> extended_indices;
    visit_bits(goal_rows, [&](std::uint32_t row) {
      const auto [entry, is_new] = extended_indices.try_emplace(mask_indices[row], masks.size());
      mask_indices[row] = entry->second;
      if (!is_new) return;
      limit.admit_part(masks.size() * std::span(goal_columns).size_bytes());
      LineSet::Bitmap& mask = masks.emplace_back(goal_columns);
      std::ranges::transform(masks[entry->first], mask, mask.begin(), std::bit_or());
    });
  }
  tables.goal_masks = {};
  if (mask_indices.empty()) return;

  for (MatrixIndex matrix = 0; matrix < kMatricesPerBand; ++matrix) {
    tables.goal_masks[matrix] = allocate_words(
        tables, columns.get_line_counts()[get_side_parity(matrix, get_other_side(side))] == 0
                    ? 0
                    : rows.get_line_counts()[get_side_parity(matrix, side)]);
  }
  std::vector<ByParity> offsets(masks.size());
  for (std::uint32_t row = 0; row < mask_indices.size(); ++row) {
    const std::uint32_t index = mask_indices[row];
    if (offsets[index][0] == 0) offsets[index] = write_column_mask(columns, masks[index], tables);
    for (const std::uint32_t parity : {0, 1}) {
      if (columns.get_line_counts()[parity] == 0) continue;
      tables.words[tables.goal_masks[(rows.get_parity(row) * get_parity_bit(side)) +
                                     (parity * get_parity_bit(get_other_side(side)))] +
                   rows.get_rank(row)] = offsets[index][parity];
    }
  }
}

}  // namespace neroli
