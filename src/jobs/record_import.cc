#include "jobs/record_import.h"

#include <fmt/core.h>

#include <utility>

#include "base/errors.h"
#include "jobs/outcome_codec.h"
#include "jobs/tombstone.h"

namespace neroli {

JobId get_owning_job_id(const StoredRecord& record) {
  return record.summary.is_solution_record ? decode_job_id(parse_fields(record).solved_job_id())
                                           : record.id;
}

JobId get_partner_id(const StoredRecord& record) {
  return record.summary.is_solution_record ? get_owning_job_id(record)
                                           : compute_solution_record_id(record.id);
}

Record create_result_digest_record(const StoredRecord& record) {
  stored::Outcome outcome = std::move(*parse_fields(record).mutable_outcome());
  outcome.clear_statistics();
  return create_claim_record(compute_result_claim_id(record.id), /*term=*/1,
                             fmt::format("{}:{:x}", static_cast<int>(record.version.state),
                                         compute_record_digest(outcome.SerializeAsString())));
}

void check_imported_solution(const StoredRecord& solution, const StoredRecord& job) {
  if (!are_equal_puzzles(parse_fields(solution).canonical_puzzle(),
                         parse_fields(job).canonical_puzzle())) {
    throw InputError(fmt::format("job {} exists with another puzzle", format_job_id(job.id)));
  }
}

Record merge_imported_record(const Record& imported, const Record& stored,
                             const Record& stored_partner, bool follows_store_loss) {
  const RecordState state = imported->version.state;
  const bool is_solution = imported->summary.is_solution_record;
  // A quarantined solution record shows nothing, but would outrank a searched one.
  if (is_solution && state != RecordState::kComplete) return nullptr;
  if (!stored) {
    // A searched solution has the claim_version of its job, and must outrank this one.
    return reset_provenance(
        imported, is_solution || state == RecordState::kFailed || state == RecordState::kCancelled,
        is_solution && stored_partner ? stored_partner->version.claim_version : kClaimVersion,
        follows_store_loss && !is_tombstone(imported));
  }
  if (is_tombstone(stored)) return nullptr;
  if (is_tombstone(imported)) {
    throw InputError(fmt::format(
        "job {} is deleted in the backup, but exists in this cluster; an import deletes no job",
        format_job_id(imported->id)));
  }
  stored::JobRecord fields = parse_fields(*imported);
  const stored::JobRecord stored_fields = parse_fields(*stored);
  const auto require_agreement = [&](bool is_equal, std::string_view subject) {
    if (is_equal) return;
    const std::string& job_id = fields.solved_job_id();
    throw InputError(
        fmt::format("job {} exists with another {}",
                    format_job_id(job_id.empty() ? imported->id : decode_job_id(job_id)), subject));
  };
  require_agreement(
      are_equal_puzzles(fields.canonical_puzzle(), stored_fields.canonical_puzzle()) &&
          decode_options(fields) == decode_options(stored_fields) &&
          fields.solved_job_id() == stored_fields.solved_job_id(),
      "puzzle or options");
  require_agreement(fields.owner() == stored_fields.owner(), "owner");
  if (stored->version.state == RecordState::kComplete && is_result_state(state)) {
    require_agreement(state == RecordState::kComplete &&
                          have_equal_results(fields.outcome(), stored_fields.outcome()),
                      fields.solved_job_id().empty() ? "result" : "proven solution");
  }
  if (state <= stored->version.state) return nullptr;
  if (stored->version.state == RecordState::kSubmitted) {
    // The job's search can report a solution or a result at any time.
    if (is_result_state(state)) {
      throw InputError(fmt::format(
          "job {} is unfinished in this cluster; wait for its result, or cancel it and repeat the "
          "import",
          format_job_id(imported->id)));
    }
    if (stored->submitted_at_us != imported->submitted_at_us) return nullptr;
  }
  if (const auto solution = find_proven_solution(*stored, stored_partner);
      solution && state == RecordState::kComplete) {
    require_agreement(decode_result(fields.outcome().result()).solution == solution,
                      "proven solution");
  }
  fields.set_submitted_at_us(stored_fields.submitted_at_us());
  fields.set_name(stored_fields.name());
  fields.set_tag(stored_fields.tag());
  fields.set_submitted_by(stored_fields.submitted_by());
  fields.set_priority(stored_fields.priority());
  return reset_provenance(encode_record(std::move(fields), state), stored_fields.is_imported(),
                          stored->version.claim_version, stored_fields.follows_store_loss());
}

}  // namespace neroli
