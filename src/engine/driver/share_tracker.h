#pragma once

#include <cstdint>
#include <optional>

#include "engine/protocol/engine.pb.h"
#include "engine/protocol/search_tuning.h"
#include "jobs/search_service.h"

namespace neroli {

// Returns true for a search on one machine that was not granted more. A new driver must not widen
// it without a share: if it then paused, its other members would keep their unsent frames in
// memory.
bool needs_share_to_widen(const wire::SearchState& state);

// Fits a search to its machine share. The members that search are a prefix of the slots, so a share
// shrinks by a limit on the width, and grows by invitations. Only a share that lies behind revoked
// slots needs a new attempt. Performs no I/O.
class ShareTracker {
 public:
  explicit ShareTracker(const SearchTuning& tuning) : tuning_(tuning) {}

  // Returns the demand of a large search, if it has changed. One whose tables exceed the node's
  // budget is large whatever its frontier, so that they can be evicted while it waits.
  std::optional<ShareDemand> update_demand(const wire::SearchState& state,
                                           bool exceeds_table_budget, std::uint32_t repaying_count);
  // Forgets the demand and the share. Returns true if there was a demand.
  bool clear_demand();
  // Makes the next demand prefer the other members to the driver.
  void set_driver_idle() { is_driver_idle_ = true; }
  void set_share(MachineShare share) { share_ = std::move(share); }

  [[nodiscard]] bool has_demand() const { return demand_.has_value(); }
  // Absent until the coordinator has answered.
  [[nodiscard]] const std::optional<MachineShare>& get_share() const { return share_; }
  [[nodiscard]] bool is_share_empty() const { return share_ && share_->machine_ids.empty(); }
  [[nodiscard]] bool contains_machine(NodeId node_id) const;
  // Returns true if the search must not start its next round.
  [[nodiscard]] bool must_wait(const wire::SearchState& state) const;

  // Sets max_width and is_driver_idle, and requests_suspension if a new attempt is due.
  void add_directives(const wire::SearchState& state, TimePoint now,
                      wire::RoundSummary& directives);

 private:
  const SearchTuning& tuning_;
  std::optional<ShareDemand> demand_;
  std::optional<MachineShare> share_;
  std::uint32_t max_width_ = UINT32_MAX;  // Of the last directives.
  bool is_driver_idle_ = false;
  bool exceeds_table_budget_ = false;
  std::optional<TimePoint> first_share_time_;
  std::optional<TimePoint> mismatch_time_;  // Since then, the members have not fitted the share.
};

}  // namespace neroli
