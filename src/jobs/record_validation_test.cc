#include "jobs/record_validation.h"

#include <gmock/gmock.h>

#include <cmath>
#include <functional>

#include "base/count.h"
#include "jobs/job_record.h"
#include "jobs/outcome_codec.h"
#include "puzzle/canonical_form.h"
#include "puzzle/formats/puzzle_file.h"
#include "puzzle/test_helpers.h"
#include "reference/solver.h"

namespace neroli {
namespace {

using Fields = stored::JobRecord;

Fields create_complete_fields() {
  const Puzzle puzzle =
      parse_puzzle_entries(R"({"start": "AB.\n...", "goal": "...\n..A", "metric": "step"})", "", {})
          .at(0)
          .parsed.value()
          .puzzle;
  SearchOutcome outcome;
  outcome.result = solve_reference(puzzle);
  outcome.hardest_start = find_reference_hardest_start(puzzle);
  Fields fields;
  fields.set_id(encode_job_id({1}));
  fields.set_canonical_puzzle(serialize_puzzle(puzzle));
  fields.set_find_hardest_start(true);
  *fields.mutable_outcome() = encode_outcome(outcome);
  return fields;
}

void expect_refusal(const std::function<void(Fields&)>& change_fields, const std::string& cause,
                    RecordState state = RecordState::kComplete) {
  Fields fields = create_complete_fields();
  if (!is_result_state(state)) fields.clear_outcome();
  EXPECT_NO_THROW(validate_record(*encode_record(fields, state)));
  change_fields(fields);
  EXPECT_THAT([&] { validate_record(*encode_record(fields, state)); }, throws_input_error(cause));
}

TEST(RecordValidationTest, RefusesInvalidMetadata) {
  constexpr RecordState kState = RecordState::kSubmitted;
  expect_refusal([](Fields& fields) { fields.set_canonical_puzzle("x"); }, "puzzle", kState);
  expect_refusal([](Fields& fields) { fields.set_generation(~0U); }, "generation", kState);
  expect_refusal([](Fields& fields) { fields.mutable_outcome(); }, "result", kState);
  expect_refusal([](Fields& fields) { fields.set_submitted_at_us(kMaxCount); }, "submitted_at");
  expect_refusal([](Fields& fields) { fields.set_elapsed_seconds(NAN); }, "elapsed_seconds");
  expect_refusal([](Fields& fields) { fields.set_reused_job_id("x"); }, "source_job_id");
  expect_refusal([](Fields& fields) { fields.set_id(encode_job_id({})); }, "ID");
}

TEST(RecordValidationTest, RefusesAnInconsistentResult) {
  const auto get_result = [](Fields& fields) { return fields.mutable_outcome()->mutable_result(); };
  expect_refusal([&](Fields& fields) { get_result(fields)->set_reachable_positions(3); },
                 "reachable_positions");
  expect_refusal(
      [&](Fields& fields) {
        stored::Solution solution;
        solution.ParseFromString(get_result(fields)->solution());
        solution.mutable_moves(0)->set_path("U");
        get_result(fields)->set_solution(solution.SerializeAsString());
      },
      "illegal");
  expect_refusal(
      [&](Fields& fields) {
        stored::Result& result = *get_result(fields);
        result.add_depth_histogram(kMaxCount);
        result.set_reachable_positions(result.reachable_positions() + kMaxCount);
      },
      "2^63-1");
}

std::string remove_last_move(const std::string& solution_bytes) {
  stored::Solution solution;
  solution.ParseFromString(solution_bytes);
  solution.mutable_moves()->RemoveLast();
  return solution.SerializeAsString();
}

TEST(RecordValidationTest, ReplaysASolutionRecord) {
  Fields fields = create_complete_fields();
  fields.set_solved_job_id(fields.id());
  fields.set_id(encode_job_id(compute_solution_record_id({1})));
  fields.set_solution_only(true);
  fields.clear_find_hardest_start();
  fields.mutable_outcome()->clear_hardest_start();
  stored::Result& result = *fields.mutable_outcome()->mutable_result();
  result.clear_reachable_positions();
  result.clear_goal_positions();
  result.clear_depth_histogram();
  const auto validate_fields = [&] {
    validate_record(*encode_record(fields, RecordState::kComplete));
  };
  EXPECT_NO_THROW(validate_fields());
  result.set_optimal_moves(result.optimal_moves() - 1);
  EXPECT_THAT(validate_fields, throws_input_error("but optimal_moves is"));
  result.set_solution(remove_last_move(result.solution()));
  EXPECT_THAT(validate_fields, throws_input_error("does not end at a goal"));
}

TEST(RecordValidationTest, ReplaysTheBestKnownSolutionOfAnEndedJob) {
  const stored::Result result = create_complete_fields().outcome().result();
  for (const RecordState state : {RecordState::kFailed, RecordState::kCancelled}) {
    expect_refusal(
        [&](Fields& fields) {
          fields.mutable_last_progress()->set_best_known_solution(
              remove_last_move(result.solution()));
        },
        "does not solve the puzzle", state);
    expect_refusal(
        [&](Fields& fields) {
          fields.mutable_last_progress()->set_best_known_solution(result.solution());
          fields.mutable_last_progress()->set_lower_bound(result.optimal_moves() + 1);
        },
        "fewer moves than lower_bound", state);
  }
}

TEST(RecordValidationTest, RefusesAnInconsistentHardestStart) {
  const auto get_start = [](Fields& fields) {
    return fields.mutable_outcome()->mutable_hardest_start();
  };
  expect_refusal([&](Fields& fields) { get_start(fields)->set_position(0, 99); }, "not a position");
  expect_refusal([&](Fields& fields) { get_start(fields)->clear_position(); }, "not a position");
  expect_refusal([&](Fields& fields) { get_start(fields)->clear_distance_histogram(); },
                 "distance_histogram");
  expect_refusal([](Fields& fields) { fields.mutable_outcome()->clear_hardest_start(); },
                 "must be present");
}

}  // namespace
}  // namespace neroli
