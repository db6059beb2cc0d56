#include "puzzle/rule_keys.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>

#include "puzzle/diagnostic.h"

namespace neroli {
namespace {

std::string format_symbol_grid(const Puzzle& puzzle, const auto& get_symbol) {
  std::string text;
  for (std::size_t cell = 0; cell < puzzle.terrain.size(); ++cell) {
    text += get_symbol(cell);
    if ((cell + 1) % puzzle.column_count == 0) text += '\n';
  }
  return text;
}

}  // namespace

std::vector<ThinWallSet> parse_thin_walls(const Puzzle& puzzle, std::string_view symbols) {
  std::vector<ThinWallSet> thin_walls(symbols.size());
  for (std::size_t cell = 0; cell < symbols.size(); ++cell) {
    const bool is_last_column = (cell + 1) % puzzle.column_count == 0;
    const bool is_last_row = cell + puzzle.column_count >= symbols.size();
    thin_walls[cell] =
        kThinWallSymbols.find(symbols[cell]) &
        ((is_last_column ? 0 : kRightThinWall) | (is_last_row ? 0 : kBottomThinWall));
  }
  if (std::ranges::all_of(thin_walls, std::logical_not())) return {};
  return thin_walls;
}

std::vector<bool> parse_stops(const Puzzle& puzzle, std::string_view symbols) {
  std::vector<bool> is_stop(symbols.size());
  bool is_restricted = false;
  for (std::size_t cell = 0; cell < symbols.size(); ++cell) {
    if (puzzle.terrain[cell] == Terrain::kWall) continue;
    is_stop[cell] = symbols[cell] == '+';
    is_restricted = is_restricted || !is_stop[cell];
  }
  if (!is_restricted) return {};
  return is_stop;
}

std::optional<CellIndex> find_spanned_wall(const Puzzle& puzzle,
                                           const std::vector<CellOffset>& shape, CellIndex anchor) {
  if (puzzle.thin_walls.empty()) return std::nullopt;
  for (const auto [row, column] : shape) {
    const auto cell = static_cast<CellIndex>(anchor + (row * puzzle.column_count) + column);
    const auto is_spanned = [&](ThinWallSet wall, CellOffset neighbor) {
      return (puzzle.thin_walls[cell] & wall) != 0 && std::ranges::binary_search(shape, neighbor);
    };
    if (is_spanned(kRightThinWall, {row, column + 1}) ||
        is_spanned(kBottomThinWall, {row + 1, column}))
      return cell;
  }
  return std::nullopt;
}

bool can_rest_on(const Puzzle& puzzle, const PieceClass& piece_class, CellIndex anchor) {
  return (piece_class.is_stop.empty() || piece_class.is_stop[anchor]) &&
         !find_spanned_wall(puzzle, piece_class.shape, anchor);
}

std::vector<CellOffset> compute_pocket(const std::vector<CellOffset>& shape) {
  std::vector<CellOffset> pocket;
  std::map<int, int> last_row_by_column;
  CellOffset previous = shape.front();
  for (const CellOffset cell : shape) {
    for (int column = previous.column + 1; previous.row == cell.row && column < cell.column;
         ++column)
      pocket.push_back({cell.row, column});
    int& last_row = last_row_by_column.try_emplace(cell.column, cell.row).first->second;
    for (int row = last_row + 1; row < cell.row; ++row) pocket.push_back({row, cell.column});
    last_row = cell.row;
    previous = cell;
  }
  std::ranges::sort(pocket);
  pocket.erase(std::unique(pocket.begin(), pocket.end()), pocket.end());
  return pocket;
}

std::size_t count_fitting_pieces(const Puzzle& puzzle, std::size_t class_index,
                                 std::size_t pocket_size) {
  if (pocket_size == 0) return 0;
  std::vector<std::size_t> sizes;
  for (std::size_t index = 0; index < puzzle.classes.size(); ++index) {
    const PieceClass& other = puzzle.classes[index];
    sizes.insert(sizes.end(), other.pieces.size() - (index == class_index ? 1 : 0),
                 other.shape.size());
  }
  std::ranges::sort(sizes);
  std::size_t count = 0;
  for (; count < sizes.size() && sizes[count] <= pocket_size; ++count) pocket_size -= sizes[count];
  return count;
}

std::optional<std::size_t> find_oversized_pocket(const Puzzle& puzzle) {
  for (std::size_t index = 0; puzzle.can_carry && index < puzzle.classes.size(); ++index) {
    const std::size_t pocket_size = compute_pocket(puzzle.classes[index].shape).size();
    if (count_fitting_pieces(puzzle, index, pocket_size) > kMaxCarriedPieceCount) return index;
  }
  return std::nullopt;
}

void check_carry(const Puzzle& puzzle) {
  if (puzzle.can_carry && puzzle.metric == Metric::kPush) {
    throw PuzzleError(
        "carry", "this key cannot be combined with metric = \"push\"; use step, slide or piece");
  }
  const std::optional<std::size_t> class_index = find_oversized_pocket(puzzle);
  if (!class_index) return;
  const PieceClass& piece_class = puzzle.classes[*class_index];
  const Piece& piece = piece_class.pieces.front();
  throw PuzzleError(
      "carry",
      fmt::format(
          "the pocket of piece {} (start, row {}, column {}) has {} cells, at least as many "
          "as the {} smallest other pieces together; it could carry too many subsets",
          piece.label, (piece.start_anchor / puzzle.column_count) + 1,
          (piece.start_anchor % puzzle.column_count) + 1, compute_pocket(piece_class.shape).size(),
          kMaxCarriedPieceCount + 1));
}

bool has_rule_keys(const Puzzle& puzzle) {
  return !puzzle.thin_walls.empty() || puzzle.can_carry || puzzle.metric == Metric::kPush ||
         std::ranges::any_of(puzzle.classes, [](const PieceClass& piece_class) {
           return !piece_class.is_stop.empty();
         });
}

std::optional<std::string> format_thin_walls(const Puzzle& puzzle) {
  if (puzzle.thin_walls.empty()) return std::nullopt;
  return format_symbol_grid(
      puzzle, [&](std::size_t cell) { return kThinWallSymbols[puzzle.thin_walls[cell]]; });
}

std::map<std::string, std::string> format_stop_masks(const Puzzle& puzzle) {
  std::map<std::string, std::string> masks;
  for (const PieceClass& piece_class : puzzle.classes) {
    if (piece_class.is_stop.empty()) continue;
    const std::string mask = format_symbol_grid(
        puzzle, [&](std::size_t cell) { return piece_class.is_stop[cell] ? '+' : '.'; });
    for (const Piece& piece : piece_class.pieces) masks[piece.label] = mask;
  }
  return masks;
}

}  // namespace neroli
