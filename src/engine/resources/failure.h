#pragma once

#include <functional>
#include <optional>
#include <string>

#include "base/errors.h"
#include "engine/protocol/engine.pb.h"
#include "runtime/peer_health.h"

namespace neroli {

wire::Failure create_failure(wire::FailureCause cause, NodeId reporter_id, NodeId suspect_id,
                             const std::string& detail);
wire::Failure create_link_failure(NodeId reporter_id, NodeId suspect_id, PeerFailure cause);
wire::Failure create_hung_disk_failure(NodeId node_id);
wire::Failure create_handover_failure(NodeId driver_id);

// Runs `work`, and converts its errors of base/errors.h, except InputError, to this node's failure.
std::optional<wire::Failure> capture_failure(NodeId node_id, const std::function<void()>& work);
// The same for a failure that no other node learns of, and that therefore names none.
std::optional<wire::Failure> capture_failure(const std::function<void()>& work);

wire::RepresentationFailure encode_error(const RepresentationError& error);
RepresentationError decode_error(const wire::RepresentationFailure& failure);

inline bool is_link_failure(const wire::Failure& failure) {
  return failure.cause() == wire::FAILURE_CAUSE_LINK ||
         failure.cause() == wire::FAILURE_CAUSE_REFUSAL;
}
// Returns true for the failure of a StorageError.
inline bool is_storage_failure(const wire::Failure& failure) {
  return failure.cause() == wire::FAILURE_CAUSE_DISK ||
         failure.cause() == wire::FAILURE_CAUSE_FAILED_READ;
}
// Returns true for the failure of a CorruptDataError.
inline bool is_corruption(const wire::Failure& failure) {
  return failure.cause() == wire::FAILURE_CAUSE_CORRUPT ||
         failure.cause() == wire::FAILURE_CAUSE_DAMAGED_FILE;
}
// Returns true if the reporter's disk has not returned what the running process has written.
inline bool is_read_error(const wire::Failure& failure) {
  return failure.cause() == wire::FAILURE_CAUSE_FAILED_READ ||
         failure.cause() == wire::FAILURE_CAUSE_DAMAGED_FILE;
}

}  // namespace neroli
