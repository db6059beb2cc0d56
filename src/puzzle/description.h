#pragma once

#include <nlohmann/json_fwd.hpp>
#include <span>

#include "puzzle/diagnostic.h"
#include "puzzle/puzzle.h"

namespace neroli {

// Returns {"key", "row", "column", "message"}. `message` includes the location; the other fields
// are null where they do not apply. `row` and `column` count from 1.
nlohmann::ordered_json encode_diagnostic(const Diagnostic& diagnostic);

// Describes how a puzzle was read. A cell is [row, column], from 0.
//
//   name, kind, metric, row_count, column_count
//   start:    rows of the start grid
//   terrain:  rows of ".", "#" and "-", one character per cell
//   pieces:   [{label, class_index, cells}], class by class
//   classes:  [{labels, moves_horizontally, moves_vertically, allowed}]; `allowed` has rows of
//             "+" and ".", one character per cell
//   goals:    [{grid, placements: [{class_index, labels, alternatives}], empty_cells}]; a placement
//             holds if a piece of `labels` covers one list of cells of `alternatives`
//   warnings: [encode_diagnostic]
//
// Only a puzzle that uses them has `thin_walls` (rows of ".", "R", "D" and "+"), `carry`, and in a
// class `stops` (like `allowed`).
nlohmann::ordered_json describe_puzzle(const Puzzle& puzzle,
                                       std::span<const Diagnostic> warnings = {});

}  // namespace neroli
