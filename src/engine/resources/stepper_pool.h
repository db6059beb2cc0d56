#pragma once

#include <cstddef>
#include <memory>
#include <mutex>
#include <vector>

#include "engine/resources/memory_plan.h"
#include "engine/resources/puzzle_cache.h"

namespace neroli {

class StepperPool;

// The steppers of all searches on a node. Only StepperPool accesses it.
struct StepperInventory {
  struct Entry {
    const StepperPool* pool = nullptr;
    std::unique_ptr<DepthStepper> stepper;
  };
  explicit StepperInventory(const MemoryAccountant& accountant = MemoryAccountant())
      : accountant(accountant) {}

  MemoryAccountant accountant;
  std::mutex mutex;
  MemoryReservation surplus_memory = accountant.charge_bytes(0);  // Beyond the MemoryPlan.
  std::vector<Entry> idle_entries;  // The least recently used is first.
  std::size_t running_count = 0;
};

// Keeps one search's steppers, and their scratch memory, between tasks. Unless half of the memory
// is free, a new stepper replaces idle ones of other searches. Thread-safe.
class StepperPool {
 public:
  StepperPool(std::shared_ptr<StepperInventory> inventory, std::shared_ptr<PreparedPuzzle> puzzle,
              std::uint64_t representation_id, const MemoryPlan& memory);
  StepperPool(const StepperPool&) = delete;
  StepperPool& operator=(const StepperPool&) = delete;
  ~StepperPool();

  StepOutput run_step(const StepInput& input);

 private:
  // Counts a running stepper. Returns nullptr if the caller must create it.
  std::unique_ptr<DepthStepper> acquire_stepper();
  // Precondition: the mutex of the inventory is held.
  void charge_surplus_steppers();

  std::shared_ptr<StepperInventory> inventory_;
  std::shared_ptr<PreparedPuzzle> puzzle_;
  std::uint64_t representation_id_;
  MemoryPlan memory_;
  RepresentationCatalog::Pin pin_;  // From the first stepper on. The inventory's mutex guards it.
};

}  // namespace neroli
