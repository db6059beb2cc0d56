#pragma once

#include <condition_variable>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>
#include <stop_token>
#include <vector>

#include "engine/resources/memory_plan.h"
#include "engine/resources/puzzle_cache.h"
#include "search/bounds/shared_work.h"

namespace neroli {

class StepperPool;

// The steppers of all searches on a node. Only StepperPool accesses its fields.
struct StepperInventory {
  struct Entry {
    const StepperPool* pool = nullptr;
    std::unique_ptr<DepthStepper> stepper;
    std::uint64_t scratch_bytes = 0;
    MemoryReservation table_memory = {};  // What its creation has allocated beyond the MemoryPlan.

    [[nodiscard]] std::uint64_t get_excess_bytes() const {
      return stepper->get_excess_bytes() + table_memory.get_byte_count();
    }
  };
  explicit StepperInventory(const MemoryAccountant& accountant = MemoryAccountant())
      : accountant(accountant) {}

  // Destroys idle steppers that hold memory beyond the MemoryPlan.
  void evict_steppers(std::uint64_t byte_count);

  MemoryAccountant accountant;
  std::mutex mutex;
  MemoryReservation surplus_memory = accountant.charge_bytes(0);  // Beyond the MemoryPlan.
  std::vector<Entry> idle_entries;  // The least recently used is first.
  std::size_t running_count = 0;
  std::uint64_t admitted_excess_bytes = 0;  // Of the running tasks.
  std::condition_variable_any admission_condition;
  MemoryAccountant::EvictorHandle evictor =
      accountant.add_evictor([this](std::uint64_t byte_count) { evict_steppers(byte_count); });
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

  // A task cannot have less than one prefix, so it can need more than the MemoryPlan grants. This
  // blocks while the running tasks leave no room for the greatest excess of this pool so far. The
  // task runs until the result is destroyed. Throws TaskStoppedError. Unless `max_record_bytes` is
  // 0, the excess follows the size of the task's largest record.
  [[nodiscard]] std::shared_ptr<void> admit_task(const std::stop_token& stop_token,
                                                 std::uint64_t max_record_bytes = 0);
  void record_input_excess(std::uint64_t byte_count);

  StepOutput run_step(const StepInput& input);

  // Returns the bound of the pool's steps, or null if its level is too small. Concurrent callers
  // build it together, and every call must have the same arguments. Throws like
  // BoundCatalog::get_bound.
  const LowerBound* load_bound(BoundChoice choice, const std::stop_token& stop_token);
  [[nodiscard]] bool has_loaded_bound() const { return bound_work_->has_ended(); }

  // Destroys the steppers, and releases their pin and their bound. Precondition: no run_step is in
  // progress.
  void clear_steppers();

 private:
  // Counts a running stepper. The result has none if the caller must create it.
  StepperInventory::Entry acquire_stepper();
  void create_stepper(const Representation& representation, StepperInventory::Entry& entry);
  // Returns the greatest excess of all steppers and tasks together, unless there is only one.
  [[nodiscard]] std::uint64_t get_max_excess_bytes() const;
  // Precondition: the mutex of the inventory is held.
  void charge_surplus_steppers();

  std::shared_ptr<StepperInventory> inventory_;
  std::shared_ptr<PreparedPuzzle> puzzle_;
  std::uint64_t representation_id_;
  MemoryPlan memory_;
  std::unique_ptr<SharedWork> bound_work_;
  std::shared_ptr<const LowerBound> bound_;
  // The inventory's mutex guards these.
  RepresentationCatalog::Pin pin_;  // From the first stepper on.
  std::uint64_t max_record_bytes_ = 0;
  std::uint64_t max_input_excess_bytes_ = 0;
  std::uint64_t max_scratch_excess_bytes_ = 0;
  std::uint64_t table_excess_bytes_ = 0;  // Of each of its steppers.
};

}  // namespace neroli
