#include "api/job_json.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "base/count.h"
#include "jobs/job_record.h"
#include "jobs/outcome_codec.h"
#include "puzzle/canonical_form.h"
#include "puzzle/result_json.h"

namespace neroli {
namespace {

// Returns the JSON text of a complete record's job, parsed again.
nlohmann::ordered_json encode_stored_job(const std::string& canonical_puzzle,
                                         const SearchOutcome& outcome,
                                         std::uint32_t generation = 0) {
  stored::JobRecord fields;
  fields.set_generation(generation);
  fields.set_id(encode_job_id({1}));
  fields.set_canonical_puzzle(canonical_puzzle);
  *fields.mutable_outcome() = encode_outcome(outcome);
  const Record record = decode_record(encode_record(fields, RecordState::kComplete)->bytes);
  std::string text;
  append_job(convert_to_job(*record), text);
  return nlohmann::ordered_json::parse(text);
}

std::string create_canonical_puzzle() {
  return serialize_puzzle(
      parse_puzzle_entries(R"({"start": "A."})", "").at(0).parsed.value().puzzle);
}

TEST(JobJsonTest, WarnsOfAResultThatRelease040MayHaveRecovered) {
  const auto has_warning = [](std::uint64_t recoveries, std::uint32_t generation,
                              SearchMethod method) {
    SearchOutcome outcome;
    outcome.result = {2, 0, {1, 1}, std::nullopt, std::nullopt, std::nullopt};
    outcome.statistics.recoveries = recoveries;
    outcome.statistics.method = method;
    return encode_stored_job(create_canonical_puzzle(), outcome, generation)
        .contains("result_warning");
  };
  EXPECT_TRUE(has_warning(1, 1, SearchMethod::kAuto));
  EXPECT_FALSE(has_warning(0, 1, SearchMethod::kAuto));
  EXPECT_FALSE(has_warning(1, kSearchedGenerationBit, SearchMethod::kAuto)) << "release 0.4.1";
  EXPECT_FALSE(has_warning(1, 1, SearchMethod::kExhaustive)) << "a backup of a later release";
}

TEST(JobJsonTest, KeepsCountsExactUpToTheirLimit) {
  constexpr std::uint64_t kOddCount = (std::uint64_t{1} << 53) + 1;
  SearchOutcome outcome;
  outcome.result = {kMaxCount, kOddCount, {1, kOddCount, kMaxCount - kOddCount - 1},
                    true,      2,         {{{"A", "R"}, {"A", "L"}}}};
  EXPECT_EQ(decode_result(encode_stored_job(create_canonical_puzzle(), outcome).at("result")),
            outcome.result);
}

TEST(JobJsonTest, WritesMovesOnlyIntoTheirLists) {
  Job job;
  job.name = R"("solution":[],"card_notation":[])";
  job.canonical_puzzle = create_canonical_puzzle();
  job.proven_solution = {{{"A", "R"}, {"A", "L"}}};
  std::string text;
  append_job(job, text);
  const auto object = nlohmann::json::parse(text);
  EXPECT_EQ(object.at("name"), job.name);
  EXPECT_EQ(object.at("proven_solution").at("solution").at(1).at("path"), "L");
  EXPECT_EQ(object.at("card_notation"), nlohmann::json({"AR1", "AL1"}));
}

TEST(JobJsonTest, ShowsAnInvalidStoredRecordAsFailed) {
  SearchOutcome outcome;
  EXPECT_EQ(encode_stored_job("no puzzle", outcome).at("state"), "failed");
  outcome.hardest_start = {{1}, {99}};
  EXPECT_EQ(encode_stored_job(create_canonical_puzzle(), outcome).at("state"), "failed");
}

}  // namespace
}  // namespace neroli
