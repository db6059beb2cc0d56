#include "jobs/job_record.h"

#include <fmt/core.h>
#include <google/protobuf/arena.h>
#include <openssl/evp.h>

#include <algorithm>
#include <boost/algorithm/hex.hpp>
#include <boost/endian/conversion.hpp>
#include <map>
#include <utility>

#include "base/check.h"
#include "base/errors.h"
#include "base/probe.h"
#include "jobs/configuration_record.h"
#include "jobs/job_query.h"
#include "jobs/outcome_codec.h"
#include "jobs/tombstone.h"
#include "puzzle/canonical_form.h"
#include "puzzle/definition.h"

namespace neroli {
namespace {

constexpr std::string_view kExportPrefix = "neroli-record-1:";
// A reader of only version 1 may take a record with solution_only for one with counts.
constexpr std::string_view kSolutionOnlyExportPrefix = "neroli-record-2:";
// A reader of only versions 1 and 2 would offer the result of an owner to all others.
constexpr std::string_view kOwnedExportPrefix = "neroli-record-3:";

std::string format_export_line(std::string_view prefix, const StoredRecord& record) {
  std::string line = fmt::format("{}{:016x}:", prefix, record.version.digest);
  line.reserve(line.size() + (2 * record.bytes.size()));
  boost::algorithm::hex_lower(record.bytes, std::back_inserter(line));
  return line;
}

JobId compute_sha256(std::string_view bytes) {
  // Fetching the algorithm for each call would take as long as hashing a record.
  static const EVP_MD* const kAlgorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  JobId hash;
  const int status =
      EVP_Digest(bytes.data(), bytes.size(), hash.data(), nullptr, kAlgorithm, nullptr);
  CHECK(status == 1, "EVP_Digest returned status={}", status);
  return hash;
}

JobSummary summarize_job(const stored::JobRecord& fields) {
  JobSummary summary{fold_case(fields.name()).substr(0, kMaxNameBytes),
                     fields.tag().substr(0, kMaxTagBytes)};
  summary.owner = fields.owner();
  summary.puzzle_size = fields.canonical_puzzle().size();
  summary.omitted_puzzle_bytes =
      estimate_canonical_size(fields.canonical_puzzle()) - summary.puzzle_size;
  summary.is_solution_record = !fields.solved_job_id().empty();
  const stored::Result& result = fields.outcome().result();
  const bool is_parsed = visit_moves(result.solution(), [&](const stored::Move& move) {
    if (move.piece_source() != 0) summary.omitted_bytes += move.piece().size();
    summary.companion_count += move.with().size();
  });
  if (!is_parsed) throw CorruptDataError("the solution of a job record is not valid protobuf");
  if (static_cast<RecordState>(fields.state()) != RecordState::kComplete) return summary;
  if (result.has_optimal_moves())
    summary.optimal_moves = static_cast<std::int64_t>(result.optimal_moves());
  if (result.reachable_positions() > 0)
    summary.reachable_positions = static_cast<std::int64_t>(result.reachable_positions());
  return summary;
}

// Returns all of a record but its `bytes`.
StoredRecord derive_metadata(const stored::JobRecord& fields, std::string_view bytes) {
  return {.id = decode_job_id(fields.id()),
          .version = {static_cast<std::uint8_t>(fields.claim_version()),
                      static_cast<RecordState>(fields.state()), fields.generation(),
                      compute_record_digest(bytes)},
          .submitted_at_us = fields.submitted_at_us(),
          .puzzle_hash =
              compute_puzzle_hash(
                  compute_owned_puzzle_digest(fields.canonical_puzzle(), fields.owner()),
                  decode_options(fields), fields.is_reusable()) ^
              (fields.outcome().analysis().has_optimal_solutions() ? kSolutionCountHashBit : 0),
          .bytes = {},
          .summary = summarize_job(fields)};
}

Record attach_bytes(StoredRecord metadata, std::string&& bytes) {
  metadata.bytes = std::move(bytes);
  return std::make_shared<const StoredRecord>(std::move(metadata));
}

bool has_searched_result(const RecordVersion& version) {
  return is_result_state(version.state) && (version.generation & kSearchedGenerationBit) != 0;
}

// Returns `record` after `edit_move` has changed each move of its solution.
Record edit_moves(const StoredRecord& record, const std::function<void(stored::Move&)>& edit_move) {
  stored::JobRecord fields = parse_fields(record);
  if (fields.outcome().result().has_solution()) {
    std::string& solution = *fields.mutable_outcome()->mutable_result()->mutable_solution();
    visit_moves(std::exchange(solution, {}), [&](stored::Move& move) {
      edit_move(move);
      append_move(move, solution);
    });
  }
  return encode_record(std::move(fields), record.version.state);
}

// Reverses compact_record.
Record expand_record(const StoredRecord& record) {
  return edit_moves(record, [](stored::Move& move) { move.clear_piece_source(); });
}

// Throws CorruptDataError.
StoredRecord decode_metadata(const std::string& bytes) {
  // Every node decodes every record, and each message is several allocations.
  google::protobuf::Arena arena;
  auto& fields = *google::protobuf::Arena::CreateMessage<stored::JobRecord>(&arena);
  if (!fields.ParseFromString(bytes)) throw CorruptDataError("job record is not valid protobuf");
  // Only a claim record has the state kAbsent, and its generation is a term.
  if ((fields.state() == 0 && fields.generation() == 0) ||
      fields.state() > static_cast<std::uint32_t>(kHighestRecordState)) {
    throw CorruptDataError(fmt::format("job record has unknown state={}", fields.state()));
  }
  if (fields.claim_version() > (fields.state() == 0 ? 0 : kClaimVersion)) {
    throw CorruptDataError(
        fmt::format("job record has unknown claim_version={}", fields.claim_version()));
  }
  if (fields.state() != 0 && fields.id().starts_with(kConfigurationIdPrefix))
    throw CorruptDataError("job record has the ID of a configuration");
  if (static_cast<RecordState>(fields.state()) == RecordState::kComplete && !fields.has_outcome()) {
    throw CorruptDataError("complete job record has no outcome");
  }
  if (std::max(fields.representation(), fields.outcome().statistics().representation()) >=
      kRepresentationNames.size()) {
    throw CorruptDataError("job record has an unknown representation");
  }
  if (fields.method() >= kSearchMethodNames.size())
    throw CorruptDataError(fmt::format("job record has unknown method={}", fields.method()));
  if (fields.owner().size() > kMaxOwnerBytes)
    throw CorruptDataError(fmt::format("job record has an owner of over {} bytes", kMaxOwnerBytes));
  if (fields.priority() < -1 || fields.priority() > 1) {
    throw CorruptDataError(fmt::format("job record has unknown priority={}", fields.priority()));
  }
  return derive_metadata(fields, bytes);
}

}  // namespace

JobId compute_job_id(const JobSubmission& submission) {
  const JobOptions& options = submission.options;
  // An option that has its default is omitted, so that a job keeps the ID of earlier releases.
  std::string named_options;
  if (!submission.owner.empty())
    named_options += fmt::format("owner={}:{},", submission.owner.size(), submission.owner);
  if (options.representation != RepresentationKind::kAuto) {
    named_options +=
        fmt::format("representation={},", get_representation_name(options.representation));
  }
  if (options.analyze) named_options += "analyze=1,";
  if (options.solution_only) named_options += "solution_only=1,";
  if (options.method != SearchMethod::kAuto)
    named_options += fmt::format("method={},", get_method_name(options.method));
  if (options.max_seconds != 0)
    named_options += fmt::format("max_seconds={},", options.max_seconds);
  return compute_sha256(fmt::format("{}{:d},{:d},{:d},{}:{}{}", named_options,
                                    options.max_positions, options.find_hardest_start,
                                    options.force, submission.idempotency_key.size(),
                                    submission.idempotency_key, submission.canonical_puzzle));
}

std::uint64_t compute_puzzle_hash(std::uint64_t puzzle_digest, const JobOptions& options,
                                  bool is_reusable) {
  return puzzle_digest ^ (options.find_hardest_start ? 1U : 0U) ^ (options.analyze ? 2U : 0U) ^
         (options.solution_only ? 4U : 0U) ^ (is_reusable ? 8U : 0U);
}

std::uint64_t compute_owned_puzzle_digest(std::string_view canonical_puzzle,
                                          std::string_view owner) {
  return compute_record_digest(canonical_puzzle) ^
         (owner.empty() ? 0 : compute_record_digest(owner));
}

std::uint64_t compute_record_digest(std::string_view bytes) {
  return boost::endian::load_big_u64(compute_sha256(bytes).data());
}

std::optional<std::string> decode_hexadecimal(std::string_view text) {
  try {
    return boost::algorithm::unhex(std::string(text));
  } catch (const boost::algorithm::hex_decode_error&) {
    return std::nullopt;
  }
}

std::string format_job_id(const JobId& id) {
  return boost::algorithm::hex_lower(encode_job_id(id));
}

std::optional<JobId> parse_job_id(std::string_view hexadecimal_id) {
  if (hexadecimal_id.size() != 2 * sizeof(JobId)) return std::nullopt;
  const std::optional<std::string> bytes = decode_hexadecimal(hexadecimal_id);
  return bytes ? std::optional(decode_job_id(*bytes)) : std::nullopt;
}

std::string encode_job_id(const JobId& id) { return {id.begin(), id.end()}; }

JobId decode_job_id(std::string_view bytes) {
  JobId id;
  if (bytes.size() != id.size()) {
    throw CorruptDataError(fmt::format("job ID has {} bytes, not {}", bytes.size(), id.size()));
  }
  std::ranges::copy(bytes, id.begin());
  return id;
}

Record encode_record(stored::JobRecord fields, RecordState state) {
  fields.set_state(static_cast<std::uint32_t>(state));
  std::string bytes = fields.SerializeAsString();
  StoredRecord metadata = derive_metadata(fields, bytes);
  return attach_bytes(std::move(metadata), std::move(bytes));
}

Record decode_record(std::string bytes) {
  StoredRecord metadata = decode_metadata(bytes);
  return attach_bytes(std::move(metadata), std::move(bytes));
}

Record extract_verified_record(StoredRecord& row) {
  try {
    StoredRecord metadata = decode_metadata(row.bytes);
    if (metadata.id != row.id || metadata.version != row.version ||
        metadata.submitted_at_us != row.submitted_at_us ||
        metadata.puzzle_hash != row.puzzle_hash) {
      return nullptr;
    }
    return attach_bytes(std::move(metadata), std::move(row.bytes));
  } catch (const CorruptDataError&) {
    return nullptr;
  }
}

stored::JobRecord parse_fields(const StoredRecord& record) {
  stored::JobRecord fields;
  const bool is_parsed = fields.ParseFromString(record.bytes);
  CHECK(is_parsed, "validated record of job_id={} does not parse", format_job_id(record.id));
  return fields;
}

Record reset_provenance(const Record& record, bool is_imported, std::uint8_t claim_version,
                        bool follows_store_loss) {
  stored::JobRecord fields = parse_fields(*record);
  if (fields.is_imported() == is_imported && fields.claim_version() == claim_version &&
      fields.follows_store_loss() == follows_store_loss && !fields.is_reusable() &&
      !has_searched_result(record->version)) {
    return record;
  }
  if (has_searched_result(record->version))
    fields.set_generation(fields.generation() & ~kSearchedGenerationBit);
  fields.clear_is_reusable();
  fields.set_is_imported(is_imported);
  fields.set_claim_version(claim_version);
  fields.set_follows_store_loss(follows_store_loss);
  return encode_record(std::move(fields), record->version.state);
}

Record compact_record(const Record& record) {
  if (record->bytes.size() <= kMaxRecordBytes) return record;
  std::map<std::string, std::uint32_t> first_move_numbers;
  std::uint32_t move_number = 0;
  return edit_moves(*record, [&](stored::Move& move) {
    const auto [entry, is_first] = first_move_numbers.try_emplace(move.piece(), ++move_number);
    if (is_first) return;
    move.clear_piece();
    move.set_piece_source(entry->second);
  });
}

bool are_equal_puzzles(const std::string& first, const std::string& second) {
  const auto expand_text = [](const std::string& text) {
    return estimate_canonical_size(text) == text.size()
               ? text
               : serialize_puzzle(deserialize_puzzle(text));
  };
  return first == second || expand_text(first) == expand_text(second);
}

bool have_equal_results(const stored::Outcome& first, const stored::Outcome& second) {
  SearchOutcome first_outcome = decode_outcome(first);
  SearchOutcome second_outcome = decode_outcome(second);
  // The analysis of an earlier release agrees with one that has more fields.
  if (first.analysis().has_optimal_solutions() != second.analysis().has_optimal_solutions()) {
    for (SearchOutcome* outcome : {&first_outcome, &second_outcome}) {
      if (outcome->analysis) outcome->analysis->optimal_solutions.reset();
    }
  }
  return first_outcome.result == second_outcome.result &&
         first_outcome.hardest_start == second_outcome.hardest_start &&
         first_outcome.analysis == second_outcome.analysis;
}

Record merge_record_pair(const Record& first, const Record& second) {
  const bool is_ascending = get_version(first) < get_version(second);
  const Record& lower = is_ascending ? first : second;
  const Record& higher = is_ascending ? second : first;
  if (is_tombstone(higher)) return merge_into_tombstone(higher, lower);
  if (can_raise_claim_version(get_version(lower), get_version(higher)) &&
      parse_fields(*higher).follows_store_loss()) {
    record_probe("records_claim_version_raised");
    stored::JobRecord raised = parse_fields(*lower);
    raised.set_claim_version(kClaimVersion);
    raised.set_follows_store_loss(!is_tombstone(lower));
    return merge_record_pair(encode_record(std::move(raised), lower->version.state), higher);
  }
  if (get_version(lower).state != RecordState::kComplete ||
      higher->version.state != RecordState::kComplete || lower->version == higher->version ||
      lower->version.claim_version != higher->version.claim_version ||
      has_searched_result(lower->version) != has_searched_result(higher->version)) {
    return higher;
  }
  stored::JobRecord fields = parse_fields(*higher);
  const stored::JobRecord other_fields = parse_fields(*lower);
  const stored::Outcome& other_outcome = other_fields.outcome();
  if (have_equal_results(fields.outcome(), other_outcome)) {
    record_probe("records_equal_results_merged");
    return higher;
  }
  record_probe("records_quarantined");
  if (higher->bytes.size() + lower->bytes.size() + lower->summary.omitted_bytes < kMaxRecordBytes) {
    *fields.mutable_conflicting_outcome() = other_outcome;
  }
  fields.set_error(fmt::format(
      "quarantined: two searches returned different results (node {}: {} positions, node {}: {} "
      "positions); check those machines, then submit the puzzle with another key and force",
      fields.driver_id(), fields.outcome().result().reachable_positions(), other_fields.driver_id(),
      other_outcome.result().reachable_positions()));
  return encode_record(std::move(fields), RecordState::kQuarantined);
}

std::optional<JobId> find_source_job_id(const StoredRecord& record) {
  const std::string source_id = parse_fields(record).reused_job_id();
  return source_id.size() == sizeof(JobId) ? std::optional(decode_job_id(source_id)) : std::nullopt;
}

Record quarantine_copy(const StoredRecord& record) {
  stored::JobRecord fields = parse_fields(record);
  fields.set_error(fmt::format(
      "quarantined: it repeats the result of the quarantined job {}; submit the puzzle with "
      "another key",
      boost::algorithm::hex_lower(fields.reused_job_id())));
  return encode_record(std::move(fields), RecordState::kQuarantined);
}

Record create_cancellation(const StoredRecord& record, const SearchProgress& progress) {
  stored::JobRecord fields = parse_fields(record);
  set_last_progress(progress, fields);
  if (fields.has_last_progress()) fields.set_generation(fields.generation() + 1);
  return encode_record(std::move(fields), RecordState::kCancelled);
}

Record create_claim_record(const JobId& id, std::uint32_t term, std::string_view claimed_bytes) {
  stored::JobRecord fields;
  fields.set_id(encode_job_id(id));
  fields.set_generation(term);
  fields.mutable_claimed_record()->assign(claimed_bytes);
  return encode_record(std::move(fields), RecordState::kAbsent);
}

Record decode_claimed_record(const StoredRecord& claim) {
  std::string bytes = std::move(*parse_fields(claim).mutable_claimed_record());
  return bytes.empty() ? nullptr : decode_record(std::move(bytes));
}

JobId compute_revocation_record_id(std::string_view token_digest) {
  return compute_sha256(fmt::format("revoked_token:{}", token_digest));
}

Record create_revocation_record(std::string_view token_digest) {
  StoredRecord record;
  record.id = compute_revocation_record_id(token_digest);
  return create_tombstone(record);
}

JobId compute_result_claim_id(const JobId& job_id) {
  return compute_sha256("imported_result:" + encode_job_id(job_id));
}

JobId compute_solution_record_id(const JobId& job_id) {
  return compute_sha256("proven_solution:" + encode_job_id(job_id));
}

std::optional<std::vector<Move>> find_proven_solution(const StoredRecord& job,
                                                      const Record& solution) {
  if (is_final_state(job.version.state) || get_version(solution).state != RecordState::kComplete) {
    return std::nullopt;
  }
  const stored::JobRecord job_fields = parse_fields(job);
  const stored::JobRecord fields = parse_fields(*solution);
  // An import can add a solution record before its job.
  if ((fields.is_imported() && !job_fields.is_imported()) ||
      !are_equal_puzzles(fields.canonical_puzzle(), job_fields.canonical_puzzle())) {
    return std::nullopt;
  }
  return decode_result(fields.outcome().result()).solution;
}

Job convert_to_job(const StoredRecord& record) {
  const stored::JobRecord fields = parse_fields(record);
  Job job;
  job.id = format_job_id(record.id);
  job.name = fields.name();
  job.tag = fields.tag();
  job.submitted_by = fields.submitted_by();
  job.canonical_puzzle = fields.canonical_puzzle();
  job.options = decode_options(fields);
  job.priority = static_cast<JobPriority>(fields.priority());
  if (fields.has_last_progress()) job.progress = decode_progress(fields.last_progress());
  job.submitted_at += std::chrono::microseconds(fields.submitted_at_us());
  switch (record.version.state) {
    case RecordState::kAbsent:
    case RecordState::kSubmitted:
      job.driver_id = fields.driver_id();
      break;
    case RecordState::kFailed:
    case RecordState::kQuarantined:
      job.state = JobState::kFailed;
      job.error = fields.error();
      break;
    case RecordState::kCancelled:
    case RecordState::kDeleted:
      job.state = JobState::kCancelled;
      job.is_deleted = record.version.state == RecordState::kDeleted;
      break;
    case RecordState::kComplete:
      job.state = JobState::kComplete;
      job.outcome = decode_outcome(fields.outcome());
      // An export clears the bit of release 0.4.1, but keeps the field of 0.5.0. A reused result
      // has the statistics of its source.
      job.may_be_wrong = job.outcome->statistics.recoveries > 0 &&
                         !has_searched_result(record.version) &&
                         !fields.outcome().statistics().has_is_bounded();
      job.elapsed_seconds = fields.elapsed_seconds();
      job.reused_job_id = boost::algorithm::hex_lower(fields.reused_job_id());
      break;
  }
  return job;
}

std::vector<Job> convert_to_jobs(const std::vector<Record>& records) {
  std::map<JobId, Record> solution_records;
  for (const Record& record : records) {
    if (record && record->summary.is_solution_record) solution_records[record->id] = record;
  }
  std::vector<Job> jobs;
  for (const Record& record : records) {
    if (!record || record->summary.is_solution_record) continue;
    Job& job = jobs.emplace_back(convert_to_job(*record));
    if (solution_records.empty()) continue;
    const auto found = solution_records.find(compute_solution_record_id(record->id));
    if (found != solution_records.end())
      job.proven_solution = find_proven_solution(*record, found->second);
  }
  return jobs;
}

std::string format_exported_record(const StoredRecord& record) {
  if (record.summary.omitted_bytes > 0) return format_exported_record(*expand_record(record));
  if (!record.summary.owner.empty()) return format_export_line(kOwnedExportPrefix, record);
  const bool is_solution_only = parse_fields(record).solution_only();
  return format_export_line(is_solution_only ? kSolutionOnlyExportPrefix : kExportPrefix, record);
}

Record parse_exported_record(std::string_view line) {
  if (!line.starts_with(kExportPrefix) && !line.starts_with(kSolutionOnlyExportPrefix) &&
      !line.starts_with(kOwnedExportPrefix)) {
    throw InputError(fmt::format("record does not start with \"{}\"", kExportPrefix));
  }
  try {
    Record record =
        decode_record(decode_hexadecimal(line.substr(line.rfind(':') + 1)).value_or(""));
    if (is_claim_record(*record)) throw CorruptDataError("job record has unknown state=0");
    // The memory for an import is reserved by the size of its text.
    if (record->summary.omitted_bytes > 0) throw CorruptDataError("a move has no piece label");
    if (format_export_line(line.substr(0, kExportPrefix.size()), *record) == line) return record;
  } catch (const CorruptDataError& error) {
    throw InputError(fmt::format("record is corrupt: {}", error.what()));
  }
  throw InputError("record does not match its checksum");
}

}  // namespace neroli
