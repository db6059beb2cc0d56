#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "cluster/membership/membership.h"
#include "cluster/scheduling/claim_promises.h"
#include "cluster/scheduling/scheduler.h"

namespace neroli {

// Changes the cluster's nodes, one epoch per call, as docs/job-records.md describes. Any ready node
// can take any step, so a change continues wherever it was interrupted. spec/resize.pml is the
// model.
class Resizer {
 public:
  // Registers the handler of GatherService::kResize.
  Resizer(RecordContext context, Membership& membership, Replicator& replicator,
          ClaimPromises& promises, Scheduler& scheduler);

  // See JobService::advance_resize.
  void advance_resize(std::uint32_t epoch, std::vector<ConfiguredNode> target_nodes,
                      const ServiceCallback<ResizeStatus>& callback);

  // Adopts the configuration of `record`. Precondition: its ID is kConfigurationRecordId.
  void observe_record(const StoredRecord& record);
  // Stores the configuration, if this node has only heard of it.
  void handle_view_update();
  // True once this leaving node has handed its searches over. It starts no further one, so it must
  // report itself unready: its queued jobs then get other drivers, even if the resize is
  // interrupted.
  [[nodiscard]] bool is_drained() const { return is_drained_; }

 private:
  using Callback = ServiceCallback<ResizeStatus>;
  // Receives the nodes for which a step still waits.
  using WaitCallback = std::function<void(std::vector<NodeId>)>;

  // Runs `on_committed` once a quorum holds this node's configuration, and knows no newer one.
  void commit_configuration(const Callback& callback, const std::function<void()>& on_committed);
  void report_configuration(const Callback& callback);
  void check_new_nodes(const ConfigurationPointer& joint, const WaitCallback& on_checked);
  void transfer_records(const WaitCallback& on_transferred);
  void send_transfer(const std::vector<NodeId>& new_ids, const WaitCallback& on_transferred);
  void drain_nodes(const WaitCallback& on_drained);
  void choose_configuration(const ConfigurationPointer& proposal, const Callback& callback);
  void handle_request(NodeId origin, const wire::ResizeRequest& request,
                      const std::function<void(bool is_done)>& reply);

  RecordContext context_;
  Membership& membership_;
  Replicator& replicator_;
  ClaimPromises& promises_;
  Scheduler& scheduler_;
  bool is_storing_ = false;
  bool is_drained_ = false;
  bool has_begun_drain_ = false;
};

}  // namespace neroli
