#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "engine/protocol/engine.pb.h"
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
  std::size_t node_count = 1;
  std::shared_ptr<RunStore> run_store;
  std::shared_ptr<StepperInventory> steppers = std::make_shared<StepperInventory>();
  MemoryAccountant memory_accountant = MemoryAccountant();
  std::shared_ptr<PuzzleCache> puzzles = std::make_shared<PuzzleCache>();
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
};

wire::Failure create_failure(wire::FailureCause cause, NodeId reporter_id, NodeId suspect_id,
                             const std::string& detail);

// Runs `work`, and converts a StorageError or a CorruptDataError to this node's failure.
std::optional<wire::Failure> capture_failure(NodeId node_id, const std::function<void()>& work);
// The same for a failure that no other node learns of, and that therefore names none.
std::optional<wire::Failure> capture_failure(const std::function<void()>& work);

}  // namespace neroli
