#pragma once

#include <cstdint>

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "jobs/job.h"
#include "jobs/job_record.pb.h"
#include "jobs/record_store.h"

namespace neroli {

// A larger result fails its job.
inline constexpr std::size_t kMaxOutcomeBytes = std::size_t{16} << 20;
// An import compacts a larger record, because it might not fit into a message between nodes.
inline constexpr std::size_t kMaxRecordBytes = kMaxMessageSize - (std::size_t{2} << 20);
inline constexpr std::size_t kMaxImportedRecordBytes = std::size_t{500} << 20;
// Set in the generation of a result that this cluster has searched with release 0.4.1 or later, and
// of its copies. Such a result outranks an imported one and one of an earlier release.
inline constexpr std::uint32_t kSearchedGenerationBit = std::uint32_t{1} << 31;

// A null Record stands for a job of which there is no record.
using Record = std::shared_ptr<const StoredRecord>;

inline RecordVersion get_version(const Record& record) {
  return record ? record->version : RecordVersion{};
}

// Returns the SHA-256 of the key, the puzzle, the options and the owner.
JobId compute_job_id(const JobSubmission& submission);
// Returns the hash under which the store finds the results of such a submission.
// `puzzle_digest` is from compute_owned_puzzle_digest.
std::uint64_t compute_puzzle_hash(std::uint64_t puzzle_digest, const JobOptions& options,
                                  bool is_reusable);
std::uint64_t compute_owned_puzzle_digest(std::string_view canonical_puzzle,
                                          std::string_view owner);
// Is toggled in that hash if the analysis counts the solutions, which those before 0.5.0 do not.
inline constexpr std::uint64_t kSolutionCountHashBit = 16;
std::uint64_t compute_record_digest(std::string_view bytes);

std::optional<std::string> decode_hexadecimal(std::string_view text);

std::string format_job_id(const JobId& id);
std::optional<JobId> parse_job_id(std::string_view hexadecimal_id);
std::string encode_job_id(const JobId& id);
// Throws CorruptDataError unless `bytes` has the size of a JobId.
JobId decode_job_id(std::string_view bytes);

// Precondition: `fields` has an ID, and an outcome if `state` is kComplete.
Record encode_record(stored::JobRecord fields, RecordState state);
// Validates bytes from a peer or an export. Throws CorruptDataError.
Record decode_record(std::string bytes);
// Returns null, and leaves `row` unchanged, unless it is exactly what its bytes encode. Otherwise
// the result takes the bytes of `row`.
Record extract_verified_record(StoredRecord& row);
stored::JobRecord parse_fields(const StoredRecord& record);
// Returns `record` with the given fields, and without is_reusable and kSearchedGenerationBit. The
// defaults are those of an export.
Record reset_provenance(const Record& record, bool is_imported = false,
                        std::uint8_t claim_version = 0, bool follows_store_loss = false);

// Returns `record`, or an equivalent one that has each piece label once if it exceeds
// kMaxRecordBytes. Only release 0.4.0 and earlier wrote such records.
Record compact_record(const Record& record);

// A backup of an earlier release does not have the compact form. Throws InputError.
bool are_equal_puzzles(const std::string& first, const std::string& second);

// Compares everything but the statistics.
bool have_equal_results(const stored::Outcome& first, const stored::Outcome& second);

// Returns true if only its claim_version keeps the ended record of `lower` from replacing `higher`.
inline bool can_raise_claim_version(const RecordVersion& lower, const RecordVersion& higher) {
  return lower.claim_version < higher.claim_version && is_ended_state(lower.state) &&
         lower.state >= higher.state;
}

// Returns the higher of two records of one job, or a quarantined record if both are complete and
// their results differ, unless their claim_version or kSearchedGenerationBit differs too.
// An ended record of claim_version 0 merges as an equal with one that has follows_store_loss.
// Commutative; either record may be null.
Record merge_record_pair(const Record& first, const Record& second);

// Returns the ID of the job whose result the complete `record` repeats, if there is one.
std::optional<JobId> find_source_job_id(const StoredRecord& record);
// Returns the quarantined record of a job that repeats the result of a quarantined job.
Record quarantine_copy(const StoredRecord& record);

// Returns the cancelled record of the job. One with `progress` outranks one without.
Record create_cancellation(const StoredRecord& record, const SearchProgress& progress);

// A claim record holds the first record that a ballot of `term` has proposed for an ID that has no
// record yet. It has that ID, so the first record replaces it. Precondition: term > 0.
Record create_claim_record(const JobId& id, std::uint32_t term,
                           std::string_view claimed_bytes = {});
// Returns null if the claim record holds no record. Throws CorruptDataError.
Record decode_claimed_record(const StoredRecord& claim);
inline bool is_claim_record(const StoredRecord& record) {
  return record.version.state == RecordState::kAbsent;
}

// The claim record of this ID exists once the operator has ended a wait for stores, which can have
// held the only copies of committed records. No job has this ID.
inline constexpr JobId kStoreLossRecordId{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 2};

// A revocation record has the form of a tombstone without a submission time, so that a backup has
// it, and no list. No job has its ID.
JobId compute_revocation_record_id(std::string_view token_digest);
Record create_revocation_record(std::string_view token_digest);
inline bool is_revocation_record(const StoredRecord& record) {
  return record.version.state == RecordState::kDeleted && record.submitted_at_us == 0;
}

// The claim of this ID chooses the result that a failed or cancelled job takes from an import.
JobId compute_result_claim_id(const JobId& job_id);

// A solution record holds the proven solution of one job. It is complete from its creation and has
// an ID of its own, so no change of the job's record can replace it.
JobId compute_solution_record_id(const JobId& job_id);
// Returns the proven_solution that the solution record `solution`, or null, gives to `job`. An
// imported one counts only for a job that had ended before its import: any other job has a search
// in this cluster, which can prove another solution.
std::optional<std::vector<Move>> find_proven_solution(const StoredRecord& job,
                                                      const Record& solution);

// A submitted record becomes a queued job: only its driver knows whether it runs.
Job convert_to_job(const StoredRecord& record);
// Skips null records. Solution records go to their jobs through find_proven_solution.
std::vector<Job> convert_to_jobs(const std::vector<Record>& records);

// The text form of a record in an export. parse_exported_record throws InputError.
std::string format_exported_record(const StoredRecord& record);
Record parse_exported_record(std::string_view line);

}  // namespace neroli
