#include "cluster/scheduling/claims.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/errors.h"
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

Claims::Claims(RecordContext context, const Membership& membership, Replicator& replicator,
               const Assignments& assignments)
    : context_(context),
      membership_(membership),
      replicator_(replicator),
      assignments_(assignments) {
  context.gatherer.set_handler(GatherService::kClaims,
                               [this](NodeId /*origin*/, const std::string& payload,
                                      const auto& reply) { answer_claim(payload, reply); });
}

void Claims::claim_records(std::vector<Record> records, RecordsCallback callback) {
  const auto operation =
      std::make_shared<Operation>(Operation{std::move(records), std::move(callback)});
  if (operation->records.empty() || !is_full_mesh(context_.environment))
    return send_claim(operation, 0);
  claim_by_majority(operation);
}

void Claims::send_claim(const std::shared_ptr<Operation>& operation, std::size_t first_index) {
  const std::vector<Record>& records = operation->records;
  if (first_index == records.size()) return operation->callback(std::move(operation->records));
  const std::optional<NodeId> coordinator_id = membership_.get_coordinator_id();
  const auto finish_without_coordinator = [=, this] {
    record_probe("claim_without_coordinator");
    claim_by_majority(operation);
  };
  if (!coordinator_id) return finish_without_coordinator();

  wire::Claim claim;
  std::size_t end_index = first_index;
  for (std::size_t byte_count = 0;
       end_index < records.size() && byte_count < kMaxRecordBytesPerMessage; ++end_index) {
    claim.add_records(records[end_index]->bytes);
    byte_count += records[end_index]->bytes.size();
  }
  const auto apply_records = [=, this](const std::optional<std::vector<Record>>& earlier_records) {
    if (!earlier_records) return finish_without_coordinator();
    operation->replace_records(*earlier_records);
    send_claim(operation, end_index);
  };
  context_.gatherer.gather_replies(
      {GatherService::kClaims, {*coordinator_id}, claim.SerializeAsString(), kClaimTimeout},
      [this, apply_records](const GatherReplies& replies) {
        if (replies.empty()) return apply_records(std::nullopt);
        const auto& [node, reply] = *replies.begin();
        const auto message = parse_message<wire::RecordReply>(reply.payload);
        if (!message.is_ready()) return apply_records(std::nullopt);
        if (message.versions().empty()) return apply_records(std::vector<Record>{});
        fetch_records(context_.gatherer, node, decode_versioned_ids(message.versions()),
                      apply_records);
      });
}

void Claims::claim_by_majority(const std::shared_ptr<Operation>& operation) {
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

void Claims::answer_claim(const std::string& payload,
                          const std::function<void(std::string)>& reply) {
  Replica& replica = context_.replica;
  std::vector<Record> new_records;
  std::vector<JobId> known_ids;
  try {
    const auto claim = parse_message<wire::Claim>(payload);
    if (claim.has_vote()) return reply(consensus_.answer_vote(claim.vote()).SerializeAsString());
    if (!replica.is_ready() || !membership_.is_coordinator()) return reply({});
    for (const std::string& bytes : claim.records()) {
      Record record = decode_record(bytes);
      if (assignments_.find_assignment(record->id) != nullptr || replica.is_job_ended(record->id)) {
        known_ids.push_back(record->id);
      } else {
        new_records.push_back(std::move(record));
      }
    }
  } catch (const CorruptDataError&) {
    return reply({});
  }
  const auto send_versions = [&replica, known_ids, reply] {
    wire::RecordReply message;
    message.set_is_ready(replica.is_ready());
    for (const JobId& id : known_ids) {
      encode_versioned_id({id, replica.get_stored_version(id)}, *message.add_versions());
    }
    reply(message.SerializeAsString());
  };
  // A known record can be fetched only once it is synced, which is before this merge ends.
  replica.merge_records(std::move(new_records),
                        [send_versions, is_deferred = !known_ids.empty()](bool /*is_synced*/) {
                          if (is_deferred) send_versions();
                        });
  if (known_ids.empty()) send_versions();
}

}  // namespace neroli
