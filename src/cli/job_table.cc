#include "cli/job_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/trim.hpp>
#include <nlohmann/json.hpp>
#include <vector>

#include "cli/terminal.h"

namespace neroli::cli {
namespace {

using client::Json;

constexpr std::size_t kJobIdWidth = 64;

struct CsvColumn {
  const char* name;
  const char* json_pointer;
};

constexpr auto kCsvColumns = std::to_array<CsvColumn>({
    {"name", "/name"},
    {"source", "/source"},
    {"state", "/state"},
    {"solvable", "/result/solvable"},
    {"optimal_moves", "/result/optimal_moves"},
    {"reachable_positions", "/result/reachable_positions"},
    {"goal_positions", "/result/goal_positions"},
    {"hardest_start_moves", "/hardest_start/optimal_moves"},
    {"unmoved_pieces", "/unmoved_pieces"},
    {"solution", "/card_notation"},
    {"from_stored_result", "/from_stored_result"},
    {"id", "/id"},
    {"error", "/error"},
    {"tag", "/tag"},
});

// Returns the value at `json_pointer` as text, or "" if it is absent or null. Not escaped.
std::string get_cell(const Json& job, const char* json_pointer) {
  const Json::json_pointer pointer(json_pointer);
  if (!job.contains(pointer)) return "";
  const Json& value = job.at(pointer);
  if (value.is_array())
    return fmt::to_string(fmt::join(value.get<std::vector<std::string>>(), " "));
  if (value.is_string()) return value;
  return value.is_null() ? "" : value.dump();
}

std::string format_notes(const Json& job) {
  std::vector<std::string> notes;
  const auto add_note = [&](std::string_view prefix, const char* json_pointer) {
    const std::string cell = get_cell(job, json_pointer);
    if (!cell.empty()) notes.push_back(fmt::format("{}{}", prefix, cell));
  };
  if (get_cell(job, "/result/solvable") == "false") notes.emplace_back("unsolvable");
  add_note("hardest start: ", "/hardest_start/optimal_moves");
  add_note("never move: ", "/unmoved_pieces");
  if (job.value("from_stored_result", false)) notes.emplace_back("stored result");
  add_note("tag: ", "/tag");
  add_note("at depth ", "/progress/depth");
  add_note("", "/waiting_reason");
  add_note("", "/error");
  return fmt::to_string(fmt::join(notes, "; "));
}

std::string format_text_row(const JobTable& table, const std::array<std::string, 7>& cells) {
  const auto& [id, name, state, moves, positions, goals, notes] = cells;
  const std::string row =
      fmt::format("{}{:<{}}  {:<9}  {:>5}  {:>15}  {:>15}  {}",
                  table.shows_id ? fmt::format("{:<{}}  ", id, kJobIdWidth) : "",
                  escape_for_terminal(name), std::max<std::size_t>(table.name_width, 4), state,
                  moves, positions, goals, escape_for_terminal(notes));
  return boost::trim_right_copy(row) + "\n";
}

template <typename CellFormatter>
std::string format_csv_row(CellFormatter format_cell) {
  std::vector<std::string> cells(kCsvColumns.size());
  std::ranges::transform(kCsvColumns, cells.begin(), format_cell);
  return fmt::format("{}\n", fmt::join(cells, ","));
}

}  // namespace

std::string JobTable::format_header() const {
  if (format == OutputFormat::kJson) return "";
  if (format == OutputFormat::kCsv) {
    return format_csv_row([](const CsvColumn& column) { return column.name; });
  }
  return format_text_row(*this, {"id", "name", "state", "moves", "positions", "goals", "notes"});
}

std::string JobTable::format_row(const Json& job) const {
  if (format == OutputFormat::kJson) return format_json_line(job);
  if (format == OutputFormat::kCsv) {
    return format_csv_row([&](const CsvColumn& column) {
      return escape_for_csv(get_cell(job, column.json_pointer));
    });
  }
  const auto format_result_count = [&](const char* key) {
    return job.contains("result") ? format_count(job.at("result").at(key)) : "";
  };
  return format_text_row(
      *this, {get_cell(job, "/id"), get_cell(job, "/name"), get_cell(job, "/state"),
              get_cell(job, "/result/optimal_moves"), format_result_count("reachable_positions"),
              format_result_count("goal_positions"), format_notes(job)});
}

std::string format_json_line(const Json& value) {
  return value.dump(-1, ' ', /*ensure_ascii=*/true) + "\n";
}

}  // namespace neroli::cli
