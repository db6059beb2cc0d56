#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <memory>
#include <nlohmann/json.hpp>
#include <set>

#include "base/count.h"
#include "base/errors.h"
#include "cli/commands/commands.h"
#include "cli/commands/job_support.h"
#include "cli/files.h"
#include "cli/terminal.h"
#include "design/hints/hint_table.h"
#include "design/hints/nearby_hints.h"
#include "node/machine_limits.h"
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

void check_distinct_names(const std::vector<PuzzleEntry>& entries) {
  std::set<std::string_view> names;
  for (const PuzzleEntry& entry : entries) {
    if (names.insert(entry.name).second) continue;
    throw InputError(
        fmt::format("{}: an earlier puzzle also has the name {}, which is the key of its hints",
                    format_entry_source(entry), quote_text(entry.name)));
  }
}

[[noreturn]] void reject_search_memory(const PuzzleEntry& entry, std::uint64_t max_bytes,
                                       std::string_view advice) {
  throw InputError(fmt::format("{}: the search for hints exceeds its memory limit of {}; {}",
                               format_entry_source(entry), format_byte_count(max_bytes), advice));
}

[[noreturn]] void reject_file_size(const PuzzleEntry& entry, std::uint64_t max_row_count,
                                   std::string_view advice) {
  throw InputError(fmt::format(
      "{}: the puzzle has more than {} positions, so the hints would exceed their limit of {}; {}",
      format_entry_source(entry), format_count(max_row_count), format_byte_count(kMaxHintFileBytes),
      advice));
}

// Throws InputError unless all positions of the entries fit in one table.
void check_position_counts(const std::vector<PuzzleEntry>& entries) {
  constexpr std::string_view kAdvice = "select fewer positions with --within";
  std::uint64_t free_bytes = kMaxHintFileBytes;
  for (const PuzzleEntry& entry : entries) {
    const Puzzle& puzzle = entry.parsed->puzzle;
    const std::uint64_t row_bytes = measure_row_bytes(entry);
    LocalSearch search(create_position_space(puzzle),
                       {.max_positions = free_bytes / row_bytes,
                        .memory_accountant = MemoryAccountant(kMaxHintSearchBytes),
                        .merge_threshold_bytes = kCommandMergeThresholdBytes});
    bool is_solvable = false;
    while (search.complete_next_depth()) is_solvable |= search.has_goal();
    if (search.get_state() == LocalSearchState::kMemoryLimit)
      reject_search_memory(entry, kMaxHintSearchBytes, kAdvice);
    if (search.get_state() != LocalSearchState::kComplete)
      reject_file_size(entry, free_bytes / row_bytes, kAdvice);
    if (!is_solvable) {
      print_warning(format_entry_source(entry) + ": no goal is reachable, so moves_left is NULL");
    }
    free_bytes -= search.get_position_count() * row_bytes;
  }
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

// Inserts the rows of one puzzle in sorted batches, each of which visits a page only once.
class HintInserter {
 public:
  // The arguments must outlive this object.
  HintInserter(sqlite3* database, const std::string& name) : database_(database), name_(name) {}

  void add_hint(const Hint& hint) {
    rows_.push_back({text_.size(),
                     hint.moves_left ? static_cast<std::int32_t>(*hint.moves_left) : -1,
                     static_cast<std::uint32_t>(hint.next_move.value_or("").size())});
    board_size_ = hint.board.size();
    text_.append(hint.board).append(hint.next_move.value_or(""));
    if (text_.size() >= kMaxBatchBytes) insert_batch();
  }

  void insert_batch() {
    // Strings are bound as blobs, and no value is bound as NULL.
    sqlite::Statement insertion(database_,
                                "INSERT INTO hints VALUES (CAST(? AS TEXT), CAST(? AS TEXT), "
                                "NULLIF(?, -1), NULLIF(CAST(? AS TEXT), ''))");
    const std::string_view text = text_;
    const auto get_board = [&](const Row& row) { return text.substr(row.offset, board_size_); };
    std::ranges::sort(rows_, {}, get_board);
    for (const Row& row : rows_) {
      insertion.run_query([](sqlite::Row) {}, name_, get_board(row), row.moves_left,
                          text.substr(row.offset + board_size_, row.move_size));
    }
    rows_.clear();
    text_.clear();
  }

 private:
  static constexpr std::size_t kMaxBatchBytes = std::size_t{64} << 20;

  struct Row {
    std::size_t offset = 0;  // Of its board, which its move follows.
    std::int32_t moves_left = 0;
    std::uint32_t move_size = 0;
  };

  sqlite3* database_;
  const std::string& name_;
  std::string text_;
  std::size_t board_size_ = 0;  // All boards of a puzzle have the same size.
  std::vector<Row> rows_;
};

void visit_selected_hints(const PuzzleEntry& entry, std::uint32_t max_distance,
                          std::uint64_t max_row_count, const ParallelContext& threads,
                          const std::function<void(const Hint&)>& visit) {
  constexpr std::string_view kAdvice = "lower --within";
  static const std::uint64_t kMaxBytes = detect_machine_limits().memory_bytes / 2;
  try {
    if (!visit_nearby_hints(entry.parsed->puzzle,
                            {max_distance, max_row_count, MemoryAccountant(kMaxBytes)}, threads,
                            visit))
      reject_file_size(entry, max_row_count, kAdvice);
  } catch (const SearchMemoryError&) {
    reject_search_memory(entry, kMaxBytes, kAdvice);
  }
}

// Returns the number of rows.
std::uint64_t insert_hints(sqlite3* database, const std::vector<PuzzleEntry>& entries,
                           std::optional<std::uint32_t> max_distance,
                           const ParallelContext& threads) {
  constexpr std::uint64_t kRowsPerProgressUpdate = 50'000;
  std::uint64_t row_count = 0;
  std::uint64_t free_bytes = kMaxHintFileBytes;
  for (const PuzzleEntry& entry : entries) {
    HintInserter inserter(database, entry.name);
    const std::uint64_t earlier_count = row_count;
    const auto add_hint = [&](const Hint& hint) {
      inserter.add_hint(hint);
      if (++row_count % kRowsPerProgressUpdate == 0)
        show_progress(fmt::format("{} positions", format_count(row_count)));
    };
    const std::uint64_t row_bytes = measure_row_bytes(entry);
    max_distance
        ? visit_selected_hints(entry, *max_distance, free_bytes / row_bytes, threads, add_hint)
        : visit_hints(entry.parsed->puzzle, add_hint);
    if (row_count == earlier_count)
      print_warning(format_entry_source(entry) + ": no goal is reachable, so it has no hints");
    inserter.insert_batch();
    free_bytes -= (row_count - earlier_count) * row_bytes;
  }
  clear_progress();
  return row_count;
}

// Returns a database whose pages are one array, which can be written without a copy.
sqlite::Database create_hint_database(std::uint64_t page_bytes) {
  sqlite::Database database = sqlite::open_database(":memory:");
  sqlite::check_result(database.get(), sqlite3_deserialize(database.get(), "main", nullptr, 0, 0,
                                                           SQLITE_DESERIALIZE_RESIZEABLE |
                                                               SQLITE_DESERIALIZE_FREEONCLOSE));
  // The estimate of a row's size omits its move, and SQLite allocates less than 2 GiB.
  sqlite3_int64 max_bytes = kMaxHintFileBytes * 15 / 8;
  sqlite3_file_control(database.get(), "main", SQLITE_FCNTL_SIZE_LIMIT, &max_bytes);
  sqlite::execute_sql(database.get(),
                      fmt::format("PRAGMA page_size = {}; PRAGMA journal_mode = OFF; BEGIN; {}",
                                  page_bytes, kHintSchema));
  return database;
}

// Returns the number of rows.
std::uint64_t write_hint_database(const std::vector<PuzzleEntry>& entries,
                                  std::optional<std::uint32_t> max_distance,
                                  const ByteSink& write_bytes) {
  const sqlite::Database database = create_hint_database(choose_page_bytes(entries));
  insert_puzzles(database.get(), entries);
  std::uint64_t row_count = 0;
  run_with_threads(max_distance ? detect_machine_limits().core_count : 1,
                   [&](const ParallelContext& threads) {
                     row_count = insert_hints(database.get(), entries, max_distance, threads);
                   });
  sqlite::execute_sql(database.get(), "COMMIT");
  sqlite3_int64 byte_count = 0;
  const void* const bytes =
      sqlite3_serialize(database.get(), "main", &byte_count, SQLITE_SERIALIZE_NOCOPY);
  write_bytes({static_cast<const char*>(bytes), static_cast<std::size_t>(byte_count)});
  return row_count;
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
  check_distinct_names(entries);
  if (!options.max_hint_distance) check_position_counts(entries);
  std::uint64_t row_count = 0;
  replace_file(
      options.output_path,
      [&](const ByteSink& write_bytes) {
        row_count = write_hint_database(entries, options.max_hint_distance, write_bytes);
      },
      /*max_mode=*/0666);
  for (const std::filesystem::path& path : journal_paths) std::filesystem::remove(path);
  fmt::print("{}: {} positions\n", escape_for_terminal(options.output_path),
             format_count(row_count));
  return ExitStatus::kSuccess;
}

}  // namespace neroli::cli
