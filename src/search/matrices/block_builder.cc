#include "search/matrices/block_builder.h"
#include <bit>
#include "search/matrices/crossing_builder.h"
#include "search/matrices/goal_masks.h"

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
        lists_.add_value(lines.get_parity(source), lines.get_rank(source),
                         encode_neighbor(target, move.swept_cells));
        lists_.add_value(lines.get_parity(target), lines.get_rank(target),
                         encode_neighbor(source, move.swept_cells));
      });
    }
  }
  return lists_.write_lists(lines.get_line_counts(), tables_);
}

const BlockTables& BlockBuilder::build_tables(const MatrixBlock& block) {
  for (LineSet& lines : lines_) lines.load_node(block.node);
  tables_.words.clear();
  tables_.max_list_size = 0;
  const CrossingCells crossing_cells = write_crossing_tables(plan_, block.node, lines_, tables_);
  const LineSet& rows = lines_[kPrefixSide];
  const LineSet& columns = lines_[kSuffixSide];
  tables_.panel_count = count_line_panels(columns);
  tables_.row_counts = rows.get_line_counts();
  tables_.row_moves = write_inner_moves(rows, [&](std::uint32_t line, CellSet swept_cells) {
    return (4 * rows.get_rank(line) * block.layout.panel_count) +
           ((swept_cells & crossing_cells[rows.get_parity(line)][rows.get_rank(line)]) == 0 ? 1
                                                                                            : 0);
  });
  tables_.column_moves =
      write_inner_moves(columns, [&](std::uint32_t line, CellSet /*swept_cells*/) {
        return get_transposed_index(columns.get_rank(line));
      });
  write_goal_masks(plan_.rules.goals, lines_, tables_);
  allocate_words(tables_, kPanelWordCount);
  return tables_;
}

}  // namespace neroli
