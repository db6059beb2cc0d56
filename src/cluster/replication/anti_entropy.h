#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "cluster/membership/membership.h"
#include "cluster/replication/quorum_batch.h"

namespace neroli {

// Merges other replicas into this node's: from enough nodes to catch up after a start, and then
// from one random neighbor every second.
class AntiEntropy {
 public:
  AntiEntropy(RecordContext context, const Membership& membership);

  // Starts a catch-up attempt if one is needed and the view gives it a chance.
  void attempt_catch_up();

 private:
  // Nodes that have reported the same root digest: merging from one merges from all.
  struct Group {
    std::uint64_t root_digest = 0;
    std::vector<std::pair<NodeId, BootId>> members;
    std::size_t ready_count = 0;
  };
  struct Attempt {
    std::vector<Group> groups;  // Not merged yet, in ascending order of ready_count.
    std::size_t merged_count = 0;
    std::size_t merged_ready_count = 0;
    bool has_failed_merge = false;
  };

  void run_periodic_exchange();
  void exchange_with_neighbor();
  void request_summaries();
  [[nodiscard]] std::vector<Group> list_groups(const wire::RecordReply& survey) const;
  void merge_next_group(const std::shared_ptr<Attempt>& attempt);
  void finish_attempt(const Attempt& attempt);
  // Passes true once every record that the process held at the call is merged.
  void pull_records(NodeId peer, BootId boot_id, std::uint32_t first_bucket,
                    const std::function<void(bool)>& callback);
  [[nodiscard]] bool has_waited_for_absent_nodes() const;

  RecordContext context_;
  const Membership& membership_;
  bool is_busy_ = false;
  std::optional<TimePoint> majority_time_;  // Since when a majority is live during the catch-up.
  std::uint64_t previous_root_digest_ = 0;
  std::size_t skipped_exchange_count_ = 0;
  std::unique_ptr<Timer> exchange_timer_;
  std::unique_ptr<Timer> catch_up_timer_;
};

}  // namespace neroli
