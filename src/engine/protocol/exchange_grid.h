#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "engine/protocol/search_tuning.h"

namespace neroli {

// A member's index in its attempt. A round of width w involves the slots below w.
using Slot = std::uint32_t;

// Routes between the slots of one round. A slot is a number in mixed radix, and stage s exchanges
// between slots that differ only in digit s. One radix is a full mesh; none is a single member.
//
// The width can be less than the product of the radices. In a stage's last, incomplete group, the
// slot with the same digit in the preceding group then receives for each absent slot.
class ExchangeGrid {
 public:
  ExchangeGrid() = default;
  ExchangeGrid(std::vector<std::uint32_t> radices, std::uint32_t width);

  [[nodiscard]] const std::vector<std::uint32_t>& get_radices() const { return radices_; }
  [[nodiscard]] std::size_t get_stage_count() const { return radices_.size(); }
  [[nodiscard]] std::uint32_t get_width() const { return width_; }

  // Return the slots that `slot` sends to and receives from in `stage`, and `slot` itself. The
  // senders are ascending.
  [[nodiscard]] std::vector<Slot> list_group(Slot slot, std::size_t stage) const;
  [[nodiscard]] std::vector<Slot> list_senders(Slot slot, std::size_t stage) const;
  // Corrects the first digit that differs. Precondition: source != destination.
  [[nodiscard]] Slot get_next_hop(Slot source, Slot destination) const;

 private:
  [[nodiscard]] Slot get_stride(std::size_t stage) const;
  [[nodiscard]] Slot replace_digit(Slot slot, Slot stride, std::uint32_t radix, Slot digit) const;

  std::vector<std::uint32_t> radices_;
  std::uint32_t width_ = 1;
};

// Returns the greatest width, at most `limit`, whose slots fill whole rows of the cluster's grid.
std::uint32_t round_down_width(std::uint64_t limit, std::size_t node_count,
                               const SearchTuning& tuning);

// Returns the grid with the least estimated time: more stages need fewer messages, but send each
// byte more often.
ExchangeGrid choose_exchange_grid(std::uint32_t width, std::uint64_t bytes_per_member,
                                  std::size_t node_count, const SearchTuning& tuning);

// Orders `available` nodes by slot, `driver_id` first, so that the slots of a row or a column are
// mostly neighbors in the cluster's grid.
std::vector<NodeId> arrange_members(NodeId driver_id, const std::vector<NodeId>& available,
                                    std::size_t node_count);

// Returns the nodes that can exchange frames with `node_id` if slot i belongs to `member_ids[i]`.
std::set<NodeId> list_exchange_peers(std::span<const NodeId> member_ids, NodeId node_id,
                                     std::size_t node_count, const SearchTuning& tuning);

}  // namespace neroli
