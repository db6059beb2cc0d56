#include "jobs/tombstone.h"

#include <utility>

namespace neroli {
namespace {

constexpr std::uint32_t kQuarantinedTombstoneGeneration = 1;

stored::JobRecord create_tombstone_fields(const JobId& id, const StoredRecord& record) {
  stored::JobRecord fields;
  fields.set_id(encode_job_id(id));
  fields.set_owner(record.summary.owner);
  fields.set_submitted_at_us(record.submitted_at_us);
  if (is_quarantined(record.version)) fields.set_generation(kQuarantinedTombstoneGeneration);
  return fields;
}

}  // namespace

bool is_quarantined(const RecordVersion& version) {
  return version.state == RecordState::kQuarantined ||
         (version.state == RecordState::kDeleted &&
          version.generation == kQuarantinedTombstoneGeneration);
}

Record create_tombstone(const StoredRecord& job) {
  stored::JobRecord fields = create_tombstone_fields(job.id, job);
  fields.set_claim_version(kClaimVersion);
  return encode_record(std::move(fields), RecordState::kDeleted);
}

Record create_paired_tombstone(const StoredRecord& tombstone) {
  const bool is_solution = tombstone.summary.is_solution_record;
  stored::JobRecord fields =
      create_tombstone_fields(is_solution ? decode_job_id(parse_fields(tombstone).solved_job_id())
                                          : compute_solution_record_id(tombstone.id),
                              tombstone);
  fields.set_claim_version(tombstone.version.claim_version);
  if (!is_solution) fields.set_solved_job_id(encode_job_id(tombstone.id));
  return encode_record(std::move(fields), RecordState::kDeleted);
}

Record merge_into_tombstone(const Record& tombstone, const Record& record) {
  if (is_quarantined(tombstone->version) || !is_quarantined(get_version(record)) ||
      tombstone->summary.is_solution_record) {
    return tombstone;
  }
  stored::JobRecord fields = parse_fields(*tombstone);
  fields.set_generation(kQuarantinedTombstoneGeneration);
  return encode_record(std::move(fields), RecordState::kDeleted);
}

}  // namespace neroli
