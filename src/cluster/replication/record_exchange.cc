#include "cluster/replication/record_exchange.h"

#include <algorithm>
#include <map>
#include <memory>
#include <string>
#include <utility>

#include "base/errors.h"
#include "base/probe.h"

namespace neroli {
namespace {

constexpr Duration kPeerTimeout = std::chrono::seconds(2);
constexpr std::size_t kMaxFetchCount = 512;

using PartHandler = std::function<void(std::vector<Record>, const SyncCallback&)>;

struct Fetch {
  NodeId peer = 0;
  std::vector<VersionedId> entries;
  PartHandler on_part;  // Receives the records of one reply. The next request awaits its callback.
  SyncCallback callback;
  std::size_t fetched_count = 0;
};

// Returns no record unless `reply` continues the fetch with records of sufficient versions.
std::vector<Record> decode_fetched_records(const Fetch& fetch, const wire::RecordReply& reply) {
  std::vector<Record> records;
  for (const std::string& bytes : reply.records()) {
    const std::size_t index = fetch.fetched_count + records.size();
    if (index == fetch.entries.size()) return {};
    try {
      records.push_back(decode_record(bytes));
    } catch (const CorruptDataError&) {
      return {};
    }
    const VersionedId& expected = fetch.entries[index];
    if (records.back()->id != expected.id || records.back()->version < expected.version) return {};
  }
  return records;
}

void continue_fetch(Gatherer& gatherer, const std::shared_ptr<Fetch>& fetch) {
  if (fetch->fetched_count == fetch->entries.size()) return fetch->callback(true);
  wire::RecordRequest request;
  const std::size_t end = std::min(fetch->entries.size(), fetch->fetched_count + kMaxFetchCount);
  for (std::size_t index = fetch->fetched_count; index < end; ++index) {
    request.mutable_fetch()->add_ids(encode_job_id(fetch->entries[index].id));
  }
  send_record_request(
      gatherer, fetch->peer, request, [&gatherer, fetch](const std::optional<PeerReply>& reply) {
        if (!reply) return fetch->callback(false);
        std::vector<Record> records = decode_fetched_records(*fetch, reply->message);
        if (records.empty()) return fetch->callback(false);
        fetch->fetched_count += records.size();
        fetch->on_part(std::move(records), [&gatherer, fetch](bool is_handled) {
          is_handled ? continue_fetch(gatherer, fetch) : fetch->callback(false);
        });
      });
}

void merge_peer_records(RecordContext context, NodeId peer, std::vector<VersionedId> entries,
                        const SyncCallback& callback) {
  const PartHandler merge_part = std::bind_front(&Replica::merge_records, &context.replica);
  continue_fetch(context.gatherer,
                 std::make_shared<Fetch>(Fetch{peer, std::move(entries), merge_part, callback}));
}

void pull_buckets(RecordContext context, NodeId peer, BootId boot_id, std::uint32_t first_bucket,
                  const SyncCallback& callback) {
  if (first_bucket >= RecordIndex::kBucketCount) return callback(true);
  wire::RecordRequest request;
  const auto& digests = context.replica.get_index().get_bucket_digests();
  request.mutable_inventory()->mutable_bucket_digests()->Add(digests.begin(), digests.end());
  request.mutable_inventory()->set_first_bucket(first_bucket);
  send_record_request(context.gatherer, peer, request, [=](const std::optional<PeerReply>& reply) {
    if (!reply || reply->boot_id != boot_id || reply->message.next_bucket() <= first_bucket) {
      return callback(false);
    }
    const auto pull_remainder = [=, bucket = reply->message.next_bucket()](bool is_merged) {
      is_merged ? pull_buckets(context, peer, boot_id, bucket, callback) : callback(false);
    };
    std::vector<VersionedId> entries = decode_versioned_ids(reply->message.versions());
    std::erase_if(entries, [&](const VersionedId& entry) {
      return entry.version <= context.replica.get_stored_version(entry.id);
    });
    if (entries.empty()) return pull_remainder(true);
    record_probe("anti_entropy_fetched");
    merge_peer_records(context, peer, std::move(entries), pull_remainder);
  });
}

}  // namespace

void send_record_request(Gatherer& gatherer, NodeId peer, const wire::RecordRequest& request,
                         std::function<void(std::optional<PeerReply>)> callback) {
  gatherer.gather_replies(
      {GatherService::kRecords, {peer}, request.SerializeAsString(), kPeerTimeout},
      [callback = std::move(callback)](const GatherReplies& replies) {
        if (replies.empty()) return callback(std::nullopt);
        const GatherReply& reply = replies.begin()->second;
        auto message = parse_message<wire::RecordReply>(reply.payload);
        callback(PeerReply{get_replica_boot_id(reply.boot_id, message), std::move(message)});
      });
}

void fetch_records(Gatherer& gatherer, NodeId peer, std::vector<VersionedId> entries,
                   RecordsCallback callback) {
  const auto records = std::make_shared<std::vector<Record>>();
  const auto append_part = [records](const std::vector<Record>& part, const SyncCallback& proceed) {
    records->insert(records->end(), part.begin(), part.end());
    proceed(true);
  };
  const auto finish_fetch = [records, callback = std::move(callback)](bool is_complete) {
    callback(is_complete ? std::optional(std::move(*records)) : std::nullopt);
  };
  continue_fetch(gatherer, std::make_shared<Fetch>(
                               Fetch{peer, std::move(entries), append_part, finish_fetch}));
}

void pull_records(RecordContext context, NodeId peer, BootId boot_id,
                  const SyncCallback& callback) {
  pull_buckets(context, peer, boot_id, 0, callback);
}

void pull_higher_records(RecordContext context, NodeId peer,
                         const std::vector<VersionedId>& entries, const SyncCallback& callback) {
  wire::RecordRequest request;
  std::map<JobId, RecordVersion> known_versions;
  for (const VersionedId& entry : entries) {
    encode_versioned_id(entry, *request.mutable_offer()->add_versions());
    known_versions[entry.id] = entry.version;
  }
  send_record_request(context.gatherer, peer, request, [=](const std::optional<PeerReply>& reply) {
    if (!reply) return callback(false);
    std::vector<VersionedId> higher_entries = decode_versioned_ids(reply->message.versions());
    std::erase_if(higher_entries, [&](const VersionedId& entry) {
      const auto known = known_versions.find(entry.id);
      return known == known_versions.end() || entry.version <= known->second;
    });
    merge_peer_records(context, peer, std::move(higher_entries), callback);
  });
}

}  // namespace neroli
