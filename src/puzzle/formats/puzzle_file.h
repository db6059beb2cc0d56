#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include <functional>
#include "puzzle/formats/stated_figure.h"
#include "puzzle/resolver.h"

namespace neroli {

enum class PuzzleFormat : std::uint8_t {
  kAuto,
  kToml,
  kJson,
  kFogleman,
  kThinkFun,
  kHuarongDao,
  kGrid,
  kCarCsv,
  kJimSlide,
  kCarLines
};

// The values of --format, such as "auto" and "huarong-dao".
std::string_view get_format_name(PuzzleFormat format);
PuzzleFormat parse_format(std::string_view name);  // Throws PuzzleError.

// Error messages refer to these fields by their command-line options.
struct ReadOptions {
  PuzzleFormat format = PuzzleFormat::kAuto;  // --format
  std::optional<Metric> metric{};             // --metric: overrides the file.
  std::optional<std::string> target{};        // --target: overrides a parking puzzle's target.
  std::optional<PuzzleKind> kind{};           // --kind: for a bare grid.
  std::optional<int> board_size{};            // --board-size: for a CSV car list.
  std::string default_name{};                 // Replaces the stem of the path, if not empty.
  std::string file_stem{};  // If not empty, a board size comes from it, and not from the name.
  bool has_csv_media_type = false;  // Acts like the extension .csv on a text with a CSV header.
};

// Overrides the metric and the target. Throws PuzzleError if options.kind differs from the kind.
void apply_read_options(const ReadOptions& options, PuzzleDefinition& definition);

// One puzzle of a file, or the reason why it could not be read.
struct PuzzleEntry {
  std::string name{};  // The puzzle's name; "STEM:LINE" for a row of a pack. Valid UTF-8.
  std::string path{};  // Valid UTF-8.
  std::optional<int> line_number{};  // Set for a row of a pack.
  PuzzleFormat format = PuzzleFormat::kAuto;
  // Exactly one of these two is set.
  std::optional<ParsedPuzzle> parsed{};
  std::optional<Diagnostic> error{};
  // The figures that a database row states beside its board.
  std::optional<StatedFigure> stated_moves{};
  std::optional<StatedFigure> stated_positions{};
  std::string tier{};  // From a table's column of that name. Valid UTF-8.
};

// Returns the puzzles of `text` in input order: at least one entry. Bad input becomes an entry with
// an error, never an exception. `path` supplies the default name, the extension and a CSV's size.
std::vector<PuzzleEntry> parse_puzzle_entries(std::string_view text,
                                              const std::filesystem::path& path,
                                              const ReadOptions& options = {});

// Like parse_puzzle_entries for a file, or for the puzzle files under a directory, sorted by path.
std::vector<PuzzleEntry> read_puzzle_entries(const std::filesystem::path& path,
                                             const ReadOptions& options = {});

// Like read_puzzle_entries, but holds only one file's text and one entry at a time.
// `on_entry` must not throw PuzzleError.
using EntryVisitor = std::function<void(PuzzleEntry)>;
void visit_puzzle_entries(const std::filesystem::path& path, const ReadOptions& options,
                          const EntryVisitor& on_entry);

// True if read_puzzle_entries(path) reads `file`, under any name.
bool is_input_file(const std::filesystem::path& path, const std::filesystem::path& file);

// Returns "PATH:LINE: " and the formatted `diagnostic`.
std::string format_entry_diagnostic(const PuzzleEntry& entry, const Diagnostic& diagnostic);

// Reads a file that has exactly one puzzle. Throws InputError, naming the path.
ParsedPuzzle read_single_puzzle(const std::filesystem::path& path, const ReadOptions& options = {});

}  // namespace neroli
