#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "puzzle/puzzle.h"

// The geometry and the limits of the keys `thin_walls`, `stops` and `carry`.
namespace neroli {

// A piece can carry any subset of its pocket's pieces, so it has up to 2^8 groups.
inline constexpr std::size_t kMaxCarriedPieceCount = 8;

// Indexed by ThinWallSet.
inline constexpr std::string_view kThinWallSymbols = ".RD+";

// Returns the value of Puzzle::thin_walls for `symbols`, which has one of kThinWallSymbols per
// cell.
std::vector<ThinWallSet> parse_thin_walls(const Puzzle& puzzle, std::string_view symbols);

// Returns the value of PieceClass::is_stop for `symbols`, which has one character per cell.
std::vector<bool> parse_stops(const Puzzle& puzzle, std::string_view symbols);

// Returns the first cell of the placement that a thin wall separates from another of its cells.
// Precondition: the placement is on the board.
std::optional<CellIndex> find_spanned_wall(const Puzzle& puzzle,
                                           const std::vector<CellOffset>& shape, CellIndex anchor);

// Returns true if the placement is on a stop and spans no thin wall. Precondition: as above.
bool can_rest_on(const Puzzle& puzzle, const PieceClass& piece_class, CellIndex anchor);

// Returns, ascending, the cells outside `shape` that are between two of its cells in a row or
// column.
std::vector<CellOffset> compute_pocket(const std::vector<CellOffset>& shape);

// Returns how many other pieces, the smallest first, have at most `pocket_size` cells in all.
std::size_t count_fitting_pieces(const Puzzle& puzzle, std::size_t class_index,
                                 std::size_t pocket_size);

// Returns the index of a class whose pocket is too large for `carry`, if the puzzle has that key.
std::optional<std::size_t> find_oversized_pocket(const Puzzle& puzzle);

// Throws PuzzleError if `carry` is combined with the push metric, or a pocket is too large.
void check_carry(const Puzzle& puzzle);

// Returns true if the puzzle has thin walls, stops, `carry` or the push metric.
bool has_rule_keys(const Puzzle& puzzle);

// Return the values of the keys `thin_walls` and `stops`.
std::optional<std::string> format_thin_walls(const Puzzle& puzzle);
std::map<std::string, std::string> format_stop_masks(const Puzzle& puzzle);

}  // namespace neroli
