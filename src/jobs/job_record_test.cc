#include "jobs/job_record.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "base/errors.h"
#include "jobs/outcome_codec.h"

namespace neroli {
namespace {

SearchOutcome create_outcome() {
  SearchOutcome outcome{{7, 1, {1, 2, 4}, true, 2, {{{"A", "UL"}, {"b", "D"}}}},
                        HardestStart{{1, 6}, {3, 500}},
                        {RepresentationKind::kLabels,
                         1,
                         2,
                         3,
                         4,
                         5,
                         6,
                         7,
                         8,
                         9,
                         10,
                         1.5,
                         {{1, 2, 3, 4, 5, 6, 7, 8, 9}}}};
  return outcome;
}

Record create_record(RecordState state, const SearchOutcome& outcome = create_outcome(),
                     std::uint32_t generation = 0) {
  stored::JobRecord fields;
  fields.set_id(encode_job_id({1}));
  fields.set_name("not UTF-8: \xff");
  fields.set_generation(generation);
  *fields.mutable_outcome() = encode_outcome(outcome);
  return encode_record(fields, state);
}

TEST(JobRecordTest, IdDependsOnTheOwnerButNotOnTheTokenName) {
  JobSubmission submission{"name", "puzzle", "key", {}};
  const JobId id = compute_job_id(submission);
  submission.submitted_by = "alice";
  EXPECT_EQ(compute_job_id(submission), id);
  std::set<JobId> ids{id};
  for (const char* owner : {"alice", "bob"}) {
    submission.owner = owner;
    EXPECT_TRUE(ids.insert(compute_job_id(submission)).second) << owner;
  }
}

TEST(JobRecordTest, OwnerEntersThePuzzleHashAndTheExportVersion) {
  const Record record = create_record(RecordState::kComplete);
  stored::JobRecord fields = parse_fields(*record);
  fields.set_owner("alice");
  const Record owned_record = encode_record(fields, RecordState::kComplete);
  EXPECT_NE(owned_record->puzzle_hash, record->puzzle_hash);
  const std::string line = format_exported_record(*owned_record);
  EXPECT_THAT(line, testing::StartsWith("neroli-record-3:"));
  EXPECT_EQ(parse_exported_record(line)->summary.owner, "alice");
  fields.set_owner(std::string(kMaxOwnerBytes + 1, 'a'));
  EXPECT_THROW(decode_record(fields.SerializeAsString()), CorruptDataError);
}

TEST(JobRecordTest, IdDependsOnKeyPuzzleAndOptionsButNotOnName) {
  const JobId id = compute_job_id({"name", "puzzle", "key", {}});
  EXPECT_EQ(compute_job_id({"other", "puzzle", "key", {}}), id);
  const std::set<JobId> ids{id,
                            compute_job_id({"name", "puzzle2", "key", {}}),
                            compute_job_id({"name", "puzzle", "key2", {}}),
                            compute_job_id({"name", "uzzle", "keyp", {}}),
                            compute_job_id({"name", "puzzle", "key", {.max_positions = 1}}),
                            compute_job_id({"name", "puzzle", "key", {.find_hardest_start = true}}),
                            compute_job_id({"name", "puzzle", "key", {.force = true}})};
  EXPECT_EQ(ids.size(), 7);
  EXPECT_EQ(parse_job_id(format_job_id(id)), id);
  EXPECT_EQ(parse_job_id("abcd"), std::nullopt);
  EXPECT_EQ(parse_job_id(std::string(64, 'g')), std::nullopt);
}

TEST(JobRecordTest, PreservesEveryKindOfResult) {
  SearchOutcome outcome = create_outcome();
  for (const PuzzleResult& result :
       {outcome.result, PuzzleResult{1, 1, {1}, true, 0, std::vector<Move>{}},
        PuzzleResult{1, 0, {1}, false, {}, {}}, PuzzleResult{1, 0, {1}, {}, {}, {}}}) {
    outcome.result = result;
    const Job job =
        convert_to_job(*decode_record(create_record(RecordState::kComplete, outcome)->bytes));
    EXPECT_EQ(job.outcome.value().result, result);
    EXPECT_EQ(job.outcome->hardest_start, outcome.hardest_start);
    EXPECT_EQ(job.outcome->statistics.peak_node_memory_bytes, 10);
    EXPECT_EQ(job.outcome->statistics.representation, RepresentationKind::kLabels);
    EXPECT_EQ(job.outcome->statistics.timeline.at(0).slowest_node_id, 8);
  }
}

TEST(JobRecordTest, MergeTakesTheMaximum) {
  const std::vector<Record> ascending{nullptr,
                                      create_record(RecordState::kSubmitted),
                                      create_record(RecordState::kSubmitted, {}, 1),
                                      create_record(RecordState::kFailed),
                                      create_record(RecordState::kCancelled),
                                      create_record(RecordState::kComplete),
                                      create_record(RecordState::kQuarantined)};
  for (std::size_t first = 0; first < ascending.size(); ++first) {
    for (std::size_t second = 0; second < ascending.size(); ++second) {
      EXPECT_EQ(merge_record_pair(ascending[first], ascending[second]),
                ascending[std::max(first, second)]);
    }
  }
}

TEST(JobRecordTest, MergeQuarantinesDifferentResultsButNotDifferentStatistics) {
  const Record record = create_record(RecordState::kComplete);
  SearchOutcome outcome = create_outcome();
  ++outcome.statistics.recoveries;
  EXPECT_EQ(
      merge_record_pair(record, create_record(RecordState::kComplete, outcome))->version.state,
      RecordState::kComplete);

  ++outcome.result.goal_positions;
  const Record conflicting = create_record(RecordState::kComplete, outcome);
  const Record merged = merge_record_pair(record, conflicting);
  EXPECT_EQ(*merged, *merge_record_pair(conflicting, record));
  const Job job = convert_to_job(*merged);
  EXPECT_EQ(job.state, JobState::kFailed);
  EXPECT_FALSE(job.outcome);
  EXPECT_THAT(job.error, testing::HasSubstr("quarantined"));
}

TEST(JobRecordTest, SolutionHasTheBytesOfAMessageAndMustParse) {
  stored::Solution solution;
  const SearchOutcome outcome = create_outcome();
  for (const Move& move : outcome.result.solution.value()) {
    stored::Move& encoded = *solution.add_moves();
    encoded.set_piece(move.piece);
    encoded.set_path(move.path);
  }
  stored::JobRecord fields = parse_fields(*create_record(RecordState::kComplete));
  std::string& bytes = *fields.mutable_outcome()->mutable_result()->mutable_solution();
  EXPECT_EQ(bytes, solution.SerializeAsString());
  bytes.pop_back();
  EXPECT_THROW(decode_record(fields.SerializeAsString()), CorruptDataError);
}

TEST(JobRecordTest, ExportDetectsEveryChangedCharacter) {
  const Record record = create_record(RecordState::kComplete);
  const std::string line = format_exported_record(*record);
  EXPECT_EQ(*parse_exported_record(line), *record);
  for (std::size_t index = 0; index < line.size(); ++index) {
    std::string changed = line;
    changed[index] = changed[index] == '0' ? '1' : '0';
    EXPECT_THROW(parse_exported_record(changed), InputError) << "index=" << index;
    EXPECT_THROW(parse_exported_record(line.substr(0, index)), InputError) << "index=" << index;
  }
}

}  // namespace
}  // namespace neroli
