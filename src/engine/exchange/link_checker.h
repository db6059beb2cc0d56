#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string_view>
#include <vector>

#include "engine/protocol/message_codec.h"
#include "engine/resources/attempt_context.h"
#include "runtime/environment.h"

namespace neroli {

// Returns the nodes that can exchange frames with this node if slot i belongs to `node_ids[i]`.
std::set<NodeId> list_exchange_peers(const google::protobuf::RepeatedField<NodeId>& node_ids,
                                     const NodeResources& node);

// Tests this node's direct links with probes. An attempt ends at its first failed link, whereas one
// check finds all of them.
class LinkChecker {
 public:
  using Completion = std::function<void(const std::set<NodeId>& unreachable_ids)>;

  LinkChecker(Environment& environment, Duration timeout)
      : environment_(environment), timeout_(timeout) {}

  // Runs `completion` once all `peer_ids` have answered, or at the timeout. It can run inside the
  // call.
  void check_links(std::set<NodeId> peer_ids, Completion completion);
  // Takes a kLinkProbe or a kLinkProbeReply. Throws CorruptDataError.
  void handle_message(NodeId sender, SearchMessageType type, std::string_view message);

 private:
  struct Check {
    std::set<NodeId> silent_ids;
    Completion completion;
    int probe_count = 0;
    std::unique_ptr<Timer> timer;
  };

  void advance_check(std::uint64_t check_id);
  void send_message(NodeId receiver, SearchMessageType type, std::uint64_t check_id);

  Environment& environment_;
  Duration timeout_;
  std::map<std::uint64_t, Check> checks_;
};

}  // namespace neroli
