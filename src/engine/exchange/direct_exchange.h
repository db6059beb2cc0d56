#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <string_view>

#include "engine/exchange/attempt_links.h"
#include "engine/protocol/routed_run.h"

namespace neroli {

// The routed runs of one round that bypass the grid, because a relay would cost more than a
// message.
//
// Their links carry no end marker. Before its markers, a member instead sends each receiver its
// total over the grid, as a routed run with kDirectTotalTag. A marker or watermark that seals the
// member therefore follows that total.
class DirectExchange {
 public:
  using RelayFunction = std::function<void(Slot destination, std::string_view routed_runs)>;

  // `state` must outlive this object. `relay_routed_runs` sends over the grid.
  DirectExchange(AttemptLinks& links, const NodeResources& node, const wire::SearchState& state,
                 Slot slot, RelayFunction relay_routed_runs);

  // Relays `routed_runs` unless the link is open. Precondition: they fit in one message.
  void send_routed_runs(Slot destination, std::string_view routed_runs);
  // Sends or relays the remaining routed runs, and then the totals.
  void send_totals(AcknowledgementMode mode);

  // Both throw CorruptDataError. The first returns the sender's slot.
  Slot receive_frame(NodeId sender_id, const Frame& frame);
  void receive_total(std::string_view content);

  // Return true if a total has arrived, but not yet all its bytes.
  [[nodiscard]] bool is_awaited(Slot sender) const;
  [[nodiscard]] bool has_awaited_senders() const { return awaited_count_ > 0; }

  void grant_credits();

 private:
  struct Receiver {
    std::string unsent_routed_runs;
    std::uint64_t sent_bytes = 0;
    std::uint64_t relayed_bytes = 0;
  };
  struct Sender {
    std::uint64_t received_bytes = 0;
    std::uint64_t total_bytes = 0;  // 0 until it has arrived.
    bool is_awaited = false;
  };

  [[nodiscard]] const wire::MemberId& get_member(Slot slot) const {
    return state_.members(static_cast<int>(slot));
  }
  void flush_routed_runs(Slot destination, Receiver& receiver, AcknowledgementMode mode);
  void update_sender(Slot slot, Sender& sender);

  AttemptLinks& links_;
  const NodeResources& node_;
  const wire::SearchState& state_;
  Slot slot_;
  RelayFunction relay_routed_runs_;
  std::size_t min_frame_size_;
  std::map<Slot, Receiver> receivers_;
  std::map<Slot, Sender> senders_;
  std::map<NodeId, std::uint64_t> uncredited_bytes_;
  std::size_t awaited_count_ = 0;
};

}  // namespace neroli
