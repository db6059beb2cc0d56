#include "cluster/scheduling/claims.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "cluster/scheduling/assignments.h"

namespace neroli {
namespace {

constexpr Duration kClaimTimeout = std::chrono::seconds(1);
// A ballot is not repeated after this time, plus that of two more ballots.
constexpr Duration kBallotRetryPeriod = std::chrono::seconds(3);
constexpr Duration kMinClaimBackoff = std::chrono::milliseconds(2);
constexpr Duration kMaxClaimBackoff = std::chrono::milliseconds(200);
// A ballot and the write of its record take at most as long as this many reads, on quick disks.
constexpr int kReadsPerBallot = 8;
constexpr Duration kMaxReadDuration = std::chrono::milliseconds(500);

}  // namespace

std::vector<JobId> Claims::Operation::list_claimed_ids() const {
  std::vector<JobId> ids;
  ids.reserve(claimed_records.size());
  for (const auto& [id, record] : claimed_records) ids.push_back(id);
  return ids;
}

bool Claims::Operation::has_foreign_claim(const Record& record) const {
  const auto found = claimed_records.find(record->id);
  return found != claimed_records.end() && found->second->version != record->version;
}

bool Claims::Operation::has_any_foreign_claim() const {
  return std::ranges::any_of(records, std::bind_front(&Operation::has_foreign_claim, this));
}

void Claims::Operation::apply_record(const Record& record) {
  if (!is_claim_record(*record)) {
    claimed_records.erase(record->id);
    found_records[record->id] = record;
    return;
  }
  // A claim record of release 0.5.0 holds no record, and kClaimVersion outranks what it has chosen.
  if (Record claimed = decode_claimed_record(*record))
    claimed_records.at(record->id) = std::move(claimed);
}

void Claims::claim_records(std::vector<Record> records, RecordsCallback callback) {
  const auto operation =
      std::make_shared<Operation>(Operation{std::move(records), std::move(callback)});
  if (operation->records.empty()) return operation->callback(std::vector<Record>{});
  for (const Record& record : operation->records) operation->claimed_records[record->id] = record;
  operation->start_time = context_.environment.clock->get_time();
  run_ballot(operation);
}

// The read follows the promises, so it finds any record that a lower ballot can still choose. One
// of the promising nodes stores such a record, so the read is needed only if they report any.
void Claims::run_ballot(const OperationPointer& operation) {
  operation->random_id =
      promises_.acquire_promises(operation->list_claimed_ids(), [=, this](auto ballot) {
        if (!ballot) return finish_ballot(operation, /*are_records_chosen=*/false);
        if (!ballot->needs_read) return write_claims(operation, *ballot);
        commit_claims(operation, nullptr, [=, this] { write_claims(operation, *ballot); });
      });
}

// The records are chosen unless a higher ballot has been promised before they were committed.
void Claims::write_claims(const OperationPointer& operation, ClaimPromises::Ballot ballot) {
  operation->has_written_claims = true;
  const auto check = std::make_shared<PromiseCheck>();
  check->ballot.set_term(ballot.term);
  check->ballot.set_random_id(ballot.random_id);
  check->epoch = ballot.epoch;
  commit_claims(operation, check, [=, this, job_count = operation->claimed_records.size()] {
    if (check->confirmed_count == job_count)
      return finish_ballot(operation, /*are_records_chosen=*/true);
    // The write's confirmation round has asked only some nodes, and for other ballots too.
    record_probe("claim_promises_confirmed_separately");
    promises_.confirm_promises(ballot, operation->list_claimed_ids(), [=, this](auto confirmed) {
      finish_ballot(operation, confirmed.has_value());
    });
  });
}

void Claims::finish_ballot(const OperationPointer& operation, bool are_records_chosen) {
  operation->are_records_chosen = are_records_chosen;
  operation->ballot_end_time = context_.environment.clock->get_time();
  finish_or_retry(operation);
}

// Competitors that all repeat their ballots preempt each other, however random their delays are.
// So only the request whose records are claimed repeats at once, or else that with the highest
// ballot. The others read until it has been silent for the time of a ballot.
bool Claims::is_ballot_due(const Operation& operation) const {
  if (operation.are_records_chosen) return false;
  const bool has_foreign_claim = operation.has_any_foreign_claim();
  if (operation.has_written_claims && !has_foreign_claim) return true;
  std::optional<TimePoint> competitor_time =
      promises_.find_competitor_time(operation.list_claimed_ids(), operation.random_id);
  if (has_foreign_claim)
    competitor_time = std::max(competitor_time, std::optional(operation.ballot_end_time));
  const Duration ballot_duration =
      (kClaimTimeout / 2) + (kReadsPerBallot * operation.read_duration);
  return !competitor_time ||
         context_.environment.clock->get_time() >= *competitor_time + ballot_duration;
}

void Claims::commit_claims(const OperationPointer& operation,
                           const std::shared_ptr<PromiseCheck>& check,
                           const std::function<void()>& continue_claim) {
  std::vector<Proposal> proposals;
  std::vector<RecordVersion> versions;
  for (const auto& [id, record] : operation->claimed_records) {
    proposals.push_back(
        {.id = id,
         .record = check ? create_claim_record(id, check->ballot.term(), record->bytes) : nullptr,
         .includes_claim = true,
         .promise_check = check});
    versions.push_back(get_version(proposals.back().record));
  }
  replicator_.commit_proposals(std::move(proposals), {}, [=, this](const auto& records) {
    if (!records) return operation->callback(std::nullopt);
    for (std::size_t index = 0; index < versions.size(); ++index) {
      const Record& record = (*records)[index];
      if (get_version(record) != versions[index]) operation->apply_record(record);
    }
    operation->claimed_records.empty() ? finish_or_retry(operation) : continue_claim();
  });
}

// Waits for the record of a request that has won, so that its job is searched once. If that does
// not arrive, the driver that it names can be searching beside a minority, and must not fail the
// job.
void Claims::finish_or_retry(const OperationPointer& operation) {
  const Duration elapsed = context_.environment.clock->get_time() - operation->start_time;
  if (operation->claimed_records.empty() ||
      (operation->are_records_chosen &&
       (elapsed > kClaimTimeout || !operation->has_any_foreign_claim()))) {
    for (Record& record : operation->records) {
      const auto found = operation->found_records.find(record->id);
      if (found != operation->found_records.end() && found->second->version != record->version) {
        record_probe("claim_of_known_job");
        record = found->second;
      }
      if (!operation->has_foreign_claim(record)) continue;
      record_probe("claim_of_other_request_adopted");
      record = operation->claimed_records.at(record->id);
      if (record->version.state != RecordState::kSubmitted) continue;
      record = change_driver(*record, {context_.environment.node_id, context_.environment.boot_id});
    }
    return operation->callback(std::move(operation->records));
  }
  if (elapsed >= kBallotRetryPeriod + (2 * kReadsPerBallot * operation->read_duration))
    return operation->callback(std::nullopt);
  operation->backoff = std::clamp(2 * operation->backoff, kMinClaimBackoff, kMaxClaimBackoff);
  const Duration delay(context_.environment.generate_random() % operation->backoff.count());
  context_.timers.run_after(delay, [=, this] {
    Clock& clock = *context_.environment.clock;
    commit_claims(operation, nullptr, [=, this, &clock, read_time = clock.get_time()] {
      operation->read_duration = std::min(clock.get_time() - read_time, kMaxReadDuration);
      is_ballot_due(*operation) ? run_ballot(operation) : finish_or_retry(operation);
    });
  });
}

}  // namespace neroli
