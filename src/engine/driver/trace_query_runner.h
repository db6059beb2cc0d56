#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "engine/algorithm/path_reconstruction.h"
#include "engine/member/search_node.h"

namespace neroli {

// Runs a PathReconstruction in the background, and answers its queries from the nodes' shards.
// Destroying the last reference cancels it.
class TraceQueryRunner : public std::enable_shared_from_this<TraceQueryRunner> {
 public:
  // Receives the solution's keys, or none if a retained depth is not wholly readable.
  using Completion = std::function<void(std::vector<KeyWord>)>;

  // `list_holders` returns the nodes that can hold shards.
  TraceQueryRunner(SearchNode& node, std::shared_ptr<const AttemptContext> context,
                   const wire::SearchState& state,
                   std::function<std::vector<NodeId>()> list_holders, Completion completion);

  void start_trace();

 private:
  struct Work;

  void advance_trace();
  void query_layer(std::vector<NodeId> targets, int retry_count);

  SearchNode& node_;
  std::shared_ptr<const AttemptContext> context_;
  std::vector<NodeId> members_;
  std::function<std::vector<NodeId>()> list_holders_;
  Completion completion_;
  std::shared_ptr<Work> work_;
};

}  // namespace neroli
