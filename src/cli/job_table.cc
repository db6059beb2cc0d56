#include "cli/job_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/trim.hpp>
#include <nlohmann/json.hpp>
#include <vector>

#include "cli/terminal.h"
#include "node/api_tokens.h"
#include "puzzle/text.h"

namespace neroli::cli {
namespace {

using client::Json;

constexpr std::size_t kJobIdWidth = 64;
constexpr std::size_t kStartBoardWidth = 41;  // Of a 6x6 lot.
constexpr std::string_view kStartBoardPointer = "/start";
constexpr std::string_view kHardestBoardPointer = "/hardest_start/start";
constexpr std::string_view kOptimalMovesPointer = "/result/optimal_moves";
constexpr std::string_view kComponentIdPointer = "/analysis/component_id";

struct CsvColumn {
  const char* name;
  std::string_view json_pointer;
};

// Programs can read columns by index, so add new ones at the end.
constexpr auto kCsvColumns = std::to_array<CsvColumn>({
    {"name", "/name"},
    {"source", "/source"},
    {"state", "/state"},
    {"solvable", "/result/solvable"},
    {"optimal_moves", kOptimalMovesPointer},
    {"reachable_positions", "/result/reachable_positions"},
    {"goal_positions", "/result/goal_positions"},
    {"hardest_start_moves", "/hardest_start/optimal_moves"},
    {"unmoved_pieces", "/unmoved_pieces"},
    {"solution", "/card_notation"},
    {"from_stored_result", "/from_stored_result"},
    {"id", "/id"},
    {"error", "/error"},
    {"tag", "/tag"},
    {"metric", "/metric"},
    {"hardest_start", kHardestBoardPointer},
    {"component_id", kComponentIdPointer},
    {"removable_pieces", "/analysis/removable_pieces"},
    {"duplicate_of", ""},  // No field of the API's job.
    {"submitted_at", "/submitted_at"},
    {"start", kStartBoardPointer},
    {"optimal_solution_count", "/analysis/optimal_solution_count"},
    {"optimal_first_moves", "/analysis/first_move_notation"},
    {"submitted_by", "/submitted_by"},
});

// Returns the value at `json_pointer` as text, or "" if it is absent or null. Not escaped.
std::string get_cell(const Json& job, std::string_view json_pointer) {
  const Json::json_pointer pointer{std::string(json_pointer)};
  if (json_pointer == kOptimalMovesPointer && has_optimal_best_known_solution(job))
    return job.at("lower_bound").dump();
  if (!job.contains(pointer)) return "";
  const Json& value = job.at(pointer);
  if (value.is_array()) {
    return fmt::to_string(fmt::join(value.get<std::vector<std::string>>(), " "));
  }
  // Without its masks, the board is another puzzle.
  if (json_pointer == kHardestBoardPointer && job.at("hardest_start").contains("allowed"))
    return "";
  if (json_pointer == kHardestBoardPointer || json_pointer == kStartBoardPointer) {
    return fmt::to_string(fmt::join(split_fields(value.get_ref<const std::string&>(), "\n"), "/"));
  }
  if (value.is_string()) return value;
  return value.is_null() ? "" : value.dump();
}

std::string format_notes(const Json& job, const std::string& original_name) {
  std::vector<std::string> notes;
  if (!original_name.empty()) notes.push_back("duplicate of " + original_name);
  const auto add_note = [&](std::string_view prefix, std::string_view json_pointer) {
    const std::string cell = get_cell(job, json_pointer);
    if (!cell.empty()) notes.push_back(fmt::format("{}{}", prefix, cell));
  };
  if (get_cell(job, "/result/solvable") == "false") notes.emplace_back("unsolvable");
  if (job.contains("hardest_start")) {
    const std::string board = get_cell(job, kHardestBoardPointer);
    notes.push_back(fmt::format("hardest start: {} moves from {}",
                                get_cell(job, "/hardest_start/optimal_moves"),
                                board.empty() ? "a covered gate (see --json)" : board));
  }
  if (get_cell(job, "/result/solvable") == "true")
    add_note("optimal solutions: ", "/analysis/optimal_solution_count");
  add_note("first moves: ", "/analysis/first_move_notation");
  add_note("removable: ", "/analysis/removable_pieces");
  if (!job.contains("analysis")) add_note("not moved by this solution: ", "/unmoved_pieces");
  if (job.value("from_stored_result", false)) notes.emplace_back("stored result");
  add_note("tag: ", "/tag");
  if (job.value("submitted_by", kMainTokenName) != kMainTokenName) add_note("by ", "/submitted_by");
  add_note("proven optimal moves: ", "/proven_solution/optimal_moves");
  if (!has_optimal_best_known_solution(job)) {
    add_note("lower bound: ", "/lower_bound");
    add_note("best known, unproven: ", "/best_known_solution/move_count");
  }
  add_note("at depth ", "/progress/depth");
  add_note("", "/waiting_reason");
  add_note("", "/result_warning");
  add_note("", "/error");
  return fmt::to_string(fmt::join(notes, "; "));
}

std::string format_text_row(const JobTable& table, const std::array<std::string, 10>& cells) {
  const auto& [id, name, state, moves, positions, goals, metric, submitted_at, start, notes] =
      cells;
  const std::string row = fmt::format(
      "{}{:<{}}  {:<9}  {:>5}  {:>15}  {:>15}  {:<6}  {}{}",
      table.shows_id ? fmt::format("{:<{}}  ", id, kJobIdWidth) : "", escape_for_terminal(name),
      std::max<std::size_t>(table.name_width, 4), state, moves, positions, goals, metric,
      table.shows_id ? fmt::format("{:<24}  {:<{}}  ", submitted_at, escape_for_terminal(start),
                                   kStartBoardWidth)
                     : "",
      escape_for_terminal(notes));
  return boost::trim_right_copy(row) + "\n";
}

template <typename CellFormatter>
std::string format_csv_row(CellFormatter format_cell) {
  std::vector<std::string> cells(kCsvColumns.size());
  std::ranges::transform(kCsvColumns, cells.begin(), format_cell);
  return fmt::format("{}\n", fmt::join(cells, ","));
}

// Returns the name of the first job with this job's component_id, or "" if this is the first.
std::string register_component(std::map<std::string, std::string>& first_names, const Json& job) {
  const std::string component_id = get_cell(job, kComponentIdPointer);
  if (component_id.empty()) return "";
  const std::string name = get_cell(job, "/name");
  const auto [entry, is_first] =
      first_names.try_emplace(component_id, name.empty() ? get_cell(job, "/id") : name);
  return is_first ? "" : entry->second;
}

}  // namespace

std::string JobTable::format_header() const {
  if (format == OutputFormat::kJson) return "";
  if (format == OutputFormat::kCsv) {
    return format_csv_row([](const CsvColumn& column) { return column.name; });
  }
  return format_text_row(*this, {"id", "name", "state", "moves", "positions", "goals", "metric",
                                 "submitted_at", "start", "notes"});
}

std::string JobTable::format_row(const Json& job) {
  if (format == OutputFormat::kJson) return format_json_line(job);
  const std::string original_name = job.value("duplicate_of", register_component(first_names, job));
  if (format == OutputFormat::kCsv) {
    return format_csv_row([&](const CsvColumn& column) {
      return escape_for_csv(column.json_pointer.empty() ? original_name
                                                        : get_cell(job, column.json_pointer));
    });
  }
  const auto format_result_count = [&](const char* key) {
    const bool has_count = job.contains("result") && !job.at("result").at(key).is_null();
    return has_count ? format_count(job.at("result").at(key)) : "";
  };
  return format_text_row(
      *this, {get_cell(job, "/id"), get_cell(job, "/name"), get_cell(job, "/state"),
              get_cell(job, kOptimalMovesPointer), format_result_count("reachable_positions"),
              format_result_count("goal_positions"), get_cell(job, "/metric"),
              get_cell(job, "/submitted_at"), get_cell(job, kStartBoardPointer),
              format_notes(job, original_name)});
}

bool has_optimal_best_known_solution(const Json& job) {
  return job.value("/best_known_solution/is_optimal"_json_pointer, false);
}

std::string format_json_line(const Json& value) {
  return value.dump(-1, ' ', /*ensure_ascii=*/true) + "\n";
}

}  // namespace neroli::cli
