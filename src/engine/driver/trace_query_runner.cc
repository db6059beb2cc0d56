#include "engine/driver/trace_query_runner.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "base/probe.h"
#include "engine/algorithm/search_state.h"

namespace neroli {

// Belongs to a worker while advance_trace runs, and otherwise to the event thread.
struct TraceQueryRunner::Work {
  Work(const AttemptContext& context, const wire::SearchState& state)
      : puzzle(context.prepared),
        key_word_count(context.space->get_key_word_count()),
        trace(context.space, state, context.node.memory.trace_bytes) {
    query.set_canonical_puzzle(context.invite.canonical_puzzle());
  }

  // Continues until the trace ends or needs other nodes.
  void run_local_queries() {
    if (found_keys) trace.apply_query_result(*std::exchange(found_keys, std::nullopt));
    for (auto keys = trace.prepare_query(); !keys.empty(); keys = trace.prepare_query()) {
      const wire::ShardSet& layer = trace.get_query_layer();
      const auto shard = local_layers.find(layer.id());
      if (shard != local_layers.end() && !capture_failure([&] {
            trace.apply_query_result(find_shard_keys(*shard->second, keys, *puzzle));
          })) {
        continue;
      }
      query.clear_run();
      query.set_set_id(layer.id());
      serialize_run(encode_run(keys, key_word_count), *query.mutable_run());
      shard_count = layer.shard_count();
      return;
    }
    solution_keys = trace.list_solution_keys();
  }

  std::shared_ptr<PreparedPuzzle> puzzle;
  std::size_t key_word_count;
  PathReconstruction trace;
  std::map<std::uint64_t, std::shared_ptr<const Shard>> local_layers;  // Those of one shard.
  wire::FindKeys query;
  std::uint32_t shard_count = 0;
  std::optional<std::vector<KeyWord>> found_keys;
  std::vector<KeyWord> solution_keys;
  bool has_failed = false;
};

namespace {

constexpr int kMaxRetryCount = 5;

// Returns the found keys, or std::nullopt unless all `shard_count` shards were searched.
std::optional<std::vector<KeyWord>> merge_found_keys(const GatherReplies& replies,
                                                     std::uint32_t shard_count) {
  std::set<std::uint32_t> searched_indices;
  std::vector<KeyWord> keys;
  for (const auto& [node_id, reply] : replies) {
    wire::FindKeysReply answer;
    if (!answer.ParseFromString(reply.payload)) continue;
    searched_indices.insert(answer.searched_indices().begin(), answer.searched_indices().end());
    keys.insert(keys.end(), answer.keys().begin(), answer.keys().end());
  }
  if (searched_indices.size() < shard_count) return std::nullopt;
  return keys;
}

}  // namespace

TraceQueryRunner::TraceQueryRunner(SearchNode& node, std::shared_ptr<const AttemptContext> context,
                                   const wire::SearchState& state,
                                   std::function<std::vector<NodeId>()> list_holders,
                                   Completion completion)
    : node_(node),
      context_(std::move(context)),
      members_(list_member_node_ids(state)),
      list_holders_(std::move(list_holders)),
      completion_(std::move(completion)),
      work_(std::make_shared<Work>(*context_, state)) {}

void TraceQueryRunner::start_trace() {
  for (auto& shard : node_.get_shard_store().list_shards(context_->job_id)) {
    const wire::ShardSet& set = shard->footer.description().set();
    if (set.shard_count() == 1) work_->local_layers[set.id()] = shard;
  }
  advance_trace();
}

void TraceQueryRunner::advance_trace() {
  node_.get_environment().compute_executor->submit_short_work(
      [work = work_] {
        work->has_failed = capture_failure([&] { work->run_local_queries(); }).has_value();
      },
      [this, weak_self = weak_from_this()] {
        const std::shared_ptr<TraceQueryRunner> self = weak_self.lock();
        if (!self) return;
        if (work_->has_failed || !work_->solution_keys.empty()) {
          completion_(std::move(work_->solution_keys));
          return;
        }
        // Unless the attempt has changed, shard i is on slot i.
        std::vector<NodeId> targets = members_;
        targets.resize(std::min<std::size_t>(targets.size(), work_->shard_count));
        query_layer(std::move(targets), 0);
      });
}

void TraceQueryRunner::query_layer(std::vector<NodeId> targets, int retry_count) {
  record_probe(retry_count > 0 ? "engine.trace_on_replicas" : "engine.trace_across_nodes");
  wire::SearchCall call;
  call.set_job_id(context_->job_id);
  *call.mutable_find_keys() = work_->query;
  // A live node that has not answered can be merely slow. A rollback would count its shards as
  // present, and the next trace would fail in the same way.
  auto completion = [this, retry_count, target_count = targets.size(),
                     weak_self = weak_from_this()](const GatherReplies& replies) {
    const std::shared_ptr<TraceQueryRunner> self = weak_self.lock();
    if (!self) return;
    work_->found_keys = merge_found_keys(replies, work_->shard_count);
    if (work_->found_keys) {
      advance_trace();
    } else if (retry_count == 0 ||
               (replies.size() < target_count && retry_count < kMaxRetryCount)) {
      query_layer(list_holders_(), retry_count + 1);
    } else {
      completion_({});
    }
  };
  // The replicas make the answer of a slow node unnecessary.
  auto is_sufficient = [shard_count = work_->shard_count](const GatherReplies& replies) {
    return 2 * replies.size() >= shard_count && merge_found_keys(replies, shard_count);
  };
  node_.call_nodes(call, std::move(targets), std::move(completion), std::move(is_sufficient),
                   1 << std::max(retry_count - 1, 0));
}

}  // namespace neroli
