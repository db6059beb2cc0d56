#include "search/matrices/crossing_builder.h"
#include <algorithm>
#include <bit>
#include <map>
#include <span>
#include <utility>
#include "base/errors.h"
#include "search/matrices/matrix_kernel.h"
#include "search/matrices/shuffle_builder.h"
#include "search/matrices/table_writer.h"

namespace neroli {

namespace {

using NodeIndex = WordGraph::NodeIndex;

constexpr std::uint32_t kMaxProductCount = (1U << 16) - 1;

struct CrossingMove {
  std::array<MovePart, 2> parts;  // By side.
  CellSet swept_cells = 0;
};

class CrossingBuilder {
 public:
  CrossingBuilder(const MatrixPlan& plan, NodeIndex node, const std::array<LineSet, 2>& lines)
      : plan_(plan),
        node_(node),
        rows_(lines[kPrefixSide]),
        columns_(lines[kSuffixSide]),
        crossing_cells_{std::vector<CellSet>(rows_.get_line_counts()[0]),
                        std::vector<CellSet>(rows_.get_line_counts()[1])} {}

  CrossingCells write_tables(BlockTables& tables) && {
    const std::vector<CrossingMove> moves = list_moves();
    for (auto first = moves.begin(); first != moves.end();) {
      const auto end = std::find_if(first, moves.end(), [&](const CrossingMove& move) {
        return move.parts[kPrefixSide] != first->parts[kPrefixSide];
      });
      add_row_part({first, end});
      first = end;
    }
    tables.product_count = products_.size();
    tables.product_offsets = allocate_words(tables, 1);
    for (const Product& product : products_)
      tables.words.push_back(tables.words.back() + product.row_count);
    for (std::uint32_t parity = 0; parity <= plan_.move_parity; ++parity) {
      tables.product_shuffles[parity] = write_shuffle_lists(parity, tables);
    }
    tables.row_crossings = row_lists_.write_lists(rows_.get_line_counts(), tables);
    return std::move(crossing_cells_);
  }

 private:
  // The column parts that go with one or more row parts.
  struct ColumnGroup {
    Side long_side = kSuffixSide;
    std::array<std::uint32_t, 2> parity_changes{};  // By side.
    std::vector<Handover> handovers;
    // By handover if the rows are the long side. Otherwise all handovers share the first product.
    std::vector<std::uint32_t> products;
  };
  using ColumnGroups = std::map<std::vector<const RankMap*>, ColumnGroup>;

  struct Product {
    const ColumnGroups::value_type* group = nullptr;
    std::size_t handover_index = 0;
    std::uint32_t row_count = 0;
  };

  // Returns the moves that have items on both sides and may be legal, ascending by their parts.
  [[nodiscard]] std::vector<CrossingMove> list_moves() const {
    std::vector<CrossingMove> moves;
    for (const LineSet* lines : {&rows_, &columns_}) {
      for (const ItemIndex source : lines->get_items()) {
        const CellSet usable_cells = rows_.get_empty_cells() | columns_.get_empty_cells() |
                                     plan_.board.get_item(source).cells;
        for (const ItemMove& move : plan_.rules.moves[source]) {
          if ((move.swept_cells & ~usable_cells) != 0 || lines->is_inner_move(move)) continue;
          const auto get_part = [&](const LineSet& side) {
            return MovePart{side.get_pattern(move.source, move.swept_cells),
                            side.get_pattern(move.target, move.swept_cells)};
          };
          moves.push_back({{get_part(rows_), get_part(columns_)}, move.swept_cells});
        }
      }
    }
    std::ranges::sort(moves, {}, &CrossingMove::parts);
    return moves;
  }

  [[nodiscard]] NodeIndex find_joint(const MovePart& column_part) const {
    ItemCounts counts = plan_.graph.get_node(node_).counts;
    CellSet cells = plan_.graph.get_node(node_).cells;
    // The empty cells have the lowest field.
    const auto toggle_pattern = [&](const ItemPattern& pattern) {
      const Item piece = pattern.piece == kNoItem ? Item{} : plan_.board.get_item(pattern.piece);
      cells ^= pattern.empty_cells | piece.cells;
      return piece.count_unit + std::popcount(pattern.empty_cells);
    };
    counts -= toggle_pattern(column_part.removed);
    counts += toggle_pattern(column_part.added);
    return plan_.graph.find_node(counts, cells);
  }

  // Returns nullptr if no column allows `part`.
  const RankMap* map_columns(const MovePart& part) {
    if (!columns_.select_lines(part.removed, selected_columns_)) return nullptr;
    const auto [entry, is_new] = column_maps_.try_emplace(part);
    if (is_new)
      map_lines(plan_, kSuffixSide, selected_columns_, part, node_, find_joint(part),
                entry->second);
    return &entry->second;
  }

  // Precondition: `moves` have the same row part.
  void add_row_part(std::span<const CrossingMove> moves) {
    const MovePart& row_part = moves[0].parts[kPrefixSide];
    if (!rows_.select_lines(row_part.removed, selected_rows_)) return;
    std::vector<const RankMap*> maps;
    CellSet swept_cells = 0;
    const MovePart* legal_part = nullptr;
    for (const CrossingMove& move : moves) {
      if (const RankMap* map = map_columns(move.parts[kSuffixSide])) {
        maps.push_back(map);
        swept_cells |= move.swept_cells;
        legal_part = &move.parts[kSuffixSide];
      }
    }
    if (legal_part == nullptr) return;

    const NodeIndex joint = find_joint(*legal_part);
    const auto [entry, is_new] = column_groups_.try_emplace(std::move(maps));
    ColumnGroup& group = entry->second;
    if (is_new) {
      group.long_side = get_long_side(plan_, joint);
      group.parity_changes = {get_parity_change(plan_.board, row_part),
                              get_parity_change(plan_.board, *legal_part)};
      list_handovers(plan_, joint, group.handovers);
      group.products.assign(group.handovers.size(), kMaxProductCount);
    }
    map_lines(plan_, kPrefixSide, selected_rows_, row_part, node_, joint, row_map_);
    for (std::uint32_t parity = 0; parity <= plan_.move_parity; ++parity)
      add_rows(*entry, parity, swept_cells);
  }

  void add_rows(ColumnGroups::value_type& group, std::uint32_t parity, CellSet swept_cells) {
    visit_ranges(row_map_, kPrefixSide, parity, group.second,
                 [&](std::size_t handover_index, RankRange range) {
                   std::uint32_t& product = group.second.products[handover_index];
                   if (product == kMaxProductCount) {
                     product = products_.size();
                     products_.push_back({&group, handover_index});
                   }
                   if (product == kMaxProductCount)
                     throw RepresentationError(
                         "bit matrices cannot hold so many moves across the middle of the board");
                   products_[product].row_count += range.size;
                   for (std::uint32_t offset = 0; offset < range.size; ++offset) {
                     crossing_cells_[parity][range.source + offset] |= swept_cells;
                     row_lists_.add_value(parity, range.source + offset,
                                          (product * kMaxPanelCount) + range.target + offset);
                   }
                 });
  }

  // Calls visit(handover index, range) for the ranges of `map`. On the long side, it divides them
  // among the handovers, and their targets are ranks in the handover's block. On the short side,
  // the index is 0.
  static void visit_ranges(const RankMap& map, Side side, std::uint32_t parity,
                           const ColumnGroup& group, const auto& visit) {
    const auto get_first_rank = [&](std::size_t index) {
      if (index == (side == group.long_side ? group.handovers.size() : 1)) return ~0U;
      const WordGraph::Cursor& taken = group.handovers[index].taken;
      return taken.first_ranks[parity ^ group.parity_changes[side] ^ taken.parity];
    };
    std::size_t index = 0;
    for (RankRange range : map[parity]) {
      while (range.size > 0) {
        while (get_first_rank(index + 1) <= range.target) ++index;
        const std::uint32_t size = std::min(range.size, get_first_rank(index + 1) - range.target);
        visit(index, RankRange{range.source, range.target - get_first_rank(index), size});
        range = {range.source + size, range.target + size, range.size - size};
      }
    }
  }

  TableOffset write_shuffle_lists(std::uint32_t parity, BlockTables& tables) {
    const std::uint32_t band_count =
        (std::ranges::max(columns_.get_line_counts()) + band_size_ - 1) / band_size_;
    const TableOffset first_offset = allocate_words(tables, (band_count * products_.size()) + 1);
    TableOffset offset = first_offset;
    tables.words[offset] = tables.words.size();
    for (std::uint32_t band = 0; band < band_count; ++band) {
      for (const Product& product : products_) {
        write_product(product, parity, band * band_size_, tables);
        tables.words[++offset] = tables.words.size();
      }
    }
    return first_offset;
  }

  void write_product(const Product& product, std::uint32_t parity, std::uint32_t first_column,
                     BlockTables& tables) {
    const ColumnGroup& group = product.group->second;
    column_ranges_.resize(std::max(column_ranges_.size(), group.handovers.size()));
    for (const RankMap* map : product.group->first) {
      visit_ranges(*map, kSuffixSide, parity, group, [&](std::size_t index, RankRange range) {
        const std::uint32_t first = std::max(range.source, first_column);
        const std::uint32_t end = std::min(range.source + range.size, first_column + band_size_);
        if (first < end)
          column_ranges_[index].push_back(
              {first - first_column, range.target + first - range.source, end - first});
      });
    }
    const bool are_rows_long = group.long_side == kPrefixSide;
    for (std::size_t index = 0; index < (are_rows_long ? 1 : group.handovers.size()); ++index) {
      if (column_ranges_[index].empty()) continue;
      const Handover& handover = group.handovers[product.handover_index + index];
      const std::uint32_t joint_parity = parity ^ group.parity_changes[kSuffixSide];
      for (RankRange& range : column_ranges_[index]) {
        if (are_rows_long) range.target += handover.given_ranks[joint_parity];
        shuffles_.add_range(range);
      }
      column_ranges_[index].clear();
      shuffles_.write_shuffles(find_target(group, handover, joint_parity), tables);
    }
  }

  [[nodiscard]] CrossingTarget find_target(const ColumnGroup& group, const Handover& handover,
                                           std::uint32_t joint_column_parity) const {
    const MatrixBlock& block = plan_.get_node_block(handover.taken.node);
    const std::uint32_t joint_row_parity = group.parity_changes[kPrefixSide];
    CrossingTarget target{block.layout,
                          block.first_matrix +
                              ((joint_row_parity ^ handover.taken.parity) * kOddRowsBit) +
                              (joint_column_parity ^ handover.taken.parity)};
    if (group.long_side == kSuffixSide)
      target.first_rows = {handover.given_ranks[joint_row_parity],
                           handover.given_ranks[joint_row_parity ^ 1]};
    return target;
  }

  const MatrixPlan& plan_;
  NodeIndex node_;
  const LineSet& rows_;
  const LineSet& columns_;
  CrossingCells crossing_cells_;
  std::uint32_t band_size_ = 1U << plan_.get_node_block(node_).layout.band_shift;
  ListCollector row_lists_;
  std::map<MovePart, RankMap> column_maps_;
  ColumnGroups column_groups_;
  std::vector<Product> products_;

  // The rest is scratch memory.
  LineSet::Bitmap selected_rows_;
  LineSet::Bitmap selected_columns_;
  RankMap row_map_;
  std::vector<std::vector<RankRange>> column_ranges_;  // By handover.
  ShuffleBuilder shuffles_{get_shuffle_shape()};
};

}  // namespace

CrossingCells write_crossing_tables(const MatrixPlan& plan, NodeIndex node,
                                    const std::array<LineSet, 2>& lines, BlockTables& tables) {
  return CrossingBuilder(plan, node, lines).write_tables(tables);
}

}  // namespace neroli
