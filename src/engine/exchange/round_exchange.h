#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "engine/exchange/attempt_links.h"
#include "engine/exchange/direct_exchange.h"
#include "engine/protocol/exchange_grid.h"
#include "engine/protocol/routed_run.h"

namespace neroli {

// One member's part in the exchange of one round. It routes routed runs over the grid, detects the
// end of the round, and merges all members' reports, with one end marker per link.
//
// The member sends its markers of stage s once its own work is done and it has every marker of the
// earlier stages, because only those stages bring routed runs that it must relay in stage s. With
// the markers of the last stage, every routed run for it has arrived, and it has every member's
// report. A DirectExchange shortens the route of large volumes.
//
// A member is sealed once all its routed runs for this one have arrived. A marker seals the members
// whose reports it carries. While a relay awaits its last markers, it sends watermarks, which seal
// the other members whose routed runs it has forwarded.
class RoundExchange {
 public:
  // `state` must outlive this object.
  RoundExchange(AttemptLinks& links, const NodeResources& node, const wire::SearchState& state,
                ExchangeGrid grid, Slot slot);

  // Without this call, which every member makes first, no member becomes sealed.
  void enable_watermarks();
  // By slot.
  [[nodiscard]] const std::vector<bool>& get_sealed_slots() const { return sealed_slots_; }

  // Precondition: send_report has not been called.
  void send_routed_runs(Slot destination, std::string_view routed_runs);
  // Adds the delay of this member's links to `report`.
  void send_report(wire::RoundSummary report);

  // Takes a frame with routed runs of this round. The caller stores those for this member. Throws
  // CorruptDataError.
  void receive_frame(NodeId sender, const Frame& frame);

  // Returns credit for received frames, to the stages whose relayed routed runs are leaving.
  void grant_credits();

  // Sends the watermarks and markers that are due. Returns the merged reports once the round has
  // ended for this member. They are identical on all members, except for the addressed fields.
  std::optional<wire::RoundSummary> advance_stages();

 private:
  struct Peer {
    NodeId node_id = 0;
    std::size_t stage = 0;
    bool is_receiver = false;
    bool is_measured = false;  // Its acknowledgements are never deferred.
    std::string unsent_routed_runs;
    std::uint64_t sent_routed_run_bytes = 0;
    std::uint64_t received_routed_run_bytes = 0;
    std::optional<wire::RoundSummary> summary;
  };

  struct Watermark {
    wire::RoundSummary summary;         // The members that have been sealed since the last one.
    std::size_t max_missing_count = 0;  // It is due once the stage awaits so few reports.
  };

  Peer& add_peer(const wire::SearchState& state, Slot peer_slot, std::size_t stage);
  void choose_measured_peers();
  void watch_senders(std::size_t stage);
  [[nodiscard]] AcknowledgementMode choose_acknowledgement_mode(std::size_t stage) const;
  void relay_routed_runs(Slot destination, std::string_view routed_runs);
  void send_frame(Peer& peer, FrameKind kind, std::size_t summary_size, AcknowledgementMode mode);
  // Moves the deliveries and the driver's fields out of `summary`, and returns them by the slot
  // that holds them after `stage`.
  std::map<Slot, wire::RoundSummary> take_addressed_fields(std::size_t stage,
                                                           wire::RoundSummary& summary) const;
  // `summary` loses the addressed fields that it sends.
  void send_summary(std::size_t stage, FrameKind kind, wire::RoundSummary& summary);
  void receive_direct_frame(NodeId sender, const Frame& frame);
  void update_seal(Slot slot);
  // `stage` is the first in which this member forwards the routed runs of `slot`.
  void seal_slot(Slot slot, std::size_t stage);
  void send_watermarks();

  AttemptLinks& links_;
  const NodeResources& node_;
  std::uint64_t round_;
  ExchangeGrid grid_;
  Slot slot_;
  std::map<Slot, Peer> peers_;
  std::map<NodeId, Slot> slots_by_node_;
  std::map<Slot, std::uint64_t> uncredited_bytes_;
  DirectExchange direct_;
  // By stage: the other senders, in cyclic order from this member on.
  std::vector<std::vector<Slot>> senders_;
  std::vector<std::size_t> missing_marker_counts_;  // By stage.
  std::optional<wire::RoundSummary> summary_;       // Merged over the stages before stage_.
  std::size_t stage_ = 0;
  bool has_sent_stage_markers_ = false;
  std::vector<bool> marked_slots_;  // They are sealed once their direct frames have arrived.
  std::vector<bool> sealed_slots_;
  std::vector<Watermark> watermarks_;  // By stage; empty unless they are enabled.
  std::size_t watermark_frame_budget_ = 0;
};

}  // namespace neroli
