#include "jobs/record_validation.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <set>

#include "base/count.h"
#include "base/errors.h"
#include "jobs/holder_record.h"
#include "jobs/job_record.h"
#include "jobs/tombstone.h"
#include "puzzle/canonical_form.h"
#include "puzzle/diagnostic.h"
#include "puzzle/labeled_moves.h"
#include "puzzle/position.h"
#include "puzzle/rule_keys.h"
#include "reference/verifier.h"

namespace neroli {
namespace {

// Leaves room for as many further changes of the driver.
constexpr std::uint32_t kMaxValidGeneration = std::uint32_t{1} << 31;
// The range of std::chrono::system_clock, which counts nanoseconds.
constexpr std::int64_t kMaxSubmissionTimeUs = std::numeric_limits<std::int64_t>::max() / 1000;

void require_condition(bool condition, const char* violation) {
  if (!condition) throw InputError(violation);
}

bool is_legal_position(const Puzzle& puzzle, const Position& position) {
  const std::vector<PieceView> pieces = list_pieces(puzzle);
  if (position.size() != pieces.size()) return false;
  std::set<CellIndex> covered_cells;
  for (std::size_t index = 0; index < pieces.size(); ++index) {
    const PieceClass& piece_class = *pieces[index].piece_class;
    const auto cells = find_covered_cells(puzzle, piece_class, position[index]);
    const auto cover_cell = [&](CellIndex cell) {
      return piece_class.is_cell_allowed[cell] && covered_cells.insert(cell).second;
    };
    if (!cells || !std::ranges::all_of(*cells, cover_cell) ||
        !can_rest_on(puzzle, piece_class, position[index]))
      return false;
  }
  return true;
}

bool is_label_subset(const Puzzle& puzzle, const std::vector<std::string>& labels) {
  std::set<std::string> all_labels;
  for (const PieceView& view : list_pieces(puzzle)) all_labels.insert(view.piece->label);
  return std::ranges::is_sorted(labels) && std::ranges::includes(all_labels, labels);
}

void validate_distances(const PuzzleResult& result, const std::vector<std::uint64_t>& histogram) {
  require_condition(histogram.size() > result.optimal_moves &&
                        histogram.front() == result.goal_positions &&
                        std::ranges::count(histogram, 0U) == 0 &&
                        std::accumulate(histogram.begin(), histogram.end(), __uint128_t{0}) ==
                            result.reachable_positions,
                    "distance_histogram of hardest_start contradicts the result");
}

void validate_optimal_solutions(const Puzzle& puzzle, const PuzzleResult& result,
                                const OptimalSolutions& solutions) {
  const std::string& count = solutions.count;
  const bool is_positive = !count.empty() && count[0] != '0' &&
                           count.find_first_not_of("0123456789") == std::string::npos;
  require_condition(result.solution ? is_positive : count == "0",
                    "optimal_solution_count is not a decimal number that agrees with solvable");
  require_condition(
      result.optimal_moves > 0U ? !solutions.first_moves.empty() : solutions.first_moves.empty(),
      "optimal_first_moves must be empty if and only if the solution has no move");
  for (const Move& move : solutions.first_moves) replay_moves(puzzle, {&move, 1});
}

void validate_outcome(const Puzzle& puzzle, const JobOptions& options,
                      const SearchOutcome& outcome) {
  const PuzzleResult& result = outcome.result;
  require_condition(result.has_counts() != options.solution_only,
                    "the counts must be absent if and only if solution_only is requested");
  const std::vector<std::string> violations = verify_result(puzzle, result);
  if (!violations.empty()) throw InputError(violations.front());
  require_condition(result.reachable_positions <= kMaxCount, "reachable_positions exceeds 2^63-1");
  require_condition(
      outcome.hardest_start.has_value() == (options.find_hardest_start && result.solvable == true),
      "hardest_start must be present if and only if it is requested and the puzzle is solvable");
  if (outcome.hardest_start) validate_distances(result, outcome.hardest_start->distance_histogram);
  require_condition(outcome.analysis.has_value() == options.analyze,
                    "analysis must be present if and only if it is requested");
  if (outcome.analysis && outcome.analysis->optimal_solutions)
    validate_optimal_solutions(puzzle, result, *outcome.analysis->optimal_solutions);
}

void validate_best_known_solution(const Puzzle& puzzle, const SearchProgress& progress) {
  if (!progress.best_known_solution) return;
  PuzzleResult result;
  result.solvable = true;
  result.optimal_moves = progress.best_known_solution->size();
  result.solution = progress.best_known_solution;
  require_condition(verify_result(puzzle, result).empty(),
                    "best_known_solution does not solve the puzzle");
  require_condition(progress.lower_bound <= result.optimal_moves,
                    "best_known_solution has fewer moves than lower_bound");
}

bool is_valid_solution_record(const JobId& id, const stored::JobRecord& fields) {
  return fields.solved_job_id().size() == sizeof(JobId) &&
         id == compute_solution_record_id(decode_job_id(fields.solved_job_id())) &&
         fields.outcome().result().has_solution();
}

void validate_metadata(const StoredRecord& record) {
  if (record.bytes.size() > kMaxRecordBytes) {
    throw InputError(fmt::format("the record has {} bytes, the limit is {}", record.bytes.size(),
                                 kMaxRecordBytes));
  }
  const stored::JobRecord fields = parse_fields(record);
  if (fields.generation() > kMaxValidGeneration &&
      record.version.state == RecordState::kSubmitted) {
    throw InputError(
        fmt::format("generation={} exceeds {}", fields.generation(), kMaxValidGeneration));
  }
  require_condition(record.submitted_at_us >= 0 && record.submitted_at_us <= kMaxSubmissionTimeUs,
                    "submitted_at is outside the years 1970 to 2262");
  require_condition(std::isfinite(fields.elapsed_seconds()) && fields.elapsed_seconds() >= 0,
                    "elapsed_seconds is not a non-negative number");
  require_condition(fields.has_outcome() == is_result_state(record.version.state),
                    "a result must be present if and only if a search has completed");
  require_condition(fields.reused_job_id().empty() ||
                        (fields.has_outcome() && fields.reused_job_id().size() == sizeof(JobId)),
                    "source_job_id is not the ID of a reused result");
  require_condition(fields.claimed_record().empty(), "only a claim can hold another record");
  require_condition(fields.tag().size() <= kMaxTagBytes, "the tag is too long");
  require_condition(fields.max_seconds() >= 0 && fields.max_seconds() <= kMaxSearchSeconds,
                    "max_seconds is not a number from 0 to 1e9");
  require_condition(!fields.solution_only() || !fields.find_hardest_start(),
                    "solution_only excludes hardest_start");
  require_condition(!fields.has_last_progress() || record.version.state == RecordState::kFailed ||
                        record.version.state == RecordState::kCancelled,
                    "only a failed or cancelled job can keep its progress");
  require_condition(fields.solved_job_id().empty() || is_valid_solution_record(record.id, fields),
                    "the solution record has no solution, or the ID of another job");
  // A malformed ID in a request is looked up as this one.
  require_condition(record.id != JobId{}, "the ID is zero");
  require_condition(record.id != kHolderRecordId, "the ID is that of the holder record");
}

}  // namespace

Puzzle decode_job_puzzle(const Job& job) {
  Puzzle puzzle = deserialize_puzzle(job.canonical_puzzle);
  puzzle.name = job.name;
  if (job.outcome && job.outcome->hardest_start) {
    require_condition(is_legal_position(puzzle, job.outcome->hardest_start->position),
                      "hardest_start is not a position of the puzzle");
  }
  if (job.outcome && job.outcome->analysis) {
    require_condition(is_label_subset(puzzle, job.outcome->analysis->removable_pieces),
                      "removable_pieces is not a sorted list of the puzzle's labels");
  }
  return puzzle;
}

void validate_record(const StoredRecord& record) {
  validate_metadata(record);
  if (record.version.state == RecordState::kDeleted) {
    const Record expected = reset_provenance(create_tombstone(record), /*is_imported=*/false,
                                             record.version.claim_version);
    return require_condition(expected->bytes == record.bytes,
                             "a deleted job has more than its ID, owner and submission time");
  }
  const Job job = convert_to_job(record);
  const Puzzle puzzle = decode_job_puzzle(job);
  if (job.outcome) validate_outcome(puzzle, job.options, *job.outcome);
  if (job.progress) validate_best_known_solution(puzzle, *job.progress);
}

Record parse_valid_record(std::string_view line) {
  Record record;
  try {
    record = compact_record(parse_exported_record(line));
    validate_record(*record);
    return record;
  } catch (const InputError& error) {
    throw InputError(fmt::format("the record {} is invalid: {}",
                                 record ? "of job " + format_job_id(record->id) : quote_text(line),
                                 error.what()));
  }
}

}  // namespace neroli
