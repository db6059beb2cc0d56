#include "api/job_json.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <array>
#include <nlohmann/json.hpp>

#include <utility>

#include "api/api_error.h"
#include "api/json_response.h"
#include "jobs/job_record.h"
#include "jobs/job_service.h"
#include "jobs/record_validation.h"
#include "puzzle/canonical_form.h"
#include "puzzle/formats/native_format.h"
#include "puzzle/goal_parity.h"
#include "puzzle/position.h"
#include "puzzle/result_json.h"
#include "puzzle/solution.h"
#include "render/board_style.h"

namespace neroli {
namespace {

using Json = nlohmann::ordered_json;

std::string format_timestamp(std::chrono::system_clock::time_point time) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(std::chrono::system_clock::to_time_t(seconds)),
                     std::chrono::floor<std::chrono::milliseconds>(time - seconds).count());
}

Json encode_progress(const SearchProgress& progress) {
  Json object{{"depth", std::max<std::size_t>(progress.depth_histogram.size(), 1) - 1},
              {"positions_so_far", progress.positions_so_far},
              {"node_count", progress.node_count},
              {"unfinished_histogram", progress.depth_histogram},
              {"elapsed_seconds", progress.elapsed_seconds},
              {"estimated_positions", encode_estimated_count(progress.estimated_positions)},
              {"estimated_remaining_seconds", nullptr}};
  if (progress.estimated_remaining_seconds) {
    object["estimated_remaining_seconds"] = *progress.estimated_remaining_seconds;
  }
  if (const std::optional<StorageSize>& peak = progress.estimated_peak) {
    object["estimated_memory_bytes"] = encode_estimated_count(peak->memory_bytes);
    object["estimated_disk_bytes"] = encode_estimated_count(peak->disk_bytes);
  }
  if (!progress.capacity_warning.empty()) object["capacity_warning"] = progress.capacity_warning;
  if (progress.replayed_depth) object["replayed_depth"] = *progress.replayed_depth;
  if (!progress.distance_histogram.empty()) {
    object["unfinished_distance_histogram"] = progress.distance_histogram;
  }
  return object;
}

Json encode_timing(const DepthTiming& timing) {
  return {{"depth", timing.depth},
          {"node_count", timing.node_count},
          {"elapsed_seconds", timing.elapsed_seconds},
          {"search_seconds", timing.search_seconds},
          {"exchange_seconds", timing.exchange_seconds},
          {"waiting_seconds", timing.waiting_seconds},
          {"lookahead_seconds", timing.lookahead_seconds},
          {"checkpoint_seconds", timing.checkpoint_seconds},
          {"slowest_node_id", timing.slowest_node_id},
          {"bytes_sent", timing.bytes_sent}};
}

Json encode_statistics(const SearchStatistics& statistics, double elapsed_seconds,
                       JobDetail detail) {
  Json object{{"elapsed_seconds", elapsed_seconds},
              {"positions_expanded", statistics.positions_expanded},
              {"representation", get_representation_name(statistics.representation)},
              {"records_expanded", statistics.records_expanded},
              {"successors_generated", statistics.successors_generated},
              {"successors_sent", statistics.successors_sent},
              {"messages_sent", statistics.messages_sent},
              {"bytes_sent", statistics.bytes_sent},
              {"recoveries", statistics.recoveries},
              {"peak_node_memory_bytes", statistics.peak_node_memory_bytes},
              {"checkpoint_bytes_sent", statistics.checkpoint_bytes_sent},
              {"spilled_bytes", statistics.spilled_bytes},
              {"load_imbalance", statistics.load_imbalance}};
  if (statistics.method != SearchMethod::kAuto)
    object["method"] = get_method_name(statistics.method);
  if (detail == JobDetail::kFull) {
    Json& timeline = object["timeline"] = Json::array();
    for (const DepthTiming& timing : statistics.timeline) timeline.push_back(encode_timing(timing));
  }
  return object;
}

Json encode_compact_result(const PuzzleResult& result) {
  Json object =
      encode_result({result.reachable_positions, result.goal_positions, result.depth_histogram,
                     result.solvable, result.optimal_moves, /*solution=*/std::nullopt});
  if (result.solution) object["solution"] = Json::array();
  return object;
}

void add_solution_fields(const Puzzle& puzzle, const std::vector<Move>& solution, Json& object) {
  object["unmoved_pieces"] = find_unmoved_pieces(puzzle, solution);
  object["card_notation"] = Json::array();
}

// Omits a grid of long labels, which can exceed the memory that a reply reserves for the record.
void add_start_grid(const Puzzle& puzzle, Json& object) {
  constexpr std::size_t kMaxStartGridBytes = 4096;
  // Each cell is as wide as the longest label, and has a separator.
  const auto is_too_long = [&](const PieceView& view) {
    return puzzle.terrain.size() * (view.piece->label.size() + 1) > kMaxStartGridBytes;
  };
  if (std::ranges::any_of(list_pieces(puzzle), is_too_long)) return;
  object["start"] = fmt::format(
      "{}\n", fmt::join(format_position_rows(puzzle, get_start_position(puzzle)), "\n"));
}

void add_solution_bounds(const Puzzle& puzzle, const SearchProgress& progress, Json& object) {
  if (puzzle.goals.empty() || is_goal_excluded_by_parity(puzzle)) return;
  if (progress.lower_bound) object["lower_bound"] = *progress.lower_bound;
  if (!progress.best_known_solution) return;
  Json moves = Json::array();
  for (const Move& move : *progress.best_known_solution) moves.push_back(encode_move(move));
  const std::size_t move_count = progress.best_known_solution->size();
  object["best_known_solution"] = {{"move_count", move_count},
                                   {"is_optimal", progress.lower_bound == move_count},
                                   {"solution", std::move(moves)}};
}

std::vector<std::size_t> list_cells(const Puzzle& puzzle, const auto& is_listed) {
  std::vector<std::size_t> cells;
  for (std::size_t cell = 0; cell < puzzle.terrain.size(); ++cell) {
    if (is_listed(cell)) cells.push_back(cell);
  }
  return cells;
}

std::vector<std::size_t> list_terrain_cells(const Puzzle& puzzle, Terrain terrain) {
  return list_cells(puzzle, [&](std::size_t cell) { return puzzle.terrain[cell] == terrain; });
}

std::vector<std::size_t> list_thin_wall_cells(const Puzzle& puzzle, ThinWallSet wall) {
  if (puzzle.thin_walls.empty()) return {};
  return list_cells(puzzle,
                    [&](std::size_t cell) { return (puzzle.thin_walls[cell] & wall) != 0; });
}

// Returns the cells, other than walls, that pieces of `piece_class` cannot cover.
std::vector<std::size_t> list_closed_cells(const Puzzle& puzzle, const PieceClass& piece_class) {
  return list_cells(puzzle, [&](std::size_t cell) {
    return !piece_class.is_cell_allowed[cell] && puzzle.terrain[cell] != Terrain::kWall;
  });
}

Json encode_goal(const Puzzle& puzzle, const Goal& goal) {
  Json placements = Json::array();
  for (const GoalPlacement& placement : goal.placements) {
    Json alternatives = Json::array();
    for (const CellIndex anchor : placement.anchors) {
      alternatives.push_back(
          get_covered_cells(puzzle, puzzle.classes[placement.class_index], anchor));
    }
    placements.push_back({{"class", placement.class_index}, {"alternatives", alternatives}});
  }
  return {{"placements", placements}, {"empty_cells", goal.empty_cells}};
}

// Leaves the lists `solution` and `card_notation` empty. Sets `puzzle` if the record is valid.
Json encode_job(const Job& job, JobDetail detail, Puzzle& puzzle) {
  Json object{{"id", job.id},
              {"name", job.name},
              {"state", kJobStateNames.at(static_cast<std::size_t>(job.state))},
              {"submitted_at", format_timestamp(job.submitted_at)}};
  if (!job.submitted_by.empty()) object["submitted_by"] = job.submitted_by;
  if (!job.tag.empty()) object["tag"] = job.tag;
  try {
    puzzle = decode_job_puzzle(job);
  } catch (const InputError& error) {
    // An earlier release has imported it. It must not fail the page that lists it.
    object["state"] = "failed";
    object["error"] = fmt::format("the job's record is invalid: {}", error.what());
    return object;
  }
  object["kind"] = get_kind_name(puzzle.kind);
  object["metric"] = get_metric_name(puzzle.metric);
  add_start_grid(puzzle, object);
  if (job.options.force) object["force"] = true;
  if (job.options.max_positions != 0) object["max_positions"] = job.options.max_positions;
  if (job.options.analyze) object["analyze"] = true;
  if (job.options.find_hardest_start) object["hardest_start_requested"] = true;
  if (job.options.representation != RepresentationKind::kAuto) {
    object["representation"] = get_representation_name(job.options.representation);
  }
  if (job.options.solution_only) object["solution_only"] = true;
  if (job.options.method != SearchMethod::kAuto)
    object["method"] = get_method_name(job.options.method);
  if (job.options.max_seconds != 0) object["max_seconds"] = job.options.max_seconds;
  if (job.priority != JobPriority::kNormal) object["priority"] = get_priority_name(job.priority);
  if (job.driver_id) object["driver_id"] = *job.driver_id;
  if (!job.waiting_reason.empty()) object["waiting_reason"] = job.waiting_reason;
  if (job.progress) object["progress"] = encode_progress(*job.progress);
  if (job.proven_solution) {
    object["proven_solution"] = {{"optimal_moves", job.proven_solution->size()},
                                 {"solution", Json::array()}};
    add_solution_fields(puzzle, *job.proven_solution, object);
  } else if (job.progress && !job.outcome) {
    add_solution_bounds(puzzle, *job.progress, object);
  }
  if (job.state == JobState::kFailed) object["error"] = job.error;
  if (const std::optional<SearchOutcome>& outcome = job.outcome) {
    object["puzzle_digest"] = format_puzzle_digest(puzzle);
    object["result"] = encode_compact_result(outcome->result);
    if (job.may_be_wrong) {
      object["result_warning"] =
          "may be wrong: release 0.4.0 or earlier may have searched it, and the search had a "
          "recovery; submit the puzzle with a new idempotency key";
    }
    object["from_stored_result"] = !job.reused_job_id.empty();
    if (!job.reused_job_id.empty()) object["source_job_id"] = job.reused_job_id;
    if (outcome->result.solution) add_solution_fields(puzzle, *outcome->result.solution, object);
    if (outcome->hardest_start) {
      object["hardest_start"] = encode_hardest_start(puzzle, *outcome->hardest_start);
    }
    if (outcome->analysis) object["analysis"] = encode_analysis(puzzle, *outcome->analysis);
    object["statistics"] = encode_statistics(outcome->statistics, job.elapsed_seconds, detail);
  }
  return object;
}

// Appends the prefix of `remainder` up to the empty list `key`, and `encode(move)` for each move as
// its elements. Returns the text after them. A string cannot match, because its quotes are escaped.
std::string_view append_move_list(std::string_view remainder, std::string_view key,
                                  const std::vector<Move>& moves, const auto& encode,
                                  std::string& text) {
  const std::string prefix = fmt::format(R"("{}":[)", key);
  const std::size_t index = remainder.find(prefix + ']');
  if (index == std::string_view::npos) return remainder;
  text += remainder.substr(0, index + prefix.size());
  for (const Move& move : moves) {
    if (&move != moves.data()) text += ',';
    text += format_json(encode(move));
  }
  return remainder.substr(index + prefix.size());
}

}  // namespace

std::string format_puzzle_digest(const Puzzle& puzzle) {
  return fmt::format("{:016x}", compute_record_digest(serialize_compact_puzzle(puzzle)));
}

// The moves are written directly to `text`: their tree would take about 20 times that memory.
void append_job(const Job& job, std::string& text, JobDetail detail) {
  constexpr std::size_t kSyntaxBytesPerMove = 28;
  constexpr std::size_t kSyntaxBytesPerMember = 14;
  constexpr std::size_t kResponseEndBytes = 4096;
  if (job.is_deleted) throw ApiError(ErrorCode::kDeleted, create_deleted_error().message);
  Puzzle puzzle;
  const std::string outline = format_json(encode_job(job, detail, puzzle));
  const auto& solution = job.outcome ? job.outcome->result.solution : job.proven_solution;
  std::string_view remainder = outline;
  if (solution) {
    std::size_t byte_count = text.size() + outline.size() + kResponseEndBytes;
    for (const Move& move : *solution) {
      byte_count += (2 * move.piece.size()) + (3 * move.path.size()) + kSyntaxBytesPerMove;
      for (const std::string& label : move.with)
        byte_count += (2 * label.size()) + kSyntaxBytesPerMember;
    }
    text.reserve(byte_count);
    remainder = append_move_list(remainder, "solution", *solution, encode_move, text);
    remainder = append_move_list(
        remainder, "card_notation", *solution,
        [&](const Move& move) { return format_card_move(puzzle, move); }, text);
  }
  text += remainder;
}

Json encode_resolved_puzzle(const Puzzle& puzzle) {
  const std::vector<Color> class_colors = choose_class_colors(puzzle);
  Json pieces = Json::array();
  for (const PieceView& view : list_pieces(puzzle)) {
    pieces.push_back(
        {{"label", view.piece->label},
         {"class", view.class_index},
         {"cells", get_covered_cells(puzzle, *view.piece_class, view.piece->start_anchor)},
         {"moves_horizontally", view.piece_class->moves_horizontally},
         {"moves_vertically", view.piece_class->moves_vertically},
         {"closed_cells", list_closed_cells(puzzle, *view.piece_class)},
         {"color", fmt::format("#{:06x}", class_colors[view.class_index])}});
    if (const std::vector<bool>& is_stop = view.piece_class->is_stop; !is_stop.empty())
      pieces.back()["stops"] = list_cells(puzzle, [&](std::size_t cell) { return is_stop[cell]; });
  }
  Json exits = Json::array();
  for (const BoardExit& exit : find_board_exits(puzzle)) {
    exits.push_back({{"cell", exit.cell}, {"edge", get_edge_name(exit.edge)}});
  }
  Json goals = Json::array();
  for (const Goal& goal : puzzle.goals) goals.push_back(encode_goal(puzzle, goal));
  return {{"name", puzzle.name},
          {"kind", get_kind_name(puzzle.kind)},
          {"metric", get_metric_name(puzzle.metric)},
          {"row_count", puzzle.row_count},
          {"column_count", puzzle.column_count},
          {"walls", list_terrain_cells(puzzle, Terrain::kWall)},
          {"gates", list_terrain_cells(puzzle, Terrain::kGate)},
          {"right_thin_walls", list_thin_wall_cells(puzzle, kRightThinWall)},
          {"bottom_thin_walls", list_thin_wall_cells(puzzle, kBottomThinWall)},
          {"carry", puzzle.can_carry},
          {"pieces", pieces},
          {"goals", goals},
          {"exits", exits},
          {"canonical_form", serialize_puzzle(puzzle)}};
}

Json encode_puzzle_entry(const PuzzleEntry& entry) {
  Json object{{"line", entry.line_number.value_or(0)},
              {"format", get_format_name(entry.format)},
              {"warnings", Json::array()}};
  if (entry.error) object["error"] = ApiError(*entry.error).encode_json();
  if (entry.parsed) {
    for (const Diagnostic& warning : entry.parsed->warnings) {
      object["warnings"].push_back(format_diagnostic(warning));
    }
    object["puzzle"] = encode_resolved_puzzle(entry.parsed->puzzle);
    object["puzzle"]["native"] = encode_definition(entry.parsed->definition);
  }
  return object;
}

}  // namespace neroli
