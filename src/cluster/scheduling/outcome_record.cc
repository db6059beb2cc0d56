#include "cluster/scheduling/outcome_record.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <utility>

#include "base/errors.h"
#include "jobs/outcome_codec.h"

namespace neroli {
namespace {

// Throws InputError with the job's `error` unless the outcome of `fields` may be committed.
Record encode_reusable_record(stored::JobRecord fields, RecordValidator validator) {
  if (const std::size_t size = fields.outcome().ByteSizeLong(); size > kMaxOutcomeBytes) {
    throw InputError(
        fmt::format("the result is too large to store: it has {} bytes, and the limit is {} MiB; "
                    "use shorter piece labels, or a metric with fewer moves",
                    size, kMaxOutcomeBytes >> 20));
  }
  fields.set_is_reusable(true);
  fields.set_generation(fields.generation() | kSearchedGenerationBit);
  Record record = encode_record(std::move(fields), RecordState::kComplete);
  try {
    validator(*record);
  } catch (const InputError& error) {
    throw InputError(fmt::format(
        "the search returned an invalid result ({}); check the machines, then submit the puzzle "
        "with another key",
        error.what()));
  }
  return record;
}

}  // namespace

Record create_outcome_record(stored::JobRecord fields, SearchOutcome outcome,
                             const SearchProgress& progress, RecordValidator validator) {
  try {
    stored::JobRecord complete_fields = fields;
    *complete_fields.mutable_outcome() = encode_outcome(std::exchange(outcome, {}));
    return encode_reusable_record(std::move(complete_fields), validator);
  } catch (const InputError& error) {
    // The cause can quote the puzzle, which a deletion could not erase from the log.
    spdlog::error("job {} fails: its result is invalid or too large; see its error",
                  format_job_id(decode_job_id(fields.id())));
    fields.set_error(error.what());
    set_last_progress(progress, fields);
    return encode_record(std::move(fields), RecordState::kFailed);
  }
}

stored::Result encode_proven_solution(std::vector<Move> solution) {
  stored::Result result;
  encode_result({.depth_histogram = {},
                 .solvable = true,
                 .optimal_moves = solution.size(),
                 .solution = std::move(solution)},
                result);
  return result;
}

Record create_solution_record(const StoredRecord& job_record, const stored::Result& solution,
                              RecordValidator validator) {
  stored::JobRecord fields;
  fields.set_id(encode_job_id(compute_solution_record_id(job_record.id)));
  fields.set_solved_job_id(encode_job_id(job_record.id));
  const stored::JobRecord job_fields = parse_fields(job_record);
  fields.set_canonical_puzzle(job_fields.canonical_puzzle());
  fields.set_follows_store_loss(job_fields.follows_store_loss());
  fields.set_owner(job_record.summary.owner);
  fields.set_claim_version(job_record.version.claim_version);
  fields.set_solution_only(true);
  *fields.mutable_outcome()->mutable_result() = solution;
  try {
    return encode_reusable_record(std::move(fields), validator);
  } catch (const InputError&) {
    spdlog::error("job {} gets no proven_solution: it is invalid or too large",
                  format_job_id(job_record.id));
    return nullptr;
  }
}

}  // namespace neroli
