#pragma once

#include <chrono>
#include <cstddef>
#include <functional>
#include <string>
#include <vector>

#include "cluster/protocol/messaging.h"
#include "runtime/environment.h"
#include "runtime/gather/gatherer.h"

namespace neroli {

// A request waits for the survey in progress and then for its own.
inline constexpr Duration kMaxSurveyDuration = std::chrono::seconds(4);

// So many other nodes include a member of every majority that this node has belonged to.
inline std::size_t get_catch_up_quorum_size(const Environment& environment) {
  return (environment.get_node_count() + 1) / 2;
}

wire::RecordRequest create_summary_request();

// Collects the root digests of all replicas for the nodes that catch up. If each asked for itself,
// the start of a cluster would cost a number of messages that is quadratic in its size.
class ReplicaSurvey {
 public:
  ReplicaSurvey(Environment& environment, Gatherer& gatherer)
      : environment_(environment), gatherer_(gatherer) {}

  // Passes a serialized wire::RecordReply from a survey that starts after this call: an earlier one
  // could miss a record that the requester acknowledged before it lost its disk.
  void request_survey(std::function<void(std::string)> reply);

 private:
  void start_survey();

  Environment& environment_;
  Gatherer& gatherer_;
  bool is_running_ = false;
  std::vector<std::function<void(std::string)>> waiting_replies_;
};

}  // namespace neroli
