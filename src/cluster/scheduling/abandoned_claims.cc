#include "cluster/scheduling/abandoned_claims.h"

#include <utility>
#include <vector>

#include "base/probe.h"
#include "cluster/replication/record_exchange.h"

namespace neroli {
namespace {

// Longer than a request repeats its ballots, without the time for their bytes.
constexpr Duration kAbandonedClaimAge = std::chrono::seconds(10);
constexpr Duration kClaimCheckInterval = std::chrono::seconds(1);
constexpr std::size_t kMaxClaimBytesPerCheck = std::size_t{1} << 20;

}  // namespace

void AbandonedClaims::observe_record(const StoredRecord& record) {
  if (!is_claim_record(record)) {
    arrival_times_.erase(record.id);
    return;
  }
  arrival_times_[record.id] = context_.environment.clock->get_time();
  if (!is_checking_) schedule_check();
}

void AbandonedClaims::schedule_check() {
  is_checking_ = !arrival_times_.empty();
  if (is_checking_) context_.timers.run_after(kClaimCheckInterval, [this] { check_claims(); });
}

void AbandonedClaims::check_claims() {
  const RecordIndex& index = context_.replica.get_index();
  // A claim record can arrive while the store writes the job's record.
  std::erase_if(arrival_times_, [&](const auto& entry) {
    return index.get_version(entry.first).state != RecordState::kAbsent;
  });
  if (!assignments_.is_responsible_for_orphans()) return schedule_check();
  // The claims of one request are written in parts, of which the first can be much older than the
  // last.
  Duration min_age = kAbandonedClaimAge;
  for (const auto& [id, arrival_time] : arrival_times_)
    min_age += kMaxTimePerByte * static_cast<std::int64_t>(index.get_record_size(id));
  const TimePoint now = context_.environment.clock->get_time();
  std::vector<JobId> ids;
  std::size_t byte_count = 0;
  for (const auto& [id, arrival_time] : arrival_times_) {
    if (now - arrival_time < min_age || byte_count > kMaxClaimBytesPerCheck) continue;
    ids.push_back(id);
    byte_count += index.get_record_size(id);
  }
  if (ids.empty()) return schedule_check();
  context_.replica.read_records(ids, [this](const std::optional<std::vector<Record>>& records) {
    records ? commit_claimed_jobs(*records) : schedule_check();
  });
}

void AbandonedClaims::commit_claimed_jobs(const std::vector<Record>& claims) {
  std::vector<Record> records;
  for (const Record& claim : claims) {
    if (!claim) continue;
    if (Record record = decode_claimed_record(*claim); record && !is_claim_record(*record)) {
      records.push_back(std::move(record));
    } else {
      arrival_times_.erase(claim->id);
    }
  }
  if (!records.empty()) record_probe("claim_abandoned");
  claims_.claim_records(std::move(records), [this](const auto& chosen_records) {
    if (!chosen_records) return schedule_check();
    replicator_.write_records(*chosen_records, {}, [this](const auto&) { schedule_check(); });
  });
}

}  // namespace neroli
