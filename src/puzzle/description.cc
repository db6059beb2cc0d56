#include "puzzle/description.h"

#include <nlohmann/json.hpp>

#include "puzzle/definition.h"
#include "puzzle/position.h"
#include "puzzle/rule_keys.h"

namespace neroli {
namespace {

using Json = nlohmann::ordered_json;

Json encode_cells(const Puzzle& puzzle, const std::vector<CellIndex>& cells) {
  Json list = Json::array();
  for (const CellIndex cell : cells) {
    list.push_back({cell / puzzle.column_count, cell % puzzle.column_count});
  }
  return list;
}

Json encode_covered_cells(const Puzzle& puzzle, const PieceClass& piece_class, CellIndex anchor) {
  return encode_cells(puzzle, get_covered_cells(puzzle, piece_class, anchor));
}

template <typename GetSymbol>
std::vector<std::string> draw_rows(const Puzzle& puzzle, GetSymbol get_symbol) {
  std::vector<std::string> rows(puzzle.row_count);
  for (std::size_t cell = 0; cell < puzzle.terrain.size(); ++cell) {
    rows[cell / puzzle.column_count] += get_symbol(cell);
  }
  return rows;
}

Json encode_labels(const PieceClass& piece_class) {
  Json labels = Json::array();
  for (const Piece& piece : piece_class.pieces) labels.push_back(piece.label);
  return labels;
}

Json encode_class(const Puzzle& puzzle, const PieceClass& piece_class) {
  const auto get_symbol = [&](std::size_t cell) {
    return piece_class.is_cell_allowed[cell] ? '+' : '.';
  };
  Json object{{"labels", encode_labels(piece_class)},
              {"moves_horizontally", piece_class.moves_horizontally},
              {"moves_vertically", piece_class.moves_vertically},
              {"allowed", draw_rows(puzzle, get_symbol)}};
  if (!piece_class.is_stop.empty()) {
    object["stops"] =
        draw_rows(puzzle, [&](std::size_t cell) { return piece_class.is_stop[cell] ? '+' : '.'; });
  }
  return object;
}

Json encode_goal(const Puzzle& puzzle, const Goal& goal) {
  Json placements = Json::array();
  for (const GoalPlacement& placement : goal.placements) {
    const PieceClass& piece_class = puzzle.classes[placement.class_index];
    Json alternatives = Json::array();
    for (const CellIndex anchor : placement.anchors) {
      alternatives.push_back(encode_covered_cells(puzzle, piece_class, anchor));
    }
    placements.push_back({{"class_index", placement.class_index},
                          {"labels", encode_labels(piece_class)},
                          {"alternatives", std::move(alternatives)}});
  }
  return {{"grid", format_goal_rows(puzzle, goal)},
          {"placements", std::move(placements)},
          {"empty_cells", encode_cells(puzzle, goal.empty_cells)}};
}

}  // namespace

Json encode_diagnostic(const Diagnostic& diagnostic) {
  return {{"key", diagnostic.key.empty() ? Json() : Json(diagnostic.key)},
          {"row", diagnostic.row ? Json(*diagnostic.row) : Json()},
          {"column", diagnostic.column ? Json(*diagnostic.column) : Json()},
          {"message", format_diagnostic(diagnostic)}};
}

Json describe_puzzle(const Puzzle& puzzle, std::span<const Diagnostic> warnings) {
  const auto get_symbol = [&](std::size_t cell) {
    return get_terrain_symbol(puzzle.terrain[cell]);
  };
  Json description{{"name", puzzle.name},
                   {"kind", get_kind_name(puzzle.kind)},
                   {"metric", get_metric_name(puzzle.metric)},
                   {"row_count", puzzle.row_count},
                   {"column_count", puzzle.column_count},
                   {"start", format_position_rows(puzzle, get_start_position(puzzle))},
                   {"terrain", draw_rows(puzzle, get_symbol)},
                   {"pieces", Json::array()},
                   {"classes", Json::array()},
                   {"goals", Json::array()},
                   {"warnings", Json::array()}};
  if (const auto grid = format_thin_walls(puzzle))
    description["thin_walls"] = split_fields(*grid, "\n");
  if (puzzle.can_carry) description["carry"] = true;
  for (const PieceView& view : list_pieces(puzzle)) {
    description["pieces"].push_back(
        {{"label", view.piece->label},
         {"class_index", view.class_index},
         {"cells", encode_covered_cells(puzzle, *view.piece_class, view.piece->start_anchor)}});
  }
  for (const PieceClass& piece_class : puzzle.classes) {
    description["classes"].push_back(encode_class(puzzle, piece_class));
  }
  for (const Goal& goal : puzzle.goals) description["goals"].push_back(encode_goal(puzzle, goal));
  for (const Diagnostic& warning : warnings) {
    description["warnings"].push_back(encode_diagnostic(warning));
  }
  return description;
}

}  // namespace neroli
