#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <stop_token>
#include <string>

#include "engine/resources/failure.h"
#include "engine/resources/memory_plan.h"
#include "engine/resources/puzzle_cache.h"
#include "engine/resources/run_store.h"
#include "engine/resources/stepper_pool.h"
#include "puzzle/puzzle.h"
#include "search/moves/position_space.h"

namespace neroli {

// What all searches on a node share. Thread-safe.
struct NodeResources {
  SearchTuning tuning;
  MemoryPlan memory;
  NodeId node_id = 0;
  std::size_t node_count = 1;  // In an attempt, it includes the workers.
  // Pruning, merging and coding the records for other members cost more than a byte on loopback.
  bool shrinks_sent_records = true;
  std::shared_ptr<RunStore> run_store;
  std::shared_ptr<StepperInventory> steppers = std::make_shared<StepperInventory>();
  MemoryAccountant memory_accountant = MemoryAccountant();
  std::shared_ptr<PuzzleCache> puzzles = std::make_shared<PuzzleCache>();
  std::stop_token shutdown_token = {};
  // The unused part of memory.log_queue_bytes. Only the event thread accesses the value.
  std::shared_ptr<std::int64_t> log_queue_budget =
      std::make_shared<std::int64_t>(memory.log_queue_bytes);
};

// Ends the tasks of one attempt early, on request or when the node stops. Thread-safe.
class TaskStopper {
 public:
  explicit TaskStopper(const std::stop_token& shutdown_token)
      : shutdown_callback_(shutdown_token, [this] { stop_tasks(); }) {}

  void stop_tasks() { source_.request_stop(); }
  [[nodiscard]] std::stop_token get_token() const { return source_.get_token(); }
  // For the positions that stopped tasks had expanded.
  void add_discarded_count(std::uint64_t position_count) { discarded_count_ += position_count; }
  std::uint64_t take_discarded_count() { return discarded_count_.exchange(0); }

 private:
  std::stop_source source_;
  std::stop_callback<std::function<void()>> shutdown_callback_;
  std::atomic<std::uint64_t> discarded_count_ = 0;
};

// The constants of one attempt on one node. Background work keeps it alive.
struct AttemptContext {
  // Throws InputError if the invitation's puzzle is invalid.
  AttemptContext(NodeResources node, std::string job_id, const wire::Invite& invite);

  NodeResources node;
  std::string job_id;
  wire::Invite invite;
  std::shared_ptr<PreparedPuzzle> prepared;
  const Puzzle& puzzle;
  std::shared_ptr<const PositionSpace> space;
  std::shared_ptr<AttemptByteCounter> run_bytes = std::make_shared<AttemptByteCounter>(0);
  mutable TaskStopper stopper{node.shutdown_token};
};

}  // namespace neroli
