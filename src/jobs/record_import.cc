#include "jobs/record_import.h"

#include <fmt/core.h>

#include <utility>

#include "base/errors.h"
#include "jobs/outcome_codec.h"

namespace neroli {
namespace {

// The job's search can report a solution or a result at any time.
[[noreturn]] void throw_unfinished_job_error(const JobId& id) {
  throw InputError(fmt::format(
      "job {} is unfinished in this cluster; wait for its result, or cancel it and repeat the "
      "import",
      format_job_id(id)));
}

}  // namespace

JobId get_owning_job_id(const StoredRecord& record) {
  return record.summary.is_solution_record ? decode_job_id(parse_fields(record).solved_job_id())
                                           : record.id;
}

void check_imported_solution(const StoredRecord& solution, const StoredRecord& job) {
  if (!are_equal_puzzles(parse_fields(solution).canonical_puzzle(),
                         parse_fields(job).canonical_puzzle())) {
    throw InputError(fmt::format("job {} exists with another puzzle", format_job_id(job.id)));
  }
  if (job.version.state == RecordState::kSubmitted) throw_unfinished_job_error(job.id);
}

Record merge_imported_record(const Record& imported, const Record& stored,
                             const Record& stored_solution) {
  if (!stored) return clear_reusable_flag(imported);
  if (stored->version == imported->version) return nullptr;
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
  const RecordState state = imported->version.state;
  if (stored->version.state == RecordState::kComplete && state >= RecordState::kComplete) {
    require_agreement(state == RecordState::kComplete &&
                          have_equal_results(fields.outcome(), stored_fields.outcome()),
                      fields.solved_job_id().empty() ? "result" : "proven solution");
  }
  if (state <= stored->version.state) return nullptr;
  if (stored->version.state == RecordState::kSubmitted) {
    if (state >= RecordState::kComplete) throw_unfinished_job_error(imported->id);
    if (stored->submitted_at_us != imported->submitted_at_us) return nullptr;
  }
  if (state == RecordState::kComplete &&
      get_version(stored_solution).state == RecordState::kComplete) {
    require_agreement(decode_result(fields.outcome().result()).solution ==
                          decode_result(parse_fields(*stored_solution).outcome().result()).solution,
                      "proven solution");
  }
  fields.set_submitted_at_us(stored_fields.submitted_at_us());
  fields.set_name(stored_fields.name());
  fields.set_tag(stored_fields.tag());
  fields.set_priority(stored_fields.priority());
  return clear_reusable_flag(encode_record(std::move(fields), state));
}

}  // namespace neroli
