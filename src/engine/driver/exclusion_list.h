#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <utility>
#include <vector>

#include "engine/protocol/engine.pb.h"
#include "runtime/environment.h"

namespace neroli {

struct FailedLink {
  NodeId reporter_id = 0;
  NodeId suspect_id = 0;
};

// The nodes that this node, as a driver, leaves out of attempts, and the failed links that caused
// it. Each further suspicion of a node doubles its exclusion, so a flapping node or a broken link
// cannot cause endless recoveries. A node that has restarted begins again at `min_exclusion`, if a
// search has advanced since its last suspicion.
//
// A node that was excluded for a link is also unverified, until it passes a link check.
class ExclusionList {
 public:
  ExclusionList(NodeId driver_id, Duration min_exclusion, std::function<TimePoint()> get_time,
                std::function<std::vector<NodeId>()> list_live_nodes);

  // Excludes at most one node, and never the driver. Ignores a disk failure.
  void record_failure(const wire::Failure& failure);
  // Excludes few nodes, so that each of `links` loses an end, and returns them. Never excludes the
  // driver or one of `member_ids`.
  std::set<NodeId> record_failed_links(std::vector<FailedLink> links,
                                       const std::vector<NodeId>& member_ids = {});
  // Shortens the exclusion of a node that refuses connections: a crashed process is soon replaced,
  // and until then no invitation waits for it.
  void record_refusal(NodeId node_id);
  void record_passed_link_check(NodeId node_id);
  // A changed `boot_id` clears the node's failed links.
  void record_boot_id(NodeId node_id, BootId boot_id);
  void record_progress() { ++progress_count_; }

  [[nodiscard]] bool is_excluded(NodeId node_id) const;
  [[nodiscard]] bool is_unverified(NodeId node_id) const;
  // Returns true if a node is excluded for a link whose failure shows no crash.
  [[nodiscard]] bool excludes_silent_node() const;
  // Returns true if the live nodes that are not excluded can have further failed links: one of them
  // is unverified, or several links of live nodes have failed.
  [[nodiscard]] bool needs_link_check() const;

 private:
  struct NodeHistory {
    BootId boot_id = 0;
    std::uint32_t suspicion_count = 0;
    TimePoint suspicion_time;
    TimePoint excluded_until = TimePoint::min();
    std::uint64_t progress_count = 0;  // progress_count_ at the last suspicion.
    bool has_restarted = false;        // Since the last suspicion.
    bool is_unverified = false;
    bool has_refused = false;  // At the last suspicion.
  };

  NodeHistory& add_suspicion(NodeId node_id);
  void start_exclusion(NodeHistory& history) const;
  [[nodiscard]] bool is_expired(TimePoint time) const;
  // Returns, by node, the number of its failed links to live nodes.
  [[nodiscard]] std::map<NodeId, std::uint32_t> count_failed_links() const;

  NodeId driver_id_;
  Duration min_exclusion_;
  std::function<TimePoint()> get_time_;
  std::function<std::vector<NodeId>()> list_live_nodes_;
  std::map<NodeId, NodeHistory> histories_;
  std::map<std::pair<NodeId, NodeId>, TimePoint> link_failure_times_;  // The smaller ID is first.
  std::uint64_t progress_count_ = 0;
};

}  // namespace neroli
