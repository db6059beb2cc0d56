#include "engine/protocol/exchange_grid.h"

#include <algorithm>
#include <functional>
#include <numeric>
#include <utility>

#include "base/check.h"
#include "runtime/grid.h"

namespace neroli {
namespace {

using Radices = std::vector<std::uint32_t>;

// Returns two radices of nearly equal size whose product is at least `size`.
Radices cover_with_square(std::uint32_t size) {
  const auto side = static_cast<std::uint32_t>(compute_square_side(size));
  return {side, (size + side - 1) / side};
}

// Returns the ways to cover `size` slots: one stage, or two of nearly equal size. Only the last
// stages of a grid can cover more, with `may_exceed_size`.
std::vector<Radices> list_factorizations(std::uint32_t size, bool may_exceed_size) {
  if (size == 1) return {{}};
  std::uint32_t factor = 1;
  for (std::uint32_t candidate = 2; candidate * candidate <= size; ++candidate) {
    if (size % candidate == 0) factor = candidate;
  }
  std::vector<Radices> factorizations{{size}};
  if (factor > 1) factorizations.push_back({size / factor, factor});
  if (may_exceed_size && size > 4) factorizations.push_back(cover_with_square(size));
  return factorizations;
}

}  // namespace

ExchangeGrid::ExchangeGrid(std::vector<std::uint32_t> radices, std::uint32_t width)
    : radices_(std::move(radices)), width_(width) {}

Slot ExchangeGrid::get_stride(std::size_t stage) const {
  const auto earlier_radices = std::span(radices_).first(stage);
  return std::accumulate(earlier_radices.begin(), earlier_radices.end(), 1U, std::multiplies<>());
}

// Returns a slot beyond the width if no slot has `digit` and the lower digits of `slot`.
Slot ExchangeGrid::replace_digit(Slot slot, Slot stride, std::uint32_t radix, Slot digit) const {
  const Slot peer = slot - slot / stride % radix * stride + digit * stride;
  return peer < width_ || peer < stride * radix ? peer : peer - stride * radix;
}

std::vector<Slot> ExchangeGrid::list_group(Slot slot, std::size_t stage) const {
  const Slot stride = get_stride(stage);
  std::vector<Slot> group;
  group.reserve(radices_[stage]);
  for (Slot digit = 0; digit < radices_[stage]; ++digit) {
    const Slot peer = replace_digit(slot, stride, radices_[stage], digit);
    if (peer < width_) group.push_back(peer);
  }
  return group;
}

std::vector<Slot> ExchangeGrid::list_senders(Slot slot, std::size_t stage) const {
  const Slot stride = get_stride(stage);
  const Slot span = stride * radices_[stage];
  const Slot first = slot - slot % span + slot % stride;
  std::vector<Slot> senders;
  for (Slot peer = first; peer < (slot + span < width_ ? first + span : width_); peer += stride)
    senders.push_back(peer);
  return senders;
}

Slot ExchangeGrid::get_next_hop(Slot source, Slot destination) const {
  Slot stride = 1;
  Slot hop = source;
  for (auto radix = radices_.begin(); radix != radices_.end() && hop == source; ++radix) {
    hop = replace_digit(source, stride, *radix, destination / stride % *radix);
    stride *= *radix;
  }
  CHECK(hop != source, "no route from source={} to destination={}", source, destination);
  return hop;
}

std::uint32_t round_down_width(std::uint64_t limit, std::size_t node_count,
                               const SearchTuning& tuning) {
  const std::size_t column_count = get_grid_column_count(node_count);
  const bool is_unconstrained = node_count <= tuning.max_mesh_size || limit <= column_count;
  return static_cast<std::uint32_t>(is_unconstrained ? limit : limit - limit % column_count);
}

ExchangeGrid choose_exchange_grid(std::uint32_t width, std::uint64_t bytes_per_member,
                                  std::size_t node_count, const SearchTuning& tuning) {
  const auto column_count = static_cast<std::uint32_t>(get_grid_column_count(node_count));
  const bool is_mesh = node_count <= tuning.max_mesh_size;
  const std::uint32_t row_size =
      width < column_count || (is_mesh && width % column_count != 0) ? width : column_count;
  std::vector<Radices> candidates;
  if (width > 1 && is_mesh) candidates.push_back({width});
  const std::uint32_t row_count = (width + row_size - 1) / row_size;
  for (const Radices& row_radices : list_factorizations(row_size, row_count == 1)) {
    for (const Radices& column_radices : list_factorizations(row_count, true)) {
      Radices& radices = candidates.emplace_back(row_radices);
      radices.insert(radices.end(), column_radices.begin(), column_radices.end());
    }
  }
  const auto estimate_cost = [&](const Radices& radices) {
    std::uint64_t cost = 0;
    for (const std::uint64_t radix : radices) {
      cost += tuning.stage_cost + (radix - 1) * tuning.message_cost +
              bytes_per_member * tuning.byte_cost * (radix - 1) / radix;
    }
    return cost;
  };
  return ExchangeGrid(*std::ranges::min_element(candidates, {}, estimate_cost), width);
}

std::vector<NodeId> arrange_members(NodeId driver_id, const std::vector<NodeId>& available,
                                    std::size_t node_count) {
  // A cyclic shift of the full rows and of the columns keeps every grid neighbor a neighbor.
  const std::size_t column_count = get_grid_column_count(node_count);
  const std::size_t row_count = node_count / column_count;
  std::vector<NodeId> members(node_count);
  std::iota(members.begin(), members.end(), 0);
  for (std::size_t slot = 0; slot < row_count * column_count; ++slot) {
    const std::size_t row = (slot / column_count + driver_id / column_count) % row_count;
    members[slot] = static_cast<NodeId>(row * column_count + (slot + driver_id) % column_count);
  }
  std::iter_swap(members.begin(), std::ranges::find(members, driver_id));

  // The last nodes fill the holes, so that no other node changes its neighbors.
  std::vector<bool> is_available(node_count);
  for (const NodeId node_id : available) is_available[node_id] = true;
  for (std::size_t slot = node_count - 1; slot > 0; --slot) {
    if (is_available[members[slot]]) continue;
    members[slot] = members.back();
    members.pop_back();
  }
  return members;
}

std::set<NodeId> list_exchange_peers(std::span<const NodeId> member_ids, NodeId node_id,
                                     std::size_t node_count, const SearchTuning& tuning) {
  const std::size_t column_count = get_grid_column_count(node_count);
  const auto own_slot =
      static_cast<Slot>(std::ranges::find(member_ids, node_id) - member_ids.begin());
  std::set<NodeId> peer_ids;
  for (Slot slot = 0; slot < member_ids.size(); ++slot) {
    const bool is_peer = node_count <= tuning.max_mesh_size ||
                         slot / column_count == own_slot / column_count ||
                         slot % column_count == own_slot % column_count;
    if (is_peer && slot != own_slot) peer_ids.insert(member_ids[slot]);
  }
  return peer_ids;
}

}  // namespace neroli
