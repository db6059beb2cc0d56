#include "cluster/replication/record_server.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "cluster/replication/record_exchange.h"

namespace neroli {
namespace {

constexpr int kMaxInventorySize = 4096;

using SendReply = std::function<void(wire::RecordReply)>;

void add_stored_version(const RecordIndex& index, const VersionedId& entry,
                        wire::RecordReply& reply) {
  wire::VersionedId& encoded = *reply.add_versions();
  encode_versioned_id(entry, encoded);
  encoded.set_record_size(index.get_record_size(entry.id));
}

// Takes the records of `offer`.
void answer_offer(Replica& replica, wire::Offer& offer, const SendReply& send_reply) {
  // After a failed write the replica is not ready, so its reply acknowledges nothing.
  auto send_differences = [&replica, entries = decode_versioned_ids(offer.versions()),
                           send_reply](bool /*is_synced*/) {
    wire::RecordReply reply;
    for (const auto& [id, version] : entries) {
      const RecordVersion stored = replica.get_stored_version(id);
      if (stored != version) add_stored_version(replica.get_index(), {id, stored}, reply);
    }
    send_reply(std::move(reply));
  };
  std::vector<Record> records;
  for (std::string& bytes : *offer.mutable_records())
    records.push_back(decode_record(std::move(bytes)));
  if (records.empty()) {
    send_differences(true);
  } else {
    replica.merge_records(std::move(records), std::move(send_differences));
  }
}

void answer_fetch(Replica& replica, const wire::Fetch& fetch, const SendReply& send_reply) {
  std::vector<JobId> ids;
  std::size_t byte_count = 0;
  for (const std::string& encoded_id : fetch.ids()) {
    const JobId id = decode_job_id(encoded_id);
    byte_count += replica.get_index().get_record_size(id);
    if (byte_count > kMaxRecordBytesPerMessage && !ids.empty()) break;
    ids.push_back(id);
  }
  replica.read_records(ids, [send_reply](std::optional<std::vector<Record>> records) {
    wire::RecordReply reply;
    std::size_t reply_bytes = 0;
    // A record can have grown since the index was read.
    for (const Record& record : std::move(records).value_or(std::vector<Record>{})) {
      if (!record) break;
      reply_bytes += record->bytes.size();
      if (reply_bytes > kMaxRecordBytesPerMessage && !reply.records().empty()) break;
      reply.add_records(record->bytes);
    }
    send_reply(std::move(reply));
  });
}

wire::RecordReply list_inventory(const RecordIndex& index, const wire::Inventory& inventory) {
  if (inventory.bucket_digests_size() != RecordIndex::kBucketCount) {
    throw CorruptDataError("inventory request has the wrong number of buckets");
  }
  wire::RecordReply reply;
  std::uint32_t bucket = inventory.first_bucket();
  for (; bucket < RecordIndex::kBucketCount && reply.versions_size() < kMaxInventorySize;
       ++bucket) {
    if (inventory.bucket_digests(bucket) == index.get_bucket_digests()[bucket]) continue;
    for (const VersionedId& entry : index.list_bucket(bucket))
      add_stored_version(index, entry, reply);
  }
  reply.set_next_bucket(bucket);
  return reply;
}

// Lets other events run between the parts of the scan. Sends no reply if a read fails.
void answer_list(const RecordContext& context, const std::shared_ptr<PageSelector>& selector,
                 std::size_t position, const SendReply& send_reply) {
  std::vector<JobId> unsorted_ids;
  position = context.replica.get_index().scan_jobs(position, *selector, unsorted_ids);
  const auto continue_scan = [=, &context] {
    answer_list(context, selector, position, send_reply);
  };
  if (!unsorted_ids.empty()) {
    return context.replica.read_records(unsorted_ids, [=](const auto& records) {
      if (!records) return;
      for (const Record& record : *records) selector->add_job(view_record(*record));
      continue_scan();
    });
  }
  if (position < RecordIndex::kBucketCount) return context.timers.run_after({}, continue_scan);
  wire::RecordReply reply;
  for (const ListKey& key : selector->sort_keys()) encode_list_key(key, *reply.add_keys());
  send_reply(std::move(reply));
}

}  // namespace

RecordServer::RecordServer(RecordContext context, const Membership& membership,
                           PromiseHandler answer_promise)
    : context_(context),
      replica_query_(context, membership),
      answer_promise_(std::move(answer_promise)) {
  context.gatherer.set_handler(
      GatherService::kRecords,
      [this](NodeId origin, const std::string& payload, std::function<void(std::string)> reply) {
        auto request = parse_message<wire::RecordRequest>(payload);
        if (request.has_replica_query()) {
          return replica_query_.request_replica_query(origin, request.replica_query(),
                                                      std::move(reply));
        }
        if (request.has_summary() && !request.has_boot_digest() &&
            context_.replica.has_unloaded_jobs()) {
          wire::RecordReply message;
          message.set_has_unloaded_jobs(true);
          return reply(message.SerializeAsString());
        }
        context_.replica.run_after_first_load(
            [this, request = std::move(request), reply = std::move(reply)]() mutable {
              answer_request(std::move(request), reply);
            });
      });
}

void RecordServer::answer_request(wire::RecordRequest request,
                                  const std::function<void(std::string)>& reply) {
  Replica& replica = context_.replica;
  // A node with a hung or damaged store still receives offers: they stop the searches that it no
  // longer drives.
  const bool can_answer = request.has_offer() ? replica.has_index() : replica.is_readable();
  if (!can_answer) return reply({});
  // A slow store would otherwise queue without a bound. The sender offers again if it needs this
  // node, and anti-entropy fetches the rest.
  if (!request.offer().records().empty() && replica.is_write_queue_full()) return reply({});
  const SendReply send_reply =
      [&replica, reply, was_caught_up = replica.is_caught_up(), boot_id = replica.get_boot_id(),
       boot_digest = request.has_boot_digest() ? std::optional(request.boot_digest())
                                               : std::nullopt](wire::RecordReply message) {
        if (boot_id != replica.get_boot_id()) return reply({});
        // A reply that was computed before the catch-up had finished must not count as ready.
        message.set_is_ready(was_caught_up && replica.is_ready());
        message.set_reset_count(replica.get_reset_count());
        if (boot_digest && boot_digest != replica.get_boot_digest()) {
          *message.mutable_boot_records() = replica.get_boot_table().encode_records();
        }
        reply(message.SerializeAsString());
      };
  const RecordIndex& index = replica.get_index();
  try {
    if (const auto& checks = request.offer().promise_checks(); !checks.empty()) {
      wire::RecordReply message;
      message.set_has_promises(std::ranges::all_of(
          checks, [this](const auto& check) { return answer_promise_(check).is_granted(); }));
      return send_reply(std::move(message));
    }
    if (request.has_offer()) answer_offer(replica, *request.mutable_offer(), send_reply);
    if (request.has_fetch()) answer_fetch(replica, request.fetch(), send_reply);
    if (request.has_inventory()) send_reply(list_inventory(index, request.inventory()));
    if (request.has_list_keys()) {
      const auto selector = std::make_shared<PageSelector>(decode_page_query(request.list_keys()));
      const JobQuery& query = selector->get_query();
      // The reply to a list by state has a digest from before the scan. That of the IDs suffices if
      // the query selects the lowest state, because a node with a stale record then has the key.
      const bool needs_digest = query.states.any();
      const bool selects_unfinished =
          query.includes_state(JobState::kQueued) || query.includes_state(JobState::kRunning);
      const std::uint64_t digest =
          selects_unfinished ? index.get_job_id_digest() : index.get_root_digest();
      answer_list(context_, selector, 0, [=](wire::RecordReply message) {
        if (needs_digest) message.mutable_summary()->set_root_digest(digest);
        send_reply(std::move(message));
      });
    }
    if (request.has_summary()) answer_summary(request, send_reply);
  } catch (const CorruptDataError&) {
    reply({});
  }
}

void RecordServer::answer_summary(const wire::RecordRequest& request, const SendReply& send_reply) {
  Replica& replica = context_.replica;
  // A request has either the sender's boot records, or only their digest.
  const BootTable request_table =
      request.has_boot_digest() ? replica.get_boot_table()
                                : BootTable().overlay_records(request.summary().boot_records());
  const auto send_summary = [&replica, request_table, send_reply](bool has_succeeded) {
    wire::RecordReply reply;
    reply.mutable_summary()->set_root_digest(replica.get_index().get_root_digest());
    reply.mutable_summary()->set_has_complete_history(replica.has_complete_history());
    reply.mutable_summary()->set_is_established(replica.is_established());
    reply.mutable_summary()->set_has_succeeded(has_succeeded && replica.is_writable());
    *reply.mutable_boot_records() = replica.get_boot_table().encode_differences(request_table);
    send_reply(std::move(reply));
  };
  replica.merge_boot_table(request_table, send_summary);
}

}  // namespace neroli
