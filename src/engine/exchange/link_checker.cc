#include "engine/exchange/link_checker.h"

#include <algorithm>
#include <string>
#include <utility>

#include "runtime/grid.h"

namespace neroli {
namespace {

// A probe is lost if its connection is to an earlier process of the peer.
constexpr int kMaxProbeCount = 3;

}  // namespace

std::set<NodeId> list_exchange_peers(const google::protobuf::RepeatedField<NodeId>& node_ids,
                                     const NodeResources& node) {
  const auto column_count = static_cast<int>(get_grid_column_count(node.node_count));
  const auto own_slot = std::ranges::find(node_ids, node.node_id) - node_ids.begin();
  std::set<NodeId> peer_ids;
  for (int slot = 0; slot < node_ids.size(); ++slot) {
    const bool is_peer = node.node_count <= node.tuning.max_mesh_size ||
                         slot / column_count == own_slot / column_count ||
                         slot % column_count == own_slot % column_count;
    if (is_peer && slot != own_slot && node_ids[slot] < node.node_count) {
      peer_ids.insert(node_ids[slot]);
    }
  }
  return peer_ids;
}

void LinkChecker::check_links(std::set<NodeId> peer_ids, Completion completion) {
  const std::uint64_t check_id = environment_.generate_random();
  Check& check = checks_[check_id];
  check.silent_ids = std::move(peer_ids);
  check.completion = std::move(completion);
  advance_check(check_id);
}

void LinkChecker::handle_message(NodeId sender, SearchMessageType type, std::string_view message) {
  const auto check_id = take_trailer<std::uint64_t>(message);
  if (type == SearchMessageType::kLinkProbe) {
    send_message(sender, SearchMessageType::kLinkProbeReply, check_id);
  } else if (const auto entry = checks_.find(check_id); entry != checks_.end()) {
    entry->second.silent_ids.erase(sender);
    if (entry->second.silent_ids.empty()) advance_check(check_id);
  }
}

void LinkChecker::advance_check(std::uint64_t check_id) {
  Check& check = checks_.at(check_id);
  if (check.silent_ids.empty() || check.probe_count++ == kMaxProbeCount) {
    const Check ended_check = std::move(checks_.extract(check_id).mapped());
    ended_check.completion(ended_check.silent_ids);
    return;
  }
  for (const NodeId peer_id : check.silent_ids) {
    send_message(peer_id, SearchMessageType::kLinkProbe, check_id);
  }
  check.timer = environment_.clock->start_timer(timeout_ / kMaxProbeCount,
                                                [this, check_id] { advance_check(check_id); });
}

void LinkChecker::send_message(NodeId receiver, SearchMessageType type, std::uint64_t check_id) {
  std::string message;
  append_trailer(message, check_id);
  append_trailer(message, type);
  environment_.network->send_message(receiver, Channel::kSearchControl, std::move(message));
}

}  // namespace neroli
