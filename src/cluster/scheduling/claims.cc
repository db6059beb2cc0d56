#include "cluster/scheduling/claims.h"

#include <map>
#include <utility>

#include "base/errors.h"
#include "base/probe.h"
#include "cluster/replication/record_exchange.h"

namespace neroli {
namespace {

constexpr Duration kClaimTimeout = std::chrono::seconds(1);

// Skips null elements of `earlier_records`.
void replace_records(std::vector<Record>& records, const std::vector<Record>& earlier_records) {
  std::map<JobId, Record> replacements;
  for (const Record& record : earlier_records) {
    if (record) replacements[record->id] = record;
  }
  for (Record& record : records) {
    const auto found = replacements.find(record->id);
    if (found != replacements.end() && found->second->version != record->version) {
      record_probe("claim_of_known_job");
      record = found->second;
    }
  }
}

}  // namespace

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
  read_from_majority(operation, [this, operation] { send_claim(operation, 0); });
}

void Claims::send_claim(const std::shared_ptr<Operation>& operation, std::size_t first_index) {
  const std::vector<Record>& records = operation->records;
  if (first_index == records.size()) return operation->callback(std::move(operation->records));
  const std::optional<NodeId> coordinator_id = membership_.get_coordinator_id();
  if (!coordinator_id) return finish_without_coordinator(operation);

  wire::Claim claim;
  std::size_t end_index = first_index;
  for (std::size_t byte_count = 0;
       end_index < records.size() && byte_count < kMaxRecordBytesPerMessage; ++end_index) {
    claim.add_records(records[end_index]->bytes);
    byte_count += records[end_index]->bytes.size();
  }
  const auto apply_records = [=, this](const std::optional<std::vector<Record>>& earlier_records) {
    if (!earlier_records) return finish_without_coordinator(operation);
    replace_records(operation->records, *earlier_records);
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

void Claims::finish_without_coordinator(const std::shared_ptr<Operation>& operation) {
  record_probe("claim_without_coordinator");
  read_from_majority(operation,
                     [operation] { operation->callback(std::move(operation->records)); });
}

void Claims::read_from_majority(const std::shared_ptr<Operation>& operation,
                                std::function<void()> continuation) {
  std::vector<JobId> ids;
  ids.reserve(operation->records.size());
  for (const Record& record : operation->records) ids.push_back(record->id);
  replicator_.read_records(ids, [operation, continuation = std::move(continuation)](
                                    const std::optional<std::vector<Record>>& committed) {
    if (!committed) return operation->callback(std::nullopt);
    replace_records(operation->records, *committed);
    continuation();
  });
}

void Claims::answer_claim(const std::string& payload,
                          const std::function<void(std::string)>& reply) {
  Replica& replica = context_.replica;
  if (!replica.is_ready() || !membership_.is_coordinator()) return reply({});
  std::vector<Record> new_records;
  std::vector<JobId> known_ids;
  try {
    const auto claim = parse_message<wire::Claim>(payload);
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
