#include "cluster/replication/record_exchange.h"

#include <algorithm>
#include <deque>
#include <map>
#include <memory>
#include <string>
#include <utility>

#include "base/errors.h"
#include "base/probe.h"

namespace neroli {
namespace {

constexpr std::size_t kMaxFetchCount = 512;
// A gather sends its request again by another route after this time.
constexpr Duration kMaxPartTime = std::chrono::milliseconds(500);
constexpr Duration kMaxExcessTime = std::chrono::minutes(2);

struct Fetch {
  NodeId peer = 0;
  std::vector<VersionedId> entries;
  RecordsCallback callback;
  Duration timeout{};
  std::vector<Record> records{};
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
  send_record_request(
      gatherer, fetch->peer, request,
      [&gatherer, fetch](const std::optional<PeerReply>& reply) {
        if (!reply || !append_fetched_records(*fetch, reply->message)) {
          fetch->callback(std::nullopt);
        } else if (fetch->records.size() < fetch->entries.size()) {
          continue_fetch(gatherer, fetch);
        } else {
          fetch->callback(std::move(fetch->records));
        }
      },
      fetch->timeout);
}

struct Pull {
  RecordContext context;
  NodeId peer = 0;
  SyncCallback callback;
  std::deque<std::pair<VersionedId, std::size_t>> entries{};  // With the sizes of their records.
  std::size_t max_part_bytes = kMinPartBytes;
};

// Each part is synced before the next is requested. Its size follows the speed of the link.
void continue_pull(const std::shared_ptr<Pull>& pull) {
  if (pull->entries.empty()) return pull->callback(true);
  std::vector<VersionedId> part;
  std::size_t byte_count = 0;
  for (; !pull->entries.empty(); pull->entries.pop_front()) {
    const auto& [entry, size] = pull->entries.front();
    if (!part.empty() && byte_count + size > pull->max_part_bytes) break;
    part.push_back(entry);
    byte_count += size;
  }
  const Clock& clock = *pull->context.environment.clock;
  const auto merge_part =
      [pull, &clock, start_time = clock.get_time()](std::optional<std::vector<Record>> records) {
        if (!records) return pull->callback(false);
        const Duration elapsed_time = clock.get_time() - start_time;
        std::size_t& max_bytes = pull->max_part_bytes;
        if (elapsed_time < kMaxPartTime / 2)
          max_bytes = std::min(2 * max_bytes, kMaxRecordBytesPerMessage);
        if (elapsed_time > kMaxPartTime) max_bytes = std::max(max_bytes / 2, kMinPartBytes);
        const std::size_t count = pull->context.replica.is_caught_up() ? 0 : records->size();
        pull->context.replica.merge_records(std::move(*records), [pull, count](bool is_synced) {
          if (is_synced) pull->context.metrics.catch_up_record_count += count;
          is_synced ? continue_pull(pull) : pull->callback(false);
        });
      };
  continue_fetch(pull->context.gatherer,
                 std::make_shared<Fetch>(
                     Fetch{pull->peer, std::move(part), merge_part,
                           kPeerTimeout + compute_excess_time(byte_count, pull->max_part_bytes)}));
}

// Merges the records that `reply` lists with a version above get_known_version(id).
void pull_listed_records(RecordContext context, NodeId peer, const wire::RecordReply& reply,
                         const std::function<RecordVersion(const JobId&)>& get_known_version,
                         const SyncCallback& callback) {
  const auto pull = std::make_shared<Pull>(Pull{context, peer, callback});
  std::map<JobId, std::size_t> sizes;
  for (const wire::VersionedId& entry : reply.versions()) {
    if (entry.id().size() == sizeof(JobId)) sizes[decode_job_id(entry.id())] = entry.record_size();
  }
  for (const VersionedId& entry : decode_versioned_ids(reply.versions())) {
    if (entry.version > get_known_version(entry.id))
      pull->entries.emplace_back(entry, sizes[entry.id]);
  }
  if (!pull->entries.empty()) record_probe("anti_entropy_fetched");
  continue_pull(pull);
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
    pull_listed_records(context, peer, reply->message,
                        std::bind_front(&Replica::get_stored_version, &context.replica),
                        pull_remainder);
  });
}

}  // namespace

Duration compute_excess_time(std::size_t byte_count, std::size_t max_part_bytes) {
  const auto excess_bytes =
      static_cast<std::int64_t>(byte_count - std::min(byte_count, max_part_bytes));
  return std::min(excess_bytes * kMaxTimePerByte, kMaxExcessTime);
}

void send_record_request(Gatherer& gatherer, NodeId peer, const wire::RecordRequest& request,
                         std::function<void(std::optional<PeerReply>)> callback, Duration timeout) {
  gatherer.gather_replies(
      {GatherService::kRecords, {peer}, request.SerializeAsString(), timeout},
      [callback = std::move(callback)](const GatherReplies& replies) {
        if (replies.empty()) return callback(std::nullopt);
        const GatherReply& reply = replies.begin()->second;
        auto message = parse_message<wire::RecordReply>(reply.payload);
        callback(PeerReply{get_replica_boot_id(reply.boot_id, message), std::move(message)});
      });
}

void fetch_records(Gatherer& gatherer, NodeId peer, std::vector<VersionedId> entries,
                   RecordsCallback callback) {
  continue_fetch(gatherer, std::make_shared<Fetch>(
                               Fetch{peer, std::move(entries), std::move(callback), kPeerTimeout}));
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
    const auto get_known_version = [&](const JobId& id) {
      const auto known = known_versions.find(id);
      return known == known_versions.end() ? RecordVersion{} : known->second;
    };
    pull_listed_records(context, peer, reply->message, get_known_version, callback);
  });
}

}  // namespace neroli
