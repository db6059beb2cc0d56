#include "cluster/replication/record_exchange.h"

#include <algorithm>
#include <memory>
#include <string>
#include <utility>

#include "base/errors.h"

namespace neroli {
namespace {

constexpr Duration kPeerTimeout = std::chrono::seconds(2);
constexpr std::size_t kMaxFetchCount = 512;
constexpr int kMaxInventorySize = 4096;

using SendReply = std::function<void(wire::RecordReply)>;

void answer_offer(Replica& replica, const wire::Offer& offer, const SendReply& send_reply) {
  // After a failed write the replica is not ready, so its reply acknowledges nothing.
  auto send_differences = [&replica, entries = decode_versioned_ids(offer.versions()),
                           send_reply](bool /*is_synced*/) {
    wire::RecordReply reply;
    for (const auto& [id, version] : entries) {
      const RecordVersion stored = replica.get_stored_version(id);
      if (stored != version) encode_versioned_id({id, stored}, *reply.add_versions());
    }
    send_reply(std::move(reply));
  };
  std::vector<Record> records;
  for (const std::string& bytes : offer.records()) records.push_back(decode_record(bytes));
  if (records.empty()) {
    send_differences(true);
  } else {
    replica.merge_records(std::move(records), std::move(send_differences));
  }
}

void answer_fetch(Replica& replica, const wire::Fetch& fetch, const SendReply& send_reply) {
  std::vector<JobId> ids;
  for (const std::string& id : fetch.ids()) ids.push_back(decode_job_id(id));
  replica.read_records(ids, [send_reply](std::optional<std::vector<Record>> records) {
    wire::RecordReply reply;
    std::size_t byte_count = 0;
    for (const Record& record : std::move(records).value_or(std::vector<Record>{})) {
      if (!record || byte_count >= kMaxRecordBytesPerMessage) break;
      byte_count += record->bytes.size();
      reply.add_records(record->bytes);
    }
    send_reply(std::move(reply));
  });
}

wire::RecordReply list_inventory(const Replica& replica, const wire::Inventory& inventory) {
  if (inventory.bucket_digests_size() != Replica::kBucketCount) {
    throw CorruptDataError("inventory request has the wrong number of buckets");
  }
  wire::RecordReply reply;
  std::uint32_t bucket = inventory.first_bucket();
  for (; bucket < Replica::kBucketCount && reply.versions_size() < kMaxInventorySize; ++bucket) {
    if (inventory.bucket_digests(bucket) == replica.get_bucket_digests()[bucket]) continue;
    for (const VersionedId& entry : replica.list_bucket(bucket)) {
      encode_versioned_id(entry, *reply.add_versions());
    }
  }
  reply.set_next_bucket(bucket);
  return reply;
}

ListKey decode_bound(const wire::ListKeys& request) {
  return {request.bound().submitted_at_us(), decode_job_id(request.bound().id())};
}

wire::RecordReply encode_keys(const std::vector<ListKey>& keys) {
  wire::RecordReply reply;
  for (const ListKey& key : keys) encode_list_key(key, *reply.add_keys());
  return reply;
}

void answer_list(Replica& replica, const wire::ListKeys& request, const SendReply& send_reply) {
  replica.list_keys_before(decode_bound(request), request.max_count(),
                           [send_reply](const std::optional<std::vector<ListKey>>& keys) {
                             if (keys) send_reply(encode_keys(*keys));
                           });
}

void answer_request(Replica& replica, const wire::RecordRequest& request,
                    const std::function<void(std::string)>& reply) {
  // A reply that was computed before the catch-up had finished must not count as ready.
  const SendReply send_reply = [&replica, reply,
                                was_caught_up = replica.is_caught_up()](wire::RecordReply message) {
    message.set_is_ready(was_caught_up && replica.is_ready());
    reply(message.SerializeAsString());
  };
  try {
    if (request.has_offer()) answer_offer(replica, request.offer(), send_reply);
    if (request.has_fetch()) answer_fetch(replica, request.fetch(), send_reply);
    if (request.has_inventory()) send_reply(list_inventory(replica, request.inventory()));
    if (request.has_list_keys()) answer_list(replica, request.list_keys(), send_reply);
    if (request.has_list_ids()) {
      const wire::ListKeys& body = request.list_ids();
      send_reply(encode_keys(replica.list_ids_before(decode_bound(body), body.max_count())));
    }
    if (request.has_summary()) {
      wire::RecordReply summary;
      summary.set_root_digest(replica.get_root_digest());
      send_reply(std::move(summary));
    }
  } catch (const CorruptDataError&) {
    reply({});
  }
}

struct Fetch {
  NodeId peer = 0;
  std::vector<VersionedId> entries;
  RecordsCallback callback;
  std::vector<Record> records;
};

// Returns false unless `reply` continues the fetch with records of sufficient versions.
bool append_fetched_records(Fetch& fetch, const wire::RecordReply& reply) {
  for (const std::string& bytes : reply.records()) {
    if (fetch.records.size() == fetch.entries.size()) return false;
    const VersionedId& expected = fetch.entries[fetch.records.size()];
    try {
      fetch.records.push_back(decode_record(bytes));
    } catch (const CorruptDataError&) {
      return false;
    }
    const Record& record = fetch.records.back();
    if (record->id != expected.id || record->version < expected.version) return false;
  }
  return !reply.records().empty();
}

void continue_fetch(Gatherer& gatherer, const std::shared_ptr<Fetch>& fetch) {
  wire::RecordRequest request;
  const std::size_t end = std::min(fetch->entries.size(), fetch->records.size() + kMaxFetchCount);
  for (std::size_t index = fetch->records.size(); index < end; ++index) {
    request.mutable_fetch()->add_ids(encode_job_id(fetch->entries[index].id));
  }
  send_record_request(gatherer, fetch->peer, request,
                      [&gatherer, fetch](const std::optional<PeerReply>& reply) {
                        if (!reply || !append_fetched_records(*fetch, reply->message)) {
                          fetch->callback(std::nullopt);
                        } else if (fetch->records.size() < fetch->entries.size()) {
                          continue_fetch(gatherer, fetch);
                        } else {
                          fetch->callback(std::move(fetch->records));
                        }
                      });
}

}  // namespace

void serve_record_requests(Gatherer& gatherer, Replica& replica, ReplicaSurvey& survey) {
  gatherer.set_handler(GatherService::kRecords, [&](NodeId /*origin*/, const std::string& payload,
                                                    std::function<void(std::string)> reply) {
    auto request = parse_message<wire::RecordRequest>(payload);
    if (request.has_survey()) return survey.request_survey(std::move(reply));
    replica.run_when_loaded([&replica, request = std::move(request), reply = std::move(reply)] {
      answer_request(replica, request, reply);
    });
  });
}

void send_record_request(Gatherer& gatherer, NodeId peer, const wire::RecordRequest& request,
                         std::function<void(std::optional<PeerReply>)> callback) {
  gatherer.gather_replies(
      {GatherService::kRecords, {peer}, request.SerializeAsString(), kPeerTimeout},
      [callback = std::move(callback)](const GatherReplies& replies) {
        if (replies.empty()) return callback(std::nullopt);
        const GatherReply& reply = replies.begin()->second;
        callback(PeerReply{reply.boot_id, parse_message<wire::RecordReply>(reply.payload)});
      });
}

void fetch_records(Gatherer& gatherer, NodeId peer, std::vector<VersionedId> entries,
                   RecordsCallback callback) {
  continue_fetch(gatherer,
                 std::make_shared<Fetch>(Fetch{peer, std::move(entries), std::move(callback), {}}));
}

}  // namespace neroli
