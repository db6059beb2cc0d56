#include "engine/driver/trace_query_runner.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <optional>
#include <ranges>
#include <utility>

#include "base/probe.h"
#include "engine/algorithm/path_reconstruction.h"
#include "engine/algorithm/search_state.h"
#include "engine/algorithm/solution_counter.h"
#include "engine/log/trace_lookup.h"
#include "engine/protocol/search_history.h"
#include "jobs/job_record.h"
#include "jobs/outcome_codec.h"
#include "runtime/file_wait.h"

namespace neroli {
namespace {

constexpr int kMaxRetryCount = 5;
constexpr Duration kBehindRetryDelay = std::chrono::milliseconds(20);
// Watching a node opens a connection to it.
constexpr int kMaxWatchedCount = 16;

// An outward search may cost as much as the new search that replaces it.
TraceLimits plan_trace_limits(const AttemptContext& context, const wire::SearchState& state,
                              std::stop_token stop_token) {
  const NodeResources& node = context.node;
  const std::uint64_t successors_per_thread = get_sum(state.counters(), kSuccessorCounter) /
                                              std::max(state.members_size(), 1) /
                                              node.memory.thread_count;
  return {
      .max_bytes = node.memory.trace_bytes,
      .max_successor_count = std::max(node.tuning.min_trace_successor_limit, successors_per_thread),
      // No search retains the depth before a conversion.
      .max_unlimited_radius = state.retains_every_depth() ? 2U : 1U,
      .memory_accountant = node.memory_accountant,
      .stop_token = std::move(stop_token),
      // These depths make runs spill, which costs less than a new search.
      .max_local_bytes = node.tuning.trace_memory_bytes.value_or(node.memory.max_run_bytes / 2),
      .puzzle = &context.puzzle};
}

const Reduction* find_layer_reduction(PreparedPuzzle& puzzle, const wire::SearchState& state) {
  const auto& layers = state.trace_layers();
  const bool is_weighted =
      state.has_delayed_goal() ||
      (!layers.empty() && layers[0].representation_id() == kWeightedPositions.encode_id());
  return is_weighted ? puzzle.catalog.get_weighted_space()->get_reduction() : nullptr;
}

}  // namespace

// Belongs to a thread while advance_trace runs, and otherwise to the event thread.
struct TraceQueryRunner::Work {
  Work(const AttemptContext& context, const wire::SearchState& state)
      : puzzle(context.prepared),
        stopper(context.node.shutdown_token),
        trace(context.space, state, plan_trace_limits(context, state, stopper.get_token()),
              find_layer_reduction(*puzzle, state)) {
    // A search that has failed may not have retained the goal's depth.
    if (context.invite.options().analyze() && !has_search_failed(state)) {
      counter.emplace(context.space, state, plan_trace_limits(context, state, stopper.get_token()),
                      find_layer_reduction(*puzzle, state));
    }
    query.set_canonical_puzzle(context.invite.canonical_puzzle());
    query.set_owner(context.invite.owner());
    for (const wire::TraceLayer& layer : state.trace_layers())
      history_ids[layer.step()] = get_history_id(state, layer.step());
    query.set_attempt_id(context.invite.attempt_id());
  }

  // Returns null after the last query.
  const LayerQuery* prepare_query() {
    if (result.solution_keys.empty()) {
      if (const LayerQuery* const lookup = trace.prepare_query()) return lookup;
      result.solution_keys = trace.list_solution_keys();
    }
    return counter ? counter->prepare_query() : nullptr;
  }

  void apply_query_result(std::vector<KeyWord> keys) {
    result.solution_keys.empty() ? trace.apply_query_result(std::move(keys))
                                 : counter.value().apply_query_result(std::move(keys));
  }

  // Continues until the work ends or needs other nodes.
  void run_local_queries() {
    if (found_keys) apply_query_result(*std::exchange(found_keys, std::nullopt));
    while (const LayerQuery* const lookup = prepare_query()) {
      const std::uint64_t step = lookup->layer.step();
      wire::FindKeysReply answer;
      find_trace_keys(whole_layers[step], *lookup, *puzzle, answer);
      if (is_lookup_complete(answer)) {
        apply_query_result({answer.keys().begin(), answer.keys().end()});
        continue;
      }
      trace.record_remote_query();
      query.clear_run();
      *query.mutable_layer() = lookup->layer;
      query.set_max_goal_count(lookup->max_goal_count);
      query.set_history_id(history_ids.at(step));
      if (!lookup->keys.empty()) {
        serialize_run(encode_run(lookup->keys, puzzle->space->get_key_word_count()),
                      *query.mutable_run());
      }
      return;
    }
    if (counter) encode_solutions(counter->build_solutions(puzzle->puzzle));
    has_ended = true;
  }

  // They enter a round's messages before the size of the job's result is checked.
  void encode_solutions(const OptimalSolutions& solutions) {
    result.optimal_solutions = encode_optimal_solutions(solutions);
    if (result.optimal_solutions->ByteSizeLong() <= kMaxOutcomeBytes) return;
    throw RepresentationError(
        fmt::format("analyze cannot store the {} first moves of the optimal solutions in a result "
                    "of at most {} MiB; omit that option",
                    solutions.first_moves.size(), kMaxOutcomeBytes >> 20),
        RepresentationLimit::kSolutionCount);
  }

  void run_within_limits() {
    const FileWaitScope scope(stopper.get_token());
    try {
      run_local_queries();
    } catch (const RepresentationError& error) {
      limit_error = error;
    } catch (const TraceLimitError& error) {
      limit_error.emplace(error.what(), RepresentationLimit::kTrace);
    }
  }

  std::shared_ptr<PreparedPuzzle> puzzle;
  TaskStopper stopper;
  PathReconstruction trace;
  std::optional<SolutionCounter> counter;
  std::map<std::uint64_t, EntryList> whole_layers;  // This node's entries of all prefixes, by step.
  std::map<std::uint64_t, std::uint64_t> history_ids;  // Of the layers, by step.
  wire::FindKeys query;
  std::optional<std::vector<KeyWord>> found_keys;
  TraceResult result;
  bool has_ended = false;
  std::optional<wire::Failure> failure;
  std::optional<RepresentationError> limit_error;
};

TraceQueryRunner::TraceQueryRunner(SearchNode& node, std::shared_ptr<const AttemptContext> context,
                                   const wire::SearchState& state, std::size_t holder_count,
                                   Completion completion, FailureHandler handle_failure,
                                   ErrorHandler handle_representation_error)
    : node_(node),
      context_(std::move(context)),
      holder_ids_(list_member_node_ids(state)),
      completion_(std::move(completion)),
      handle_failure_(std::move(handle_failure)),
      handle_representation_error_(std::move(handle_representation_error)),
      work_(std::make_shared<Work>(*context_, state)) {
  holder_ids_.resize(std::min(holder_ids_.size(), holder_count));
  const SearchLog& log = *node.get_job(context_->job_id)->log;
  for (const auto& [step, history_id] : work_->history_ids) {
    for (const EntryPointer& entry : log.list_trace_entries(history_id, step)) {
      if (decode_intervals(entry->header.covered()) == IntervalSet(1))
        work_->whole_layers[step] = {entry};
    }
  }
}

TraceQueryRunner::~TraceQueryRunner() { work_->stopper.stop_tasks(); }

void TraceQueryRunner::advance_trace() {
  node_.get_environment().compute_executor->submit_short_work(
      [work = work_, task_time = node_.get_counters(context_->job_id)->thread_wait_time,
       &clock = *node_.get_environment().clock] {
        task_time->run_task(
            clock, [&] { work->failure = capture_failure([&] { work->run_within_limits(); }); });
      },
      [this, weak_self = weak_from_this()] {
        const std::shared_ptr<TraceQueryRunner> self = weak_self.lock();
        if (!self || work_->stopper.get_token().stop_requested()) return;
        if (work_->limit_error) {
          handle_representation_error_(*work_->limit_error);
        } else if (work_->failure) {
          report_failure(wire::FAILURE_CAUSE_MISMATCH, context_->node.node_id,
                         "the trace layers admit no path: " + work_->failure->detail());
        } else if (!work_->has_ended) {
          query_layer(0);
        } else {
          completion_(std::move(work_->result));
        }
      });
}

void TraceQueryRunner::query_layer(int retry_count) {
  record_probe("engine.trace_across_nodes");
  if (retry_count == 0) {
    answer_.Clear();
    silent_ids_ = {holder_ids_.begin(), holder_ids_.end()};
  }
  Environment& environment = node_.get_environment();
  const Duration silence_timeout = context_->node.tuning.silence_timeout;
  timer_ =
      environment.clock->start_timer(silence_timeout / 4, [this, &environment, silence_timeout] {
        watch_ = std::make_unique<PeerWatch>(
            *environment.peer_health, silence_timeout, [this](NodeId peer_id, PeerFailure cause) {
              handle_failure_(create_link_failure(context_->node.node_id, peer_id, cause));
            });
        for (const NodeId node_id : silent_ids_ | std::views::take(kMaxWatchedCount))
          watch_->set_awaited(node_id, node_id != environment.node_id);
      });

  wire::SearchCall call;
  call.set_job_id(context_->job_id);
  *call.mutable_find_keys() = work_->query;
  const std::weak_ptr<TraceQueryRunner> weak_self = weak_from_this();
  node_.call_nodes(
      call, {silent_ids_.begin(), silent_ids_.end()},
      [weak_self, retry_count](const GatherReplies& replies) {
        if (const auto self = weak_self.lock()) self->finish_query(replies, retry_count);
      },
      [weak_self](const GatherReplies& replies) {
        const auto self = weak_self.lock();
        return !self || self->merge_replies(replies);
      },
      1 << retry_count);
}

bool TraceQueryRunner::merge_replies(const GatherReplies& replies) {
  for (const auto& [node_id, reply] : replies) {
    wire::FindKeysReply answer;
    if (silent_ids_.erase(node_id) > 0 && answer.ParseFromString(reply.payload))
      answer_.MergeFrom(answer);
  }
  return silent_ids_.size() <= kMaxWatchedCount && is_lookup_complete(answer_);
}

// A node that has not answered can be merely slow.
void TraceQueryRunner::finish_query(const GatherReplies& replies, int retry_count) {
  timer_ = nullptr;
  watch_ = nullptr;
  if (merge_replies(replies)) {
    work_->found_keys.emplace(answer_.keys().begin(), answer_.keys().end());
    advance_trace();
  } else if (answer_.is_behind()) {
    timer_ =
        node_.get_environment().clock->start_timer(kBehindRetryDelay, [this] { query_layer(0); });
  } else if (answer_.has_representation_error()) {
    handle_representation_error_(decode_error(answer_.representation_error()));
  } else if (silent_ids_.empty() && answer_.has_read_error()) {
    // A node counts its own read errors, so they must not cause a driver change.
    report_failure(wire::FAILURE_CAUSE_STOPPED, context_->node.node_id,
                   answer_.read_error().detail());
  } else if (silent_ids_.empty()) {
    report_failure(wire::FAILURE_CAUSE_LOST_TRACE_ENTRY, context_->node.node_id,
                   "a trace entry is lost");
  } else if (retry_count < kMaxRetryCount) {
    query_layer(retry_count + 1);
  } else {
    report_failure(wire::FAILURE_CAUSE_LINK, *silent_ids_.rbegin(), "no answer to a trace query");
  }
}

void TraceQueryRunner::report_failure(wire::FailureCause cause, NodeId suspect_id,
                                      const std::string& detail) {
  record_probe("engine.trace_failed");
  handle_failure_(create_failure(cause, context_->node.node_id, suspect_id, detail));
}

}  // namespace neroli
