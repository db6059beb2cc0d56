#include "engine/resources/attempt_context.h"

#include <utility>

#include "base/errors.h"

namespace neroli {

AttemptContext::AttemptContext(NodeResources node, std::string job_id, const wire::Invite& invite)
    : node(std::move(node)),
      job_id(std::move(job_id)),
      invite(invite),
      prepared(this->node.puzzles->prepare_puzzle(invite.canonical_puzzle(),
                                                  this->node.memory_accountant)),
      puzzle(prepared->puzzle),
      space(prepared->space) {}

wire::Failure create_failure(wire::FailureCause cause, NodeId reporter_id, NodeId suspect_id,
                             const std::string& detail) {
  wire::Failure failure;
  failure.set_cause(cause);
  failure.set_reporter_id(reporter_id);
  failure.set_suspect_id(suspect_id);
  failure.set_detail(detail);
  return failure;
}

std::optional<wire::Failure> capture_failure(NodeId node_id, const std::function<void()>& work) {
  try {
    work();
    return std::nullopt;
  } catch (const StorageError& error) {
    return create_failure(wire::FAILURE_CAUSE_DISK, node_id, node_id, error.what());
  } catch (const RepresentationError& error) {
    return create_failure(wire::FAILURE_CAUSE_STOPPED, node_id, node_id, error.what());
  } catch (const TaskStoppedError& error) {
    return create_failure(wire::FAILURE_CAUSE_STOPPED, node_id, node_id, error.what());
  } catch (const CorruptDataError& error) {
    return create_failure(wire::FAILURE_CAUSE_CORRUPT, node_id, node_id, error.what());
  }
}

std::optional<wire::Failure> capture_failure(const std::function<void()>& work) {
  return capture_failure(NodeId{}, work);
}

}  // namespace neroli
