#include "cluster/replication/record_exchange.h"

#include <algorithm>
#include <memory>
#include <string>
#include <utility>

#include "base/errors.h"
#include "base/probe.h"

namespace neroli {
namespace {

constexpr Duration kPeerTimeout = std::chrono::seconds(2);
constexpr std::size_t kMaxFetchCount = 512;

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
    fetch_records(context.gatherer, peer, std::move(entries),
                  [context, pull_remainder](std::optional<std::vector<Record>> records) {
                    if (!records) return pull_remainder(false);
                    context.replica.merge_records(std::move(*records), pull_remainder);
                  });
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
  continue_fetch(gatherer,
                 std::make_shared<Fetch>(Fetch{peer, std::move(entries), std::move(callback), {}}));
}

void pull_records(RecordContext context, NodeId peer, BootId boot_id,
                  const SyncCallback& callback) {
  pull_buckets(context, peer, boot_id, 0, callback);
}

}  // namespace neroli
