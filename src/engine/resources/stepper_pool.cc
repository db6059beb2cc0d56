#include "engine/resources/stepper_pool.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/errors.h"

namespace neroli {

void StepperInventory::evict_steppers(std::uint64_t byte_count) {
  const std::scoped_lock lock(mutex);
  std::uint64_t freed_bytes = 0;
  std::erase_if(idle_entries, [&](const Entry& entry) {
    if (freed_bytes >= byte_count) return false;
    const std::uint64_t surplus_bytes =
        std::min(surplus_memory.get_byte_count(), entry.scratch_bytes);
    surplus_memory.set_byte_count(surplus_memory.get_byte_count() - surplus_bytes);
    const std::uint64_t entry_bytes = surplus_bytes + entry.stepper->get_excess_bytes();
    freed_bytes += entry_bytes;
    return entry_bytes > 0;
  });
}

StepperPool::StepperPool(std::shared_ptr<StepperInventory> inventory,
                         std::shared_ptr<PreparedPuzzle> puzzle, std::uint64_t representation_id,
                         const MemoryPlan& memory)
    : inventory_(std::move(inventory)),
      puzzle_(std::move(puzzle)),
      representation_id_(representation_id),
      memory_(memory),
      bound_work_(std::make_unique<SharedWork>()) {}

StepperPool::~StepperPool() { clear_steppers(); }

const LowerBound* StepperPool::load_bound(BoundChoice choice, const std::stop_token& stop_token) {
  bound_work_->run_once(
      [&](const ParallelContext& threads) { bound_ = puzzle_->bounds.get_bound(choice, threads); },
      memory_.thread_count, stop_token);
  return bound_.get();
}

void StepperPool::clear_steppers() {
  bound_ = nullptr;
  if (has_loaded_bound()) bound_work_ = std::make_unique<SharedWork>();
  const std::scoped_lock lock(inventory_->mutex);
  std::erase_if(inventory_->idle_entries, [this](const auto& entry) { return entry.pool == this; });
  charge_surplus_steppers();
  pin_ = nullptr;
}

void StepperPool::charge_surplus_steppers() {
  const std::size_t stepper_count = inventory_->idle_entries.size() + inventory_->running_count;
  const std::size_t surplus_count =
      stepper_count - std::min(stepper_count, memory_.thread_count + 1);
  inventory_->surplus_memory.set_byte_count(surplus_count * memory_.scratch_bytes);
}

std::unique_ptr<DepthStepper> StepperPool::acquire_stepper() {
  const std::scoped_lock lock(inventory_->mutex);
  auto& entries = inventory_->idle_entries;
  if (!pin_) pin_ = puzzle_->catalog.pin_representations();
  ++inventory_->running_count;
  const auto entry =
      std::ranges::find(entries.rbegin(), entries.rend(), this, &StepperInventory::Entry::pool);
  if (entry != entries.rend()) {
    std::unique_ptr<DepthStepper> stepper = std::move(entry->stepper);
    entries.erase(std::next(entry).base());
    return stepper;
  }
  const MemoryAccountant& accountant = inventory_->accountant;
  const bool has_spare_memory =
      accountant.get_available_bytes(MemoryClass::kEvictable) > accountant.get_capacity_bytes() / 2;
  while (!has_spare_memory && !entries.empty() &&
         entries.size() + inventory_->running_count > memory_.thread_count) {
    entries.erase(entries.begin());
  }
  charge_surplus_steppers();
  return nullptr;
}

std::shared_ptr<void> StepperPool::admit_task(const std::stop_token& stop_token,
                                              std::uint64_t max_record_bytes) {
  StepperInventory& inventory = *inventory_;
  // The rest is for tables, and for an excess that grows from one depth to the next.
  const std::uint64_t max_bytes = inventory.accountant.get_capacity_bytes() / 3;
  std::unique_lock lock(inventory.mutex);
  std::uint64_t byte_count = 0;
  max_record_bytes_ = std::max(max_record_bytes_, max_record_bytes);
  const auto has_room = [&] {
    byte_count = max_input_excess_bytes_ + max_scratch_excess_bytes_;
    if (max_record_bytes > 0) byte_count /= max_record_bytes_ / max_record_bytes;
    return byte_count == 0 || inventory.admitted_excess_bytes == 0 ||
           inventory.admitted_excess_bytes + byte_count <= max_bytes;
  };
  if (!inventory.admission_condition.wait(lock, stop_token, has_room)) throw TaskStoppedError();
  if (byte_count == 0) return nullptr;
  inventory.admitted_excess_bytes += byte_count;
  return {&inventory, [inventory = inventory_, byte_count](void* /*pointer*/) {
            const std::scoped_lock release_lock(inventory->mutex);
            inventory->admitted_excess_bytes -= byte_count;
            inventory->admission_condition.notify_all();
          }};
}

void StepperPool::record_input_excess(std::uint64_t byte_count) {
  if (byte_count == 0) return;
  const std::scoped_lock lock(inventory_->mutex);
  max_input_excess_bytes_ = std::max(max_input_excess_bytes_, byte_count);
}

StepOutput StepperPool::run_step(const StepInput& input) {
  std::unique_ptr<DepthStepper> stepper = acquire_stepper();
  try {
    const Representation& representation =
        puzzle_->get_representation(representation_id_, input.stop_token);
    if (!stepper) stepper = representation.create_stepper(memory_.scratch_bytes);
    StepOutput output = stepper->run_step(input);
    puzzle_->catalog.charge_growing_tables(representation);
    const std::scoped_lock lock(inventory_->mutex);
    max_scratch_excess_bytes_ = std::max(max_scratch_excess_bytes_, stepper->get_excess_bytes());
    // A task that was admitted with a small excess would otherwise run with this one's.
    if (max_record_bytes_ == 0 || stepper->get_excess_bytes() * memory_.thread_count <=
                                      inventory_->accountant.get_capacity_bytes() / 3)
      inventory_->idle_entries.push_back({this, std::move(stepper), memory_.scratch_bytes});
    --inventory_->running_count;
    return output;
  } catch (...) {
    const std::scoped_lock lock(inventory_->mutex);
    --inventory_->running_count;
    throw;
  }
}

}  // namespace neroli
