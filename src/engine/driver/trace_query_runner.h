#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "engine/algorithm/path_reconstruction.h"
#include "engine/member/search_node.h"
#include "runtime/peer_health.h"

namespace neroli {

struct TraceResult {
  std::vector<KeyWord> solution_keys;
  std::optional<stored::OptimalSolutions> optimal_solutions;  // Only in an analysis.
};

// Runs a PathReconstruction in the background, followed by a SolutionCounter in an analysis, and
// answers their queries from the members' trace entries. Destroying the last reference cancels it.
class TraceQueryRunner : public std::enable_shared_from_this<TraceQueryRunner> {
 public:
  using Completion = std::function<void(TraceResult)>;
  using FailureHandler = std::function<void(const wire::Failure&)>;
  using ErrorHandler = std::function<void(const RepresentationError&)>;

  // Runs `handle_failure` instead of `completion` if a part of a trace layer is out of reach, and
  // `handle_representation_error` if its lookup exceeds a limit of the representation or of the
  // trace. Precondition: the first `holder_count` members of `state` hold all trace layers.
  TraceQueryRunner(SearchNode& node, std::shared_ptr<const AttemptContext> context,
                   const wire::SearchState& state, std::size_t holder_count, Completion completion,
                   FailureHandler handle_failure, ErrorHandler handle_representation_error);
  TraceQueryRunner(const TraceQueryRunner&) = delete;
  TraceQueryRunner& operator=(const TraceQueryRunner&) = delete;
  ~TraceQueryRunner();

  // The owner calls it once, to start the trace.
  void advance_trace();

 private:
  struct Work;

  void query_layer(int retry_count);
  // Returns true once the replies cover the layer.
  bool merge_replies(const GatherReplies& replies);
  void finish_query(const GatherReplies& replies, int retry_count);
  void report_failure(wire::FailureCause cause, NodeId suspect_id, const std::string& detail);

  SearchNode& node_;
  std::shared_ptr<const AttemptContext> context_;
  std::vector<NodeId> holder_ids_;
  Completion completion_;
  FailureHandler handle_failure_;
  ErrorHandler handle_representation_error_;
  std::shared_ptr<Work> work_;

  // Of the current query.
  std::set<NodeId> silent_ids_;
  wire::FindKeysReply answer_;
  std::unique_ptr<Timer> timer_;
  std::unique_ptr<PeerWatch> watch_;
};

}  // namespace neroli
