#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "cluster/replication/record_context.h"

namespace neroli {

// The requests that one replica makes of another.

// Upper bound on the record bytes in one message, unless a single record is larger.
inline constexpr std::size_t kMaxRecordBytesPerMessage = std::size_t{1} << 20;

// A transfer in parts does not reduce their size below this.
inline constexpr std::size_t kMinPartBytes = std::size_t{64} << 10;

inline constexpr Duration kPeerTimeout = std::chrono::seconds(2);
// Of the slowest link for which the transfers are designed: 0.5 Mbit/s.
inline constexpr Duration kMaxTimePerByte = std::chrono::microseconds(16);

// Returns what a timeout must add for `byte_count` bytes, if it suffices for `max_part_bytes`.
Duration compute_excess_time(std::size_t byte_count, std::size_t max_part_bytes);

struct PeerReply {
  BootId boot_id = 0;  // Of the replica.
  wire::RecordReply message;
};

// Passes std::nullopt if `peer` does not reply.
void send_record_request(Gatherer& gatherer, NodeId peer, const wire::RecordRequest& request,
                         std::function<void(std::optional<PeerReply>)> callback,
                         Duration timeout = kPeerTimeout);

// Fetches the records of `entries` from `peer`. Fails unless each has at least the given version.
// Precondition: `entries` is not empty.
void fetch_records(Gatherer& gatherer, NodeId peer, std::vector<VersionedId> entries,
                   RecordsCallback callback);

// Passes true once every record that `peer` held at the call is merged and synced, one reply at a
// time. Fails unless its replica still has `boot_id`.
void pull_records(RecordContext context, NodeId peer, BootId boot_id, const SyncCallback& callback);

// Merges those records of `peer` that are higher than `entries`, until a write fails.
void pull_higher_records(RecordContext context, NodeId peer,
                         const std::vector<VersionedId>& entries, const SyncCallback& callback);

}  // namespace neroli
