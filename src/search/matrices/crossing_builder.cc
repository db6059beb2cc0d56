#include "search/matrices/crossing_builder.h"
#include <algorithm>
#include <bit>
#include <cstring>
#include <map>
#include <span>
#include "base/errors.h"
#include "search/matrices/line_mapper.h"
#include "search/matrices/table_writer.h"

namespace neroli {

namespace {

using NodeIndex = WordGraph::NodeIndex;

std::uint32_t pack_entry(std::size_t index, std::uint32_t line) {
  if (index >> (32 - kLineBitCount) != 0) {
    throw RepresentationError(
        "bit matrices cannot hold so many moves across the middle of the board");
  }
  return (index << kLineBitCount) + line;
}

struct CrossingMove {
  std::array<MovePart, 2> parts;  // By side.
  CellSet swept_cells = 0;
};

class CrossingBuilder {
 public:
  CrossingBuilder(const MatrixPlan& plan, NodeIndex node, const std::array<LineSet, 2>& lines,
                  BlockTables& tables)
      : plan_(plan),
        node_(node),
        rows_(lines[kPrefixSide]),
        columns_(lines[kSuffixSide]),
        tables_(tables),
        swept_cells_(plan.graph.get_node(node).count_paths(kPrefixSide)) {}

  std::vector<CellSet> write_tables() && {
    const std::vector<CrossingMove> moves = list_moves();
    for (auto first = moves.begin(); first != moves.end();) {
      const auto end = std::find_if(first, moves.end(), [&](const CrossingMove& move) {
        return move.parts[kPrefixSide] != first->parts[kPrefixSide];
      });
      add_row_part({first, end});
      first = end;
    }
    for (MatrixIndex matrix = 0; matrix < kMatricesPerBand; ++matrix) {
      tables_.groups[matrix] = tables_.words.size();
      tables_.words.insert(tables_.words.end(), groups_[matrix].begin(), groups_[matrix].end());
    }
    tables_.row_crossings = row_lists_.write_lists(rows_.get_line_counts(), tables_);
    return std::move(swept_cells_);
  }

 private:
  // Column parts of which no column has two.
  struct PartSet {
    std::vector<MovePart> parts;
    LineSet::Bitmap columns;
  };

  struct ColumnMap {
    ByParity offsets{};
    std::vector<Handover> handovers;  // By target index, if the columns are the long side.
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

  // Adds the column part of `move` to the first set that it fits in. Returns false if no column
  // allows it.
  bool add_column_part(const CrossingMove& move, std::vector<PartSet>& sets) {
    if (!columns_.select_lines(move.parts[kSuffixSide].removed, selected_columns_)) return false;
    const auto set = std::ranges::find_if(sets, [&](const PartSet& other) {
      return std::ranges::equal(other.columns, selected_columns_,
                                [](auto left, auto right) { return (left & right) == 0; });
    });
    if (set == sets.end()) {
      sets.push_back({{move.parts[kSuffixSide]}, selected_columns_});
    } else {
      set->parts.push_back(move.parts[kSuffixSide]);
      std::ranges::transform(set->columns, selected_columns_, set->columns.begin(), std::bit_or());
    }
    return true;
  }

  // Precondition: `moves` have the same row part.
  void add_row_part(std::span<const CrossingMove> moves) {
    const MovePart& row_part = moves[0].parts[kPrefixSide];
    if (!rows_.select_lines(row_part.removed, selected_rows_)) return;
    std::vector<PartSet> sets;
    CellSet swept_cells = 0;
    for (const CrossingMove& move : moves) {
      if (add_column_part(move, sets)) swept_cells |= move.swept_cells;
    }
    if (sets.empty()) return;

    joint_ = find_joint(sets[0].parts[0]);
    row_parity_change_ = get_parity_change(plan_.board, row_part);
    handovers_.clear();
    list_handovers(plan_, joint_, handovers_);
    std::vector<const ColumnMap*> maps;
    for (PartSet& set : sets) {
      const auto [entry, is_new] = column_maps_.try_emplace(std::move(set.parts));
      if (is_new) entry->second = write_column_map(entry->first, set.columns);
      maps.push_back(&entry->second);
    }

    const Handover* last_handover = nullptr;
    std::size_t first_group = 0;
    visit_images(kPrefixSide, row_part, selected_rows_,
                 [&](std::uint32_t line, std::uint32_t rank, const Handover& handover) {
                   if (std::exchange(last_handover, &handover) != &handover) {
                     first_group = group_count_;
                     for (const ColumnMap* map : maps)
                       add_group(*map,
                                 map->handovers.empty() ? std::span(&handover, 1) : map->handovers);
                   }
                   swept_cells_[line] |= swept_cells;
                   for (std::size_t group = first_group; group < group_count_; ++group)
                     row_lists_.add_value(rows_, line, pack_entry(group, rank));
                 });
  }

  // Calls visit(line, rank, handover) for the `selected_lines`, in ascending order. On the long
  // side, the rank is that in the handover's block. On the short side, the handover means nothing.
  void visit_images(Side side, const MovePart& part, const LineSet::Bitmap& selected_lines,
                    const auto& visit) {
    const LineSet& lines = side == kPrefixSide ? rows_ : columns_;
    images_.clear();
    map_lines(plan_, side, lines, selected_lines, part, node_, joint_, images_);
    const std::uint32_t parity_change = get_parity_change(plan_.board, part);
    const bool is_long_side = side == get_long_side(plan_, joint_);
    const Handover* handover = handovers_.data();
    for (auto [line, rank] : images_) {
      const auto get_first_rank = [parity = lines.get_parity(line) ^
                                            parity_change](const Handover& other) {
        return other.taken.first_ranks[parity ^ other.taken.parity];
      };
      if (is_long_side) {
        while (handover != &handovers_.back() && get_first_rank(handover[1]) <= rank) ++handover;
        rank -= get_first_rank(*handover);
      }
      visit(line, rank, *handover);
    }
  }

  ColumnMap write_column_map(const std::vector<MovePart>& parts,
                             const LineSet::Bitmap& all_columns) {
    ColumnMap map;
    const bool is_long_side = get_long_side(plan_, joint_) == kSuffixSide;
    column_entries_.resize(64 * all_columns.size());
    for (const MovePart& part : parts) {
      columns_.select_lines(part.removed, selected_columns_);
      const Handover* last_handover = nullptr;
      visit_images(kSuffixSide, part, selected_columns_,
                   [&](std::uint32_t line, std::uint32_t rank, const Handover& handover) {
                     if (is_long_side && std::exchange(last_handover, &handover) != &handover)
                       map.handovers.push_back(handover);
                     column_entries_[line] =
                         pack_entry(is_long_side ? map.handovers.size() - 1 : 0, rank);
                   });
    }
    for (std::uint32_t parity = 0; parity <= plan_.move_parity; ++parity) {
      map.offsets[parity] = allocate_words(
          tables_, std::size_t{count_line_panels(columns_)} * kColumnMapPanelWordCount);
      std::vector<std::uint32_t>& words = tables_.words;
      visit_bits(all_columns, [&](std::uint32_t line) {
        if (columns_.get_parity(line) != parity) return;
        const std::uint32_t bit = columns_.get_rank(line) % kPanelBitCount;
        const TableOffset panel = map.offsets[parity] + (columns_.get_rank(line) / kPanelBitCount *
                                                         kColumnMapPanelWordCount);
        words[panel + (bit / 32)] |= 1U << (bit % 32);
        TableOffset& first_entry = words[panel + kPanelWordCount + (bit / 64)];
        if (first_entry == 0) first_entry = words.size();
        words.push_back(column_entries_[line]);
      });
    }
    return map;
  }

  // Returns where `handover` takes the positions of `matrix`, an index modulo 4.
  [[nodiscard]] CrossingTarget find_target(const Handover& handover, MatrixIndex matrix) const {
    std::array parities{(matrix / kOddRowsBit) ^ row_parity_change_,
                        (matrix % 2) ^ row_parity_change_ ^ plan_.move_parity};
    const Side short_side = get_other_side(get_long_side(plan_, joint_));
    std::array<std::uint32_t, 2> first_lines{};
    first_lines[short_side] = handover.given_ranks[parities[short_side]];
    for (std::uint32_t& parity : parities) parity ^= handover.taken.parity;
    const MatrixBlock& block = plan_.get_node_block(handover.taken.node);
    return {block.first_matrix + (parities[kPrefixSide] * kOddRowsBit) + parities[kSuffixSide],
            first_lines[kPrefixSide], first_lines[kSuffixSide], block.layout};
  }

  void add_group(const ColumnMap& map, std::span<const Handover> handovers) {
    ++group_count_;
    for (MatrixIndex matrix = 0; matrix < (plan_.move_parity == 0 ? 1 : kMatricesPerBand);
         ++matrix) {
      TableOffset offset = allocate_words(tables_, handovers.size() * kTargetWordCount);
      groups_[matrix].push_back(map.offsets[matrix % 2]);
      groups_[matrix].push_back(offset);
      for (const Handover& handover : handovers) {
        const CrossingTarget target = find_target(handover, matrix);
        std::memcpy(&tables_.words[offset], &target, sizeof(target));
        offset += kTargetWordCount;
      }
    }
  }

  const MatrixPlan& plan_;
  NodeIndex node_;
  const LineSet& rows_;
  const LineSet& columns_;
  BlockTables& tables_;
  std::vector<CellSet> swept_cells_;
  ListCollector row_lists_;
  std::array<std::vector<std::uint32_t>, kMatricesPerBand> groups_;
  std::size_t group_count_ = 0;
  std::map<std::vector<MovePart>, ColumnMap> column_maps_;

  // The rest describes the current row part.
  NodeIndex joint_ = 0;
  std::uint32_t row_parity_change_ = 0;
  std::vector<Handover> handovers_;
  LineSet::Bitmap selected_rows_;
  LineSet::Bitmap selected_columns_;
  std::vector<LineImage> images_;
  std::vector<std::uint32_t> column_entries_;
};

}  // namespace

std::vector<CellSet> write_crossing_tables(const MatrixPlan& plan, NodeIndex node,
                                           const std::array<LineSet, 2>& lines,
                                           BlockTables& tables) {
  return CrossingBuilder(plan, node, lines, tables).write_tables();
}

}  // namespace neroli
