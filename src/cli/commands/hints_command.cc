#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <memory>
#include <nlohmann/json.hpp>
#include <set>

#include "base/errors.h"
#include "cli/commands/commands.h"
#include "cli/commands/job_support.h"
#include "cli/files.h"
#include "cli/terminal.h"
#include "design/hints/hint_table.h"
#include "puzzle/position.h"
#include "search/local/local_search.h"
#include "storage/sqlite_database.h"

namespace neroli::cli {
namespace {

// The database is built in memory.
constexpr std::uint64_t kMaxHintFileBytes = std::uint64_t{1} << 30;
constexpr std::uint64_t kMaxHintSearchBytes = kMaxHintFileBytes / 4;
// A row's size beyond its puzzle name and its board, with the unused part of its page.
constexpr std::uint64_t kHintRowOverheadBytes = 32;

constexpr const char* kHintSchema = R"(
    CREATE TABLE puzzles(
      puzzle TEXT PRIMARY KEY,
      column_count INTEGER NOT NULL,
      start TEXT NOT NULL,
      identical_pieces TEXT NOT NULL
    );
    CREATE TABLE hints(
      puzzle TEXT NOT NULL,
      board TEXT NOT NULL,
      moves_left INTEGER,
      next_move TEXT,
      PRIMARY KEY (puzzle, board)
    ) WITHOUT ROWID)";

constexpr std::uint64_t kMinPageBytes = 4096;
constexpr std::uint64_t kMaxPageBytes = 65536;
// A row of over a quarter of a page continues on a page of its own.
constexpr std::uint64_t kMinRowsPerPage = 8;

std::uint64_t measure_row_bytes(const PuzzleEntry& entry) {
  const Puzzle& puzzle = entry.parsed->puzzle;
  const std::uint64_t row_bytes = kHintRowOverheadBytes + entry.name.size() +
                                  format_board(puzzle, get_start_position(puzzle)).size();
  return row_bytes > kMaxPageBytes / kMinRowsPerPage ? row_bytes + kMaxPageBytes : row_bytes;
}

std::uint64_t choose_page_bytes(const std::vector<PuzzleEntry>& entries) {
  std::uint64_t page_bytes = kMinPageBytes;
  for (const PuzzleEntry& entry : entries) {
    page_bytes = std::max(page_bytes, std::bit_ceil(kMinRowsPerPage * measure_row_bytes(entry)));
  }
  return std::min(page_bytes, kMaxPageBytes);
}

// Returns the number of rows. Throws InputError unless the entries fit in one table.
std::uint64_t count_hint_rows(const std::vector<PuzzleEntry>& entries) {
  std::set<std::string_view> names;
  std::uint64_t row_count = 0;
  std::uint64_t free_bytes = kMaxHintFileBytes;
  for (const PuzzleEntry& entry : entries) {
    if (!names.insert(entry.name).second) {
      throw InputError(
          fmt::format("{}: an earlier puzzle also has the name {}, which is the key of its hints",
                      format_entry_source(entry), quote_text(entry.name)));
    }
    const Puzzle& puzzle = entry.parsed->puzzle;
    const std::uint64_t row_bytes = measure_row_bytes(entry);
    LocalSearch search(create_position_space(puzzle),
                       {.max_positions = free_bytes / row_bytes,
                        .memory_accountant = MemoryAccountant(kMaxHintSearchBytes),
                        .merge_threshold_bytes = kCommandMergeThresholdBytes});
    const bool is_solvable = !collect_goal_keys(search).empty();
    if (search.get_state() == LocalSearchState::kMemoryLimit) {
      throw InputError(fmt::format("{}: the search for hints exceeds its memory limit of {}",
                                   format_entry_source(entry),
                                   format_byte_count(kMaxHintSearchBytes)));
    }
    if (search.get_state() != LocalSearchState::kComplete) {
      throw InputError(fmt::format(
          "{}: the puzzle has more than {} positions, so the hints would exceed their limit of {}",
          format_entry_source(entry), format_count(free_bytes / row_bytes),
          format_byte_count(kMaxHintFileBytes)));
    }
    if (!is_solvable) {
      print_warning(format_entry_source(entry) + ": no goal is reachable, so moves_left is NULL");
    }
    row_count += search.get_position_count();
    free_bytes -= search.get_position_count() * row_bytes;
  }
  return row_count;
}

void insert_puzzles(sqlite3* database, const std::vector<PuzzleEntry>& entries) {
  sqlite::Statement insertion(
      database,
      "INSERT INTO puzzles VALUES (CAST(? AS TEXT), ?, CAST(? AS TEXT), CAST(? AS TEXT))");
  for (const PuzzleEntry& entry : entries) {
    const Puzzle& puzzle = entry.parsed->puzzle;
    client::Json label_lists = client::Json::array();
    for (const PieceClass& piece_class : puzzle.classes) {
      if (piece_class.pieces.size() == 1 || !piece_class.moves_horizontally ||
          !piece_class.moves_vertically)
        continue;
      client::Json& labels = label_lists.emplace_back();
      for (const Piece& piece : piece_class.pieces) labels.push_back(piece.label);
    }
    insertion.run_query([](sqlite::Row) {}, entry.name, puzzle.column_count,
                        format_board(puzzle, get_start_position(puzzle)), label_lists.dump());
  }
}

void insert_hints(sqlite3* database, const std::vector<PuzzleEntry>& entries,
                  std::uint64_t row_count) {
  constexpr std::uint64_t kRowsPerProgressUpdate = 50'000;
  // Strings are bound as blobs, and no value is bound as NULL.
  sqlite::Statement insertion(database,
                              "INSERT INTO hints VALUES (CAST(? AS TEXT), CAST(? AS TEXT), "
                              "NULLIF(?, -1), NULLIF(CAST(? AS TEXT), ''))");
  std::uint64_t inserted_count = 0;
  for (const PuzzleEntry& entry : entries) {
    visit_hints(entry.parsed->puzzle, [&](const Hint& hint) {
      const std::int64_t moves_left =
          hint.moves_left ? static_cast<std::int64_t>(*hint.moves_left) : -1;
      insertion.run_query([](sqlite::Row) {}, entry.name, hint.board, moves_left,
                          hint.next_move.value_or(""));
      if (++inserted_count % kRowsPerProgressUpdate != 0) return;
      show_progress(
          fmt::format("{} of {} positions", format_count(inserted_count), format_count(row_count)));
    });
  }
  clear_progress();
}

void write_hint_database(const std::vector<PuzzleEntry>& entries, std::uint64_t row_count,
                         const ByteSink& write_bytes) {
  const sqlite::Database database = sqlite::open_database(":memory:");
  sqlite::execute_sql(database.get(),
                      fmt::format("PRAGMA page_size = {}; PRAGMA journal_mode = OFF; BEGIN; {}",
                                  choose_page_bytes(entries), kHintSchema));
  insert_puzzles(database.get(), entries);
  insert_hints(database.get(), entries, row_count);
  sqlite::execute_sql(database.get(), "COMMIT");
  // Pages can be half empty, and sqlite3_serialize fails at 2 GiB.
  std::uint64_t page_count = 0;
  sqlite::Statement(database.get(), "PRAGMA page_count").run_query([&](sqlite::Row row) {
    page_count = row.get_integer(0);
  });
  if (page_count * choose_page_bytes(entries) > kMaxHintFileBytes) {
    sqlite::execute_sql(database.get(), "VACUUM");
  }
  sqlite3_int64 byte_count = 0;
  const std::unique_ptr<void, decltype(&sqlite3_free)> bytes(
      sqlite3_serialize(database.get(), "main", &byte_count, 0), sqlite3_free);
  if (!bytes) throw std::bad_alloc();
  write_bytes({static_cast<const char*>(bytes.get()), static_cast<std::size_t>(byte_count)});
}

}  // namespace

ExitStatus run_hints(const Options& options) {
  const std::vector<PuzzleEntry> entries = read_inputs(options);
  for (const PuzzleEntry& entry : entries) {
    if (entry.error) return ExitStatus::kBadInput;
  }
  check_output_is_no_input(options, options.output_path);
  // SQLite would apply the journal of the replaced database to the new one.
  std::vector<std::filesystem::path> journal_paths;
  for (const char* suffix : {"-wal", "-shm", "-journal"}) {
    journal_paths.push_back(std::filesystem::weakly_canonical(
                                std::filesystem::absolute(options.output_path)) += suffix);
    check_output_is_no_input(options, journal_paths.back());
  }
  const std::uint64_t row_count = count_hint_rows(entries);
  replace_file(options.output_path,
               std::bind_front(write_hint_database, std::cref(entries), row_count),
               /*max_mode=*/0666);
  for (const std::filesystem::path& path : journal_paths) std::filesystem::remove(path);
  fmt::print("{}: {} positions\n", escape_for_terminal(options.output_path),
             format_count(row_count));
  return ExitStatus::kSuccess;
}

}  // namespace neroli::cli
