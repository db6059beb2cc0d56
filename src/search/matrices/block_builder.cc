#include "search/matrices/block_builder.h"
#include <bit>
#include "search/matrices/crossing_builder.h"

namespace neroli {

BlockBuilder::BlockBuilder(const MatrixPlan& plan)
    : plan_(plan),
      lines_{LineSet(plan.board, plan.graph, kPrefixSide),
             LineSet(plan.board, plan.graph, kSuffixSide)} {}

ByParity BlockBuilder::write_inner_moves(const LineSet& lines, const auto& encode_neighbor) {
  auto& [sources, targets] = bitmaps_;
  for (const ItemIndex item : lines.get_items()) {
    const CellSet usable_cells = lines.get_empty_cells() | plan_.board.get_item(item).cells;
    for (const ItemMove& move : plan_.rules.moves[item]) {
      // Each move also adds its reverse.
      if (move.target < move.source || (move.swept_cells & ~usable_cells) != 0 ||
          !lines.is_inner_move(move) ||
          !lines.select_lines(lines.get_pattern(move.source, move.swept_cells), sources)) {
        continue;
      }
      lines.select_lines(lines.get_pattern(move.target, move.swept_cells), targets);
      std::uint32_t word_index = 0;
      visit_bits(sources, [&, &target_words = targets](std::uint32_t source) {
        while (target_words[word_index] == 0) ++word_index;
        std::uint64_t& word = target_words[word_index];
        const std::uint32_t target = (64 * word_index) + std::countr_zero(word);
        word &= word - 1;
        lists_.add_value(lines, source, encode_neighbor(target, move.swept_cells));
        lists_.add_value(lines, target, encode_neighbor(source, move.swept_cells));
      });
    }
  }
  return lists_.write_lists(lines.get_line_counts(), tables_);
}

const BlockTables& BlockBuilder::build_tables(const MatrixBlock& block) {
  for (LineSet& lines : lines_) lines.load_node(block.node);
  tables_.words.clear();
  tables_.goals.clear();
  tables_.max_list_size = 0;
  const std::vector<CellSet> crossing_cells =
      write_crossing_tables(plan_, block.node, lines_, tables_);
  const LineSet& rows = lines_[kPrefixSide];
  const LineSet& columns = lines_[kSuffixSide];
  tables_.row_counts = rows.get_line_counts();
  tables_.row_moves = write_inner_moves(rows, [&](std::uint32_t line, CellSet swept_cells) {
    return (2 * rows.get_rank(line) * block.layout.panel_count) +
           ((swept_cells & crossing_cells[line]) == 0 ? 1 : 0);
  });
  tables_.column_moves = write_inner_moves(
      columns, [&](std::uint32_t line, CellSet /*swept_cells*/) { return columns.get_rank(line); });
  for (const Word& goal : plan_.rules.goals) write_goal(goal);
  allocate_words(tables_, kPanelWordCount);
  return tables_;
}

void BlockBuilder::write_goal(const Word& goal) {
  for (const Side side : kSides) {
    lines_[side].select_lines({}, bitmaps_[side]);
    for (const ItemIndex item : goal) {
      if (lines_[side].is_on_side(item) && !lines_[side].intersect_lines(item, bitmaps_[side]))
        return;
    }
  }
  tables_.goals.push_back({write_line_masks(lines_[kPrefixSide], bitmaps_[kPrefixSide]),
                           write_line_masks(lines_[kSuffixSide], bitmaps_[kSuffixSide])});
}

ByParity BlockBuilder::write_line_masks(const LineSet& lines,
                                        const LineSet::Bitmap& selected_lines) {
  ByParity offsets{};
  for (TableOffset& offset : offsets)
    offset = allocate_words(tables_, std::size_t{count_line_panels(lines)} * kPanelWordCount);
  visit_bits(selected_lines, [&](std::uint32_t line) {
    const std::uint32_t rank = lines.get_rank(line);
    tables_.words[offsets[lines.get_parity(line)] + (rank / 32)] |= 1U << (rank % 32);
  });
  return offsets;
}

}  // namespace neroli
