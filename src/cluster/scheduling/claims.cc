#include "cluster/scheduling/claims.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"

namespace neroli {
namespace {

constexpr Duration kClaimTimeout = std::chrono::seconds(1);
// A ballot is not repeated after this time.
constexpr Duration kBallotRetryPeriod = std::chrono::seconds(3);
constexpr Duration kMinClaimBackoff = std::chrono::milliseconds(2);
constexpr Duration kMaxClaimBackoff = std::chrono::milliseconds(200);

}  // namespace

std::vector<JobId> Claims::Operation::list_claimed_ids() const {
  std::vector<JobId> ids;
  ids.reserve(claimed_times.size());
  for (const auto& [id, time_us] : claimed_times) ids.push_back(id);
  return ids;
}

bool Claims::Operation::has_foreign_time(const Record& record) const {
  const auto found = claimed_times.find(record->id);
  return found != claimed_times.end() && found->second != record->submitted_at_us;
}

void Claims::Operation::apply_records(const std::vector<Record>& committed_records) {
  std::map<JobId, Record> replacements;
  for (const Record& record : committed_records) {
    if (!record) continue;
    if (is_claim_record(*record)) {
      claimed_times[record->id] = record->submitted_at_us;
    } else {
      replacements[record->id] = record;
      claimed_times.erase(record->id);
    }
  }
  for (Record& record : records) {
    const auto found = replacements.find(record->id);
    if (found != replacements.end() && found->second->version != record->version) {
      record_probe("claim_of_known_job");
      record = found->second;
    }
  }
}

void Claims::claim_records(std::vector<Record> records, RecordsCallback callback) {
  const auto operation =
      std::make_shared<Operation>(Operation{std::move(records), std::move(callback)});
  if (operation->records.empty()) return operation->callback(std::vector<Record>{});
  for (const Record& record : operation->records)
    operation->claimed_times[record->id] = record->submitted_at_us;
  operation->start_time = context_.environment.clock->get_time();
  run_ballot(operation);
}

// The read follows the promises, so it finds any time that a lower ballot can still choose.
void Claims::run_ballot(const OperationPointer& operation) {
  promises_.acquire_promises(operation->list_claimed_ids(), [=, this](auto ballot) {
    if (!ballot) return finish_or_retry(operation);
    commit_claims(operation, std::nullopt, [=, this] { write_claims(operation, *ballot); });
  });
}

// The times are chosen unless a higher ballot has been promised before they were committed.
void Claims::write_claims(const OperationPointer& operation, ClaimPromises::Ballot ballot) {
  commit_claims(operation, ballot.term, [=, this] {
    promises_.confirm_promises(ballot, operation->list_claimed_ids(), [=, this](auto confirmed) {
      operation->are_times_chosen = confirmed.has_value();
      finish_or_retry(operation);
    });
  });
}

void Claims::commit_claims(const OperationPointer& operation, std::optional<std::uint32_t> term,
                           const std::function<void()>& continue_claim) {
  std::vector<Proposal> proposals;
  for (const auto& [id, time_us] : operation->claimed_times) {
    proposals.push_back({.id = id,
                         .record = term ? create_claim_record(id, *term, time_us) : nullptr,
                         .includes_claim = true});
  }
  replicator_.commit_proposals(std::move(proposals), {}, [=, this](const auto& records) {
    if (!records) return operation->callback(std::nullopt);
    operation->apply_records(*records);
    operation->claimed_times.empty() ? finish_or_retry(operation) : continue_claim();
  });
}

// Waits for the record of a submission that has won, so that its job is searched once. If that does
// not arrive, this submission takes its time.
void Claims::finish_or_retry(const OperationPointer& operation) {
  const Duration elapsed = context_.environment.clock->get_time() - operation->start_time;
  const auto has_foreign_time = std::bind_front(&Operation::has_foreign_time, operation.get());
  if (operation->claimed_times.empty() ||
      (operation->are_times_chosen &&
       (elapsed > kClaimTimeout || std::ranges::none_of(operation->records, has_foreign_time)))) {
    for (Record& record : operation->records) {
      if (!has_foreign_time(record)) continue;
      stored::JobRecord fields = parse_fields(*record);
      fields.set_submitted_at_us(operation->claimed_times.at(record->id));
      record = encode_record(std::move(fields), record->version.state);
    }
    return operation->callback(std::move(operation->records));
  }
  if (elapsed >= kBallotRetryPeriod) return operation->callback(std::nullopt);
  operation->backoff = std::clamp(2 * operation->backoff, kMinClaimBackoff, kMaxClaimBackoff);
  const Duration delay(context_.environment.generate_random() % operation->backoff.count());
  context_.timers.run_after(delay, [=, this] {
    commit_claims(operation, std::nullopt, [=, this] {
      operation->are_times_chosen ? finish_or_retry(operation) : run_ballot(operation);
    });
  });
}

}  // namespace neroli
