#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "jobs/job_service.h"
#include "testing/simulation/simulator.h"

namespace neroli::simulation {

// Acts as `neroli cluster resize`: asks random nodes for one step after another, and starts the
// joining nodes. The software of each node must be a JobService. Destroying it interrupts it.
class ResizeOperator {
 public:
  // `configuration` is any earlier one of the cluster. `target_ids` ascend. Precondition for each
  // new one: it is a spare node of the simulator.
  ResizeOperator(Simulator& simulator, ConfigurationPointer configuration,
                 std::vector<NodeId> target_ids)
      : simulator_(simulator),
        configuration_(std::move(configuration)),
        target_ids_(std::move(target_ids)) {
    schedule_step({});
  }

  [[nodiscard]] bool is_finished() const { return is_finished_; }
  // Not empty if the target has become invalid, because another resize has used its IDs.
  [[nodiscard]] const std::string& get_error() const { return error_; }
  [[nodiscard]] const ConfigurationPointer& get_configuration() const { return configuration_; }

  // Runs `action` for each configuration that a reply shows. No step follows once it returns false.
  void set_step_hook(std::function<bool(const Configuration&)> action) {
    step_hook_ = std::move(action);
  }

 private:
  // Cancels the step that was scheduled before, and ignores its reply.
  void schedule_step(Duration delay) {
    request_token_ = std::make_shared<bool>();
    simulator_.schedule_action(delay, [this, token = std::weak_ptr(request_token_)] {
      if (!token.expired()) send_request();
    });
  }

  void send_request() {
    const NodeId node_id = simulator_.get_random().draw_element(configuration_->get_node_ids());
    if (!simulator_.is_running(node_id) || simulator_.is_paused(node_id)) return schedule_step(1ms);
    std::vector<ConfiguredNode> nodes;
    nodes.reserve(target_ids_.size());
    for (const NodeId id : target_ids_) nodes.push_back({id, "machine" + std::to_string(id)});
    schedule_step(3s);
    simulator_.get_software<JobService>(node_id).advance_resize(
        configuration_->get_epoch(), std::move(nodes),
        [this, &simulator = simulator_,
         token = std::weak_ptr(request_token_)](const ServiceResult<ResizeStatus>& result) {
          simulator.schedule_action({}, [this, token, result] {
            if (!token.expired()) handle_reply(result);
          });
        });
  }

  void handle_reply(const ServiceResult<ResizeStatus>& result) {
    request_token_.reset();
    if (const auto* error = std::get_if<ServiceError>(&result)) {
      if (error->code == ServiceErrorCode::kUnavailable) return schedule_step(20ms);
      error_ = error->message;
      return;
    }
    const ConfigurationPointer previous =
        std::exchange(configuration_, std::get<ResizeStatus>(result).configuration);
    for (const ConfiguredNode& node : configuration_->get_nodes()) {
      if (node.change == NodeChange::kJoins && started_ids_.insert(node.id).second) {
        simulator_.set_configuration_file(node.id, configuration_);
        simulator_.start_node(node.id);
      }
    }
    is_finished_ = configuration_->get_phase() == ResizePhase::kStable &&
                   configuration_->get_node_ids() == target_ids_;
    if (step_hook_ && !step_hook_(*configuration_)) return;
    if (!is_finished_)
      schedule_step(configuration_->get_epoch() > previous->get_epoch() ? 1ms : 20ms);
  }

  Simulator& simulator_;
  ConfigurationPointer configuration_;
  std::vector<NodeId> target_ids_;
  std::function<bool(const Configuration&)> step_hook_;
  std::shared_ptr<bool> request_token_;
  std::set<NodeId> started_ids_;
  bool is_finished_ = false;
  std::string error_;
};

}  // namespace neroli::simulation
