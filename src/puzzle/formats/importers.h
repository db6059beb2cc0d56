#pragma once

// Converters from other programs' formats (docs/file-formats.md) to a PuzzleDefinition. They throw
// PuzzleError, and leave to resolve_puzzle whatever it validates. Those with a `start_rows`
// parameter set it to the text of the start grid's rows as soon as they know it, so that the caller
// can locate an error in a cell. `stated_exit` is the exit that the caller will set.

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "puzzle/formats/puzzle_file.h"
#include "puzzle/text.h"

namespace neroli {

struct ImportedPuzzle {
  PuzzleDefinition definition{};
  PuzzleFormat format = PuzzleFormat::kAuto;
  std::vector<Diagnostic> warnings{};
  std::optional<StatedFigure> stated_moves{};
  std::optional<StatedFigure> stated_positions{};
  std::string tier{};
  std::optional<Edge> drawn_exit{};  // Of a bare grid with a marker or a gap in its frame.
};

// Files with one board per line: board_row.cc.

// True if `line` has a board and cannot be a row of a grid.
bool is_board_row(std::string_view line);
// Returns the lines that should have a board: no comments, column header or text around a section.
std::vector<TextLine> select_board_rows(std::span<const TextLine> lines);
bool is_comment_line(std::string_view line);
// options.format is kFogleman, kThinkFun or kHuarongDao; any other recognizes one of those three.
ImportedPuzzle import_board(const TextLine& board, const ReadOptions& options,
                            std::vector<TextLine>& start_rows, Edge stated_exit = Edge::kRight);
// Like import_board, for a line that can have numbers beside the board.
ImportedPuzzle import_board_row(const TextLine& line, const ReadOptions& options,
                                std::vector<TextLine>& start_rows);

// Bare grids: bare_grid.cc.

// True if `line` has a whole grid, with "/" between its rows.
bool has_joined_rows(std::string_view line);
// Returns the lines of each puzzle.
std::vector<std::span<const TextLine>> split_grids(std::span<const TextLine> lines,
                                                   const ReadOptions& options);
ImportedPuzzle import_grid(std::span<const TextLine> lines, const ReadOptions& options,
                           std::vector<TextLine>& start_rows, Edge stated_exit = Edge::kRight);

// CSV car lists: car_list.cc.

bool is_car_list_header(std::string_view line);
ImportedPuzzle import_car_list(std::span<const TextLine> lines, const std::string& file_stem,
                               const ReadOptions& options);

// Packs of "[LABEL] X Y h|v LENGTH" lines: car_lines.cc.

bool is_car_line(std::string_view line);
bool begins_with_car_lines(std::span<const TextLine> lines);
// Returns the lines of each puzzle.
std::vector<std::span<const TextLine>> split_car_lines(std::span<const TextLine> lines);
PuzzleDefinition import_car_lines(std::span<const TextLine> lines, const std::string& file_stem,
                                  const ReadOptions& options);

// JimSlide configurations: jimslide.cc.

bool is_jimslide_command(std::string_view line);
PuzzleDefinition import_jimslide(std::span<const TextLine> lines);

}  // namespace neroli
