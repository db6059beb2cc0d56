#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "runtime/configuration.h"

namespace neroli {

enum class GatherService : std::uint8_t {
  kMembership,
  kRecords,
  kScheduler,
  kSearch,
  kClaims,
  kListSnapshots,
  kErasure,
  kResize
};

struct GatherReply {
  BootId boot_id = 0;
  std::string payload;
};
using GatherReplies = std::map<NodeId, GatherReply>;

struct GatherRequest {
  GatherService service = GatherService::kRecords;
  std::vector<NodeId> targets;  // May include this node.
  std::string payload;
  Duration timeout{};
  // Optional. Completes the call early by returning true for the replies so far.
  std::function<bool(const GatherReplies&)> is_sufficient = nullptr;
  // Optional. One of them runs for each target that replies or refuses before the completion.
  std::function<void(NodeId, const GatherReply&)> on_reply = nullptr;
  std::function<void(NodeId)> on_refusal = nullptr;
  // Delays an early completion by a short grace period, in which more replies can arrive.
  bool has_grace_period = false;
  // If false, the call completes early, after that period, once it awaits only dead nodes.
  bool awaits_dead_nodes = true;
  // Uses the origin's own link to each target, and a relay only after that has failed.
  bool is_direct = false;
};

// Sends one request to many nodes and collects their replies, over a tree of grid links and around
// relays that do not answer. A target can receive a request more than once.
//
// Gathers also spread the configuration: no message is processed while Environment::configuration
// is older than its sender's. So if that has not changed during a call, no node that has replied
// knew a newer one. Quorums rely on this; spec/resize.pml is the model.
class Gatherer {
 public:
  // A handler calls `reply` at most once, at once or later.
  using Handler = std::function<void(NodeId origin, const std::string& payload,
                                     std::function<void(std::string)> reply)>;

  virtual ~Gatherer() = default;
  virtual void set_handler(GatherService service, Handler handler) = 0;
  // Runs `completion` exactly once: when every target has replied or refused its connection, when
  // is_sufficient holds, or at the timeout.
  virtual void gather_replies(GatherRequest request,
                              std::function<void(GatherReplies)> completion) = 0;
  // `handler` receives each newer configuration, and must replace that of the environment.
  virtual void set_configuration_handler(std::function<void(ConfigurationPointer)> handler) = 0;
  // These still receive requests, but do not relay them.
  virtual void set_dead_nodes(std::set<NodeId> node_ids) = 0;
};

std::unique_ptr<Gatherer> create_gatherer(Environment& environment);

}  // namespace neroli
