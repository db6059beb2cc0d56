#include "cluster/list_snapshots.h"

#include <algorithm>
#include <utility>

namespace neroli {
namespace {

constexpr Duration kSnapshotTimeout = std::chrono::seconds(1);

// The constant also bounds the length of the linear search.
std::size_t estimate_snapshot_bytes(const ListSnapshot& snapshot) {
  return 4096 + (snapshot.id_prefixes.size() * sizeof(std::uint64_t));
}

}  // namespace

ListSnapshots::ListSnapshots(RecordContext context) : context_(context) {
  context.gatherer.set_handler(
      GatherService::kListSnapshots,
      [this](NodeId /*origin*/, const std::string& payload, const auto& reply) {
        reply(answer_request(parse_message<wire::ListSnapshotRequest>(payload)));
      });
}

void ListSnapshots::store_snapshot(const ListSnapshotPointer& snapshot,
                                   std::function<void()> completion) {
  insert_snapshot(snapshot);
  wire::ListSnapshotRequest request;
  encode_list_snapshot(*snapshot, *request.mutable_store());
  context_.gatherer.gather_replies(
      {GatherService::kListSnapshots, list_all_nodes(context_.environment),
       request.SerializeAsString(), kSnapshotTimeout,
       std::bind_front(&has_quorum_replied, context_.environment.configuration)},
      [completion = std::move(completion)](const GatherReplies&) { completion(); });
}

void ListSnapshots::fetch_snapshot(
    std::uint64_t digest, std::function<void(ListSnapshotPointer, bool is_lost)> callback) {
  if (ListSnapshotPointer snapshot = find_snapshot(digest))
    return callback(std::move(snapshot), /*is_lost=*/false);
  wire::ListSnapshotRequest request;
  request.set_fetch_digest(digest);
  const auto snapshot = std::make_shared<ListSnapshotPointer>();
  context_.gatherer.gather_replies(
      {GatherService::kListSnapshots, list_all_nodes(context_.environment),
       request.SerializeAsString(), kSnapshotTimeout,
       [=](const GatherReplies&) { return *snapshot != nullptr; },
       [=](NodeId /*node*/, const GatherReply& reply) {
         auto candidate = decode_list_snapshot(parse_message<wire::ListSnapshot>(reply.payload));
         if (candidate->digest == digest) *snapshot = std::move(candidate);
       }},
      [this, snapshot, callback = std::move(callback)](const GatherReplies& replies) {
        if (*snapshot) insert_snapshot(*snapshot);
        callback(*snapshot,
                 !*snapshot && has_quorum_replied(context_.environment.configuration, replies));
      });
}

ListSnapshotPointer ListSnapshots::find_snapshot(std::uint64_t digest) {
  const auto found = std::ranges::find(snapshots_, digest, &ListSnapshot::digest);
  if (found == snapshots_.end()) return nullptr;
  snapshots_.splice(snapshots_.begin(), snapshots_, found);
  return snapshots_.front();
}

void ListSnapshots::insert_snapshot(ListSnapshotPointer snapshot) {
  if (find_snapshot(snapshot->digest)) return;
  byte_count_ += estimate_snapshot_bytes(*snapshot);
  snapshots_.push_front(std::move(snapshot));
  const std::size_t max_bytes =
      std::min<std::size_t>(context_.environment.memory_limit_bytes / 32, std::size_t{64} << 20);
  for (; byte_count_ > max_bytes && snapshots_.size() > 1; snapshots_.pop_back())
    byte_count_ -= estimate_snapshot_bytes(*snapshots_.back());
}

std::string ListSnapshots::answer_request(const wire::ListSnapshotRequest& request) {
  wire::ListSnapshot reply;
  if (request.has_store()) {
    insert_snapshot(decode_list_snapshot(request.store()));
  } else if (const ListSnapshotPointer snapshot = find_snapshot(request.fetch_digest())) {
    encode_list_snapshot(*snapshot, reply);
  }
  return reply.SerializeAsString();
}

}  // namespace neroli
