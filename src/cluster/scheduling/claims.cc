#include "cluster/scheduling/claims.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/probe.h"
#include "cluster/replication/record_exchange.h"

namespace neroli {
namespace {

constexpr Duration kClaimTimeout = std::chrono::seconds(1);
// A ballot is not repeated after this time.
constexpr Duration kBallotRetryPeriod = std::chrono::seconds(3);
constexpr Duration kMinClaimBackoff = std::chrono::milliseconds(2);
constexpr Duration kMaxClaimBackoff = std::chrono::milliseconds(200);

}  // namespace

void Claims::Operation::replace_records(const std::vector<Record>& earlier_records) {
  std::map<JobId, Record> replacements;
  for (const Record& record : earlier_records) {
    if (!record) continue;
    replacements[record->id] = record;
    undecided_times.erase(record->id);
    foreign_times.erase(record->id);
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
    operation->undecided_times[record->id] = record->submitted_at_us;
  operation->start_time = context_.environment.clock->get_time();
  read_from_majority(operation);
}

void Claims::read_from_majority(const std::shared_ptr<Operation>& operation) {
  std::vector<JobId> ids;
  for (const auto& [id, time_us] : operation->undecided_times) ids.push_back(id);
  for (const auto& [id, time_us] : operation->foreign_times) ids.push_back(id);
  replicator_.read_records(ids, [=, this](const std::optional<std::vector<Record>>& committed) {
    if (!committed) return operation->callback(std::nullopt);
    operation->replace_records(*committed);
    operation->undecided_times.empty() ? retry_claim(operation) : run_ballot(operation);
  });
}

void Claims::run_ballot(const std::shared_ptr<Operation>& operation) {
  const auto apply_records = [=, this](const std::optional<std::vector<Record>>& records) {
    if (records) operation->replace_records(*records);
    retry_claim(operation);
  };
  consensus_.propose_times(operation->undecided_times,
                           [=, this](TimeConsensus::BallotResult result) {
                             if (!result.stored_jobs.empty()) {
                               return fetch_records(context_.gatherer, result.holder_id,
                                                    std::move(result.stored_jobs), apply_records);
                             }
                             for (const auto& [id, time_us] : result.chosen_times) {
                               if (operation->undecided_times[id] != time_us)
                                 operation->foreign_times[id] = time_us;
                               operation->undecided_times.erase(id);
                             }
                             retry_claim(operation);
                           });
}

// Waits for the record of a submission that has won, so that its job is searched once. If that does
// not arrive, this submission takes its time.
void Claims::retry_claim(const std::shared_ptr<Operation>& operation) {
  const Duration elapsed = context_.environment.clock->get_time() - operation->start_time;
  if (operation->undecided_times.empty() &&
      (operation->foreign_times.empty() || elapsed > kClaimTimeout)) {
    for (Record& record : operation->records) {
      if (!operation->foreign_times.contains(record->id)) continue;
      stored::JobRecord fields = parse_fields(*record);
      fields.set_submitted_at_us(operation->foreign_times.at(record->id));
      record = encode_record(std::move(fields), record->version.state);
    }
    return operation->callback(std::move(operation->records));
  }
  if (elapsed > kBallotRetryPeriod) return operation->callback(std::nullopt);
  operation->backoff = std::clamp(2 * operation->backoff, kMinClaimBackoff, kMaxClaimBackoff);
  const Duration delay(context_.environment.generate_random() % operation->backoff.count());
  context_.timers.run_after(delay, [=, this] { read_from_majority(operation); });
}

}  // namespace neroli
