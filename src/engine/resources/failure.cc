#include "engine/resources/failure.h"

#include "engine/resources/read_error.h"

namespace neroli {

wire::Failure create_failure(wire::FailureCause cause, NodeId reporter_id, NodeId suspect_id,
                             const std::string& detail) {
  wire::Failure failure;
  failure.set_cause(cause);
  failure.set_reporter_id(reporter_id);
  failure.set_suspect_id(suspect_id);
  failure.set_detail(detail);
  return failure;
}

wire::Failure create_link_failure(NodeId reporter_id, NodeId suspect_id, PeerFailure cause) {
  return cause == PeerFailure::kRefusal ? create_failure(wire::FAILURE_CAUSE_REFUSAL, reporter_id,
                                                         suspect_id, "the connection failed")
                                        : create_failure(wire::FAILURE_CAUSE_LINK, reporter_id,
                                                         suspect_id, "no answer to a ping");
}

wire::Failure create_hung_disk_failure(NodeId node_id) {
  return create_failure(wire::FAILURE_CAUSE_HUNG_DISK, node_id, node_id,
                        "the disk does not respond");
}

wire::Failure create_handover_failure(NodeId driver_id) {
  return create_failure(wire::FAILURE_CAUSE_HANDOVER, driver_id, driver_id, "a member is stopping");
}

std::optional<wire::Failure> capture_failure(NodeId node_id, const std::function<void()>& work) {
  try {
    work();
    return std::nullopt;
  } catch (const FailedReadError& error) {
    return create_failure(wire::FAILURE_CAUSE_FAILED_READ, node_id, node_id, error.what());
  } catch (const StorageError& error) {
    wire::Failure failure =
        create_failure(wire::FAILURE_CAUSE_DISK, node_id, node_id, error.what());
    failure.set_is_disk_full(dynamic_cast<const DiskFullError*>(&error) != nullptr);
    return failure;
  } catch (const RepresentationError& error) {
    return create_failure(wire::FAILURE_CAUSE_STOPPED, node_id, node_id, error.what());
  } catch (const TaskStoppedError& error) {
    return create_failure(wire::FAILURE_CAUSE_STOPPED, node_id, node_id, error.what());
  } catch (const DamagedFileError& error) {
    return create_failure(wire::FAILURE_CAUSE_DAMAGED_FILE, node_id, node_id, error.what());
  } catch (const CorruptDataError& error) {
    return create_failure(wire::FAILURE_CAUSE_CORRUPT, node_id, node_id, error.what());
  }
}

std::optional<wire::Failure> capture_failure(const std::function<void()>& work) {
  return capture_failure(NodeId{}, work);
}

wire::RepresentationFailure encode_error(const RepresentationError& error) {
  wire::RepresentationFailure failure;
  failure.set_limit(static_cast<std::uint32_t>(error.get_limit()));
  failure.set_detail(error.what());
  return failure;
}

RepresentationError decode_error(const wire::RepresentationFailure& failure) {
  return RepresentationError(failure.detail(), static_cast<RepresentationLimit>(failure.limit()));
}

}  // namespace neroli
