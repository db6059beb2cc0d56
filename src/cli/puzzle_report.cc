#include "cli/puzzle_report.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <numeric>
#include <span>
#include <vector>

#include "base/count.h"
#include "cli/job_table.h"
#include "cli/terminal.h"
#include "puzzle/definition.h"
#include "puzzle/position.h"
#include "puzzle/result_json.h"
#include "puzzle/rule_keys.h"
#include "puzzle/solution.h"
#include "puzzle/text.h"

namespace neroli::cli {
namespace {

using client::Json;

constexpr std::size_t kLineWidth = 80;

std::string format_field(std::string_view name, std::string_view value) {
  return fmt::format("{:<21}{}\n", name, value);
}

std::string format_wrapped_words(const std::vector<std::string>& words) {
  std::string text;
  std::string line = " ";
  for (const std::string& word : words) {
    if (line.size() + 1 + word.size() > kLineWidth) text += std::exchange(line, " ") + "\n";
    line += " " + word;
  }
  return text + line + "\n";
}

std::string format_grids(const Puzzle& puzzle) {
  const std::vector<std::string> start_rows =
      format_position_rows(puzzle, get_start_position(puzzle));
  const std::size_t width = std::max<std::size_t>(start_rows.front().size(), 6) + 4;
  const bool has_goal = !puzzle.goals.empty();
  std::string text = has_goal ? fmt::format("  {:<{}}goal\n", "start", width) : "  start\n";
  if (!has_goal) return text + fmt::format("  {}\n", fmt::join(start_rows, "\n  "));
  for (const Goal& goal : puzzle.goals) {
    const bool is_first = &goal == &puzzle.goals.front();
    if (!is_first) text += fmt::format("  {:<{}}or\n", "", width);
    const std::vector<std::string> goal_rows = format_goal_rows(puzzle, goal);
    for (std::size_t row = 0; row < goal_rows.size(); ++row) {
      text += fmt::format("  {:<{}}{}\n", is_first ? start_rows[row] : "", width, goal_rows[row]);
    }
    for (const GoalPlacement& placement : goal.placements) {
      if (placement.anchors.size() == 1) continue;
      text += fmt::format("  {:<{}}(one of {} goal placements of {})\n", "", width,
                          placement.anchors.size(),
                          puzzle.classes[placement.class_index].pieces.front().label);
    }
  }
  return text;
}

std::string format_rule_keys(const Puzzle& puzzle) {
  const auto format_grid = [](std::string_view title, std::string_view grid) {
    return fmt::format("{}\n  {}\n", title, fmt::join(split_fields(grid, "\n"), "\n  "));
  };
  std::string text;
  if (puzzle.can_carry)
    text += format_field("Carry", "a piece can take pieces in its pocket along");
  if (const auto grid = format_thin_walls(puzzle))
    text += format_grid("Thin walls (R: right, D: below, +: both)", *grid);
  std::map<std::string, std::vector<std::string>> labels_by_mask;
  for (const auto& [label, mask] : format_stop_masks(puzzle)) labels_by_mask[mask].push_back(label);
  for (const auto& [mask, labels] : labels_by_mask)
    text += format_grid(fmt::format("Stops of the first cell of {}", fmt::join(labels, " ")), mask);
  return text;
}

// Adjacent depths share a row if there are too many for one screen.
std::string format_histogram(std::string_view title, std::span<const std::uint64_t> counts,
                             std::optional<std::uint64_t> marked_depth) {
  constexpr std::size_t kMaxRowCount = 24;
  constexpr std::size_t kBarWidth = 36;
  const std::size_t depths_per_row = (counts.size() + kMaxRowCount - 1) / kMaxRowCount;
  std::vector<std::uint64_t> row_totals;
  for (std::size_t depth = 0; depth < counts.size(); ++depth) {
    if (depth % depths_per_row == 0) row_totals.push_back(0);
    row_totals.back() += counts[depth];
  }
  const std::uint64_t max_total = std::ranges::max(row_totals);
  std::string text = fmt::format("\n{}\n", title);
  for (std::size_t row = 0; row < row_totals.size(); ++row) {
    const std::size_t first = row * depths_per_row;
    const std::size_t last = std::min(first + depths_per_row, counts.size()) - 1;
    const bool has_complete_history = marked_depth && *marked_depth / depths_per_row == row;
    const auto bar_width = static_cast<std::size_t>(
        (__uint128_t{row_totals[row]} * kBarWidth + max_total - 1) / max_total);
    text += fmt::format("  {:>{}}  {:>{}}  {}{}\n",
                        first == last ? fmt::to_string(first) : fmt::format("{}-{}", first, last),
                        2 * fmt::to_string(counts.size()).size() + 1, format_count(row_totals[row]),
                        format_count(max_total).size(), std::string(bar_width, '#'),
                        has_complete_history ? " <- first goal" : "");
  }
  return text;
}

std::string format_moves(const std::vector<std::string>& card_moves) {
  return "\nSolution (piece, direction, cells)\n" + format_wrapped_words(card_moves);
}

std::string format_solution(const Puzzle& puzzle, const std::vector<Move>& moves) {
  std::vector<std::string> card_moves(moves.size());
  std::ranges::transform(moves, card_moves.begin(),
                         [&](const Move& move) { return format_card_move(puzzle, move); });
  std::string text = format_moves(card_moves);
  const std::vector<std::string> unmoved_pieces = find_unmoved_pieces(puzzle, moves);
  if (!unmoved_pieces.empty()) {
    text += "\nPieces that this solution does not move (they can still be obstacles)\n" +
            format_wrapped_words(unmoved_pieces);
  }
  return text;
}

std::string format_hardest_start(const Puzzle& puzzle, const HardestStart& hardest) {
  const PieceAnchors anchors = assign_labels(puzzle, hardest.position);
  std::string text =
      fmt::format("\nHardest start: {} moves\n  {}\n", hardest.distance_histogram.size() - 1,
                  fmt::join(format_position_rows(puzzle, anchors), "\n  "));
  if (covers_gate(puzzle, anchors)) {
    text += "A piece covers a gate, so this start needs these keys:\n";
    if (const auto groups = list_class_groups(puzzle); !groups.empty())
      text += fmt::format("  interchangeable = {}\n", Json(groups).dump());
    text += "  [allowed]\n";
    for (const auto& [label, mask] : format_allowed_masks(puzzle, anchors)) {
      text +=
          fmt::format("  {} = [\"{}\"]\n", label, fmt::join(split_fields(mask, "\n"), "\", \""));
    }
  }
  return text + format_histogram("Positions by distance to the nearest goal",
                                 hardest.distance_histogram, std::nullopt);
}

std::string format_analysis(const Json& analysis) {
  std::string text =
      "\n" + format_field("Component ID", analysis.at("component_id").get<std::string>());
  const auto add_list = [&](std::string_view title, const char* key) {
    if (!analysis.contains(key) || !analysis.at(key).is_array()) return;
    const auto words = analysis.at(key).get<std::vector<std::string>>();
    text += format_field(title, words.empty() ? "none" : fmt::to_string(fmt::join(words, " ")));
  };
  add_list("Removable pieces", "removable_pieces");
  if (const Json count = analysis.value("optimal_solution_count", Json()); count.is_string())
    text += format_field("Optimal solutions", count.get<std::string>());
  add_list("Their first moves", "first_move_notation");
  return text;
}

// Returns "[####------] about 2 min left, ", or "" before the first estimate.
std::string format_remaining_time(const Json& progress) {
  const Json remaining = progress.value("estimated_remaining_seconds", Json());
  if (!remaining.is_number()) return "";
  const double elapsed_seconds = progress.at("elapsed_seconds");
  const double remaining_seconds = std::max(remaining.get<double>(), 1.0);
  return fmt::format("{} about {} left, ",
                     format_progress_bar(elapsed_seconds / (elapsed_seconds + remaining_seconds)),
                     format_duration(remaining_seconds));
}

std::string format_progress(const Json& progress) {
  std::string text = format_remaining_time(progress);
  if (const auto depth = progress.find("replayed_depth"); depth != progress.end())
    text += fmt::format("replaying lost work of depth {}, ", depth->get<std::uint64_t>());
  if (const auto distances = progress.find("unfinished_distance_histogram");
      distances != progress.end()) {
    return text + fmt::format("hardest start: at least {} moves", distances->size() - 1);
  }
  if (const Json estimate = progress.value("estimated_positions", Json()); estimate.is_number()) {
    text += fmt::format("about {} in all, ", format_rounded_count(estimate));
  }
  return text + fmt::format("depth {}, {} positions so far",
                            progress.at("depth").get<std::uint64_t>(),
                            format_count(progress.at("positions_so_far")));
}

std::string format_solution_bounds(const Json& job) {
  std::string text;
  const std::uint64_t lower_bound = job.value("lower_bound", std::uint64_t{0});
  const bool is_optimal = has_optimal_best_known_solution(job);
  if (lower_bound > 0 && !is_optimal) {
    text += format_field("Lower bound",
                         fmt::format("no solution has fewer than {} moves", lower_bound));
  }
  if (!job.contains("best_known_solution")) return text;
  std::vector<std::string> moves;
  for (const Json& move : job.at("best_known_solution").at("solution")) {
    auto labels = move.value("with", std::vector<std::string>());
    labels.insert(labels.begin(), move.at("piece"));
    moves.push_back(
        fmt::format("{}:{}", fmt::join(labels, "+"), move.at("path").get<std::string>()));
  }
  if (is_optimal) {
    return format_field("Optimal moves", fmt::format("{}, proven", lower_bound)) +
           "\nOne optimal solution (piece, steps)\n" + format_wrapped_words(moves);
  }
  return text +
         format_field("Best known solution",
                      fmt::format("{} moves; not proven to be the shortest", moves.size())) +
         "\nBest known moves (piece, steps)\n" + format_wrapped_words(moves);
}

std::string format_statistics(const Json& job) {
  if (job.value("from_stored_result", false)) {
    return "\nAnswered from a stored result; --force searches again.\n";
  }
  const Json& statistics = job.at("statistics");
  std::string text = fmt::format("\nSearched in {:.3f} s; peak memory {} per node",
                                 statistics.at("elapsed_seconds").get<double>(),
                                 format_byte_count(statistics.at("peak_node_memory_bytes")));
  if (const std::uint64_t bytes_sent = statistics.at("bytes_sent"); bytes_sent > 0) {
    text += fmt::format("; {} sent between nodes", format_byte_count(bytes_sent));
  }
  if (const std::uint64_t recovery_count = statistics.at("recoveries"); recovery_count > 0) {
    text += fmt::format("; recoveries: {}", recovery_count);
  }
  return text + ".\n";
}

}  // namespace

std::string format_puzzle(const Puzzle& puzzle) {
  std::string text = fmt::format("{}\n{} puzzle, {} rows, {} columns, {} pieces, {} metric\n\n{}\n",
                                 escape_for_terminal(puzzle.name), get_kind_name(puzzle.kind),
                                 puzzle.row_count, puzzle.column_count, list_pieces(puzzle).size(),
                                 get_metric_name(puzzle.metric), format_grids(puzzle));
  std::vector<std::string> identical_groups;
  std::vector<std::string> horizontal_labels;
  std::vector<std::string> vertical_labels;
  for (const PieceClass& piece_class : puzzle.classes) {
    std::vector<std::string> labels;
    for (const Piece& piece : piece_class.pieces) {
      labels.push_back(piece.label);
      if (!piece_class.moves_vertically) horizontal_labels.push_back(piece.label);
      if (!piece_class.moves_horizontally) vertical_labels.push_back(piece.label);
    }
    if (labels.size() > 1) identical_groups.push_back(fmt::to_string(fmt::join(labels, "=")));
  }
  const auto append_list = [&](std::string_view name, const std::vector<std::string>& items) {
    if (!items.empty()) text += format_field(name, fmt::to_string(fmt::join(items, " ")));
  };
  append_list("Identical pieces", identical_groups);
  append_list("Horizontal only", horizontal_labels);
  append_list("Vertical only", vertical_labels);
  return text + format_rule_keys(puzzle);
}

std::string format_forecast(const Json& forecast) {
  const Json& position_count = forecast.at("estimated_positions");
  if (position_count.is_null()) return format_field("Positions", "unknown");
  return format_field("Positions", "at most about " + format_rounded_count(position_count)) +
         format_field("That many take",
                      fmt::format("roughly {} of memory, {} of disk and {} of one core",
                                  format_byte_count(forecast.at("estimated_memory_bytes")),
                                  format_byte_count(forecast.at("estimated_disk_bytes")),
                                  format_duration(forecast.at("estimated_cpu_seconds"))));
}

std::string format_result(const Puzzle& puzzle, const PuzzleResult& result) {
  std::string text =
      format_field("Optimal moves", result.optimal_moves ? fmt::to_string(*result.optimal_moves)
                                    : result.solvable    ? "none: unsolvable"
                                                         : "none: there is no goal");
  if (result.has_counts()) {
    text += format_field("Reachable positions", format_count(result.reachable_positions));
    text += format_field("Goal positions", format_count(result.goal_positions));
    text += format_field("Greatest depth", fmt::to_string(result.depth_histogram.size() - 1));
    text += format_histogram("Positions by depth", result.depth_histogram, result.optimal_moves);
  } else {
    text += format_field("Reachable positions", "not counted (--solution-only)");
  }
  if (result.solution && !result.solution->empty()) {
    text += format_solution(puzzle, *result.solution);
  }
  return text;
}

std::string format_partial_answer(const Json& job) {
  if (!job.contains("proven_solution")) return format_solution_bounds(job);
  const auto moves = job.at("card_notation").get<std::vector<std::string>>();
  return format_field("Optimal moves", fmt::format("{} (proven)", moves.size())) +
         (moves.empty() ? "" : format_moves(moves));
}

std::string format_job(const Puzzle& puzzle, const Json& job) {
  if (!job.contains("result")) {
    return format_field("State", escape_for_terminal(describe_job_state(job))) +
           format_partial_answer(job);
  }
  std::string text = format_result(puzzle, decode_result(job.at("result")));
  if (job.contains("result_warning"))
    text +=
        format_field("Warning", escape_for_terminal(job.at("result_warning").get<std::string>()));
  if (job.contains("hardest_start")) {
    text += format_hardest_start(puzzle, decode_hardest_start(job.at("hardest_start")));
  }
  if (job.contains("analysis")) text += format_analysis(job.at("analysis"));
  return text + format_statistics(job);
}

std::string describe_job_state(const Json& job) {
  const std::string state = job.at("state");
  std::vector<std::string> details;
  for (const char* key : {"error", "waiting_reason", "result_warning"}) {
    if (job.contains(key)) details.push_back(job.at(key));
  }
  if (job.contains("progress")) details.push_back(format_progress(job.at("progress")));
  if (const auto pointer = "/progress/capacity_warning"_json_pointer; job.contains(pointer))
    details.push_back(job.at(pointer));
  if (has_optimal_best_known_solution(job)) {
    details.push_back(
        fmt::format("the optimum of {} moves is proven", job.value("lower_bound", 0)));
  } else if (job.contains("best_known_solution")) {
    details.push_back(fmt::format("the optimum is {} to {} moves", job.value("lower_bound", 0),
                                  job.at("best_known_solution").at("move_count").get<int>()));
  } else if (job.value("lower_bound", 0) > 0) {
    details.push_back(
        fmt::format("no solution has fewer than {} moves", job.value("lower_bound", 0)));
  }
  return details.empty() ? state : fmt::format("{}: {}", state, fmt::join(details, "; "));
}

}  // namespace neroli::cli
