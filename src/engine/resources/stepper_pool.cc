#include "engine/resources/stepper_pool.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/allocation_meter.h"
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
    const std::uint64_t entry_bytes = surplus_bytes + entry.get_excess_bytes();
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

// The rest is for tables, and for an excess that grows from one depth to the next.
std::uint64_t StepperPool::get_max_excess_bytes() const {
  const std::uint64_t byte_count = inventory_->accountant.get_capacity_bytes() / 3;
  return byte_count - std::min(byte_count, puzzle_->get_cached_bytes());
}

void StepperPool::create_stepper(const Representation& representation,
                                 StepperInventory::Entry& entry) {
  std::uint64_t byte_count = 0;
  {
    const AllocationMeter meter;
    entry.stepper = representation.create_stepper(memory_.scratch_bytes);
    byte_count = meter.get_byte_count();
  }
  if (byte_count <= kPlannedGeneratorBytes) return;
  entry.table_memory = inventory_->accountant.charge_bytes(byte_count - kPlannedGeneratorBytes);
  inventory_->accountant.restore_headroom();
  const std::scoped_lock lock(inventory_->mutex);
  table_excess_bytes_ = entry.table_memory.get_byte_count();
}

StepperInventory::Entry StepperPool::acquire_stepper() {
  const std::scoped_lock lock(inventory_->mutex);
  auto& entries = inventory_->idle_entries;
  if (!pin_) pin_ = puzzle_->catalog.pin_representations();
  ++inventory_->running_count;
  const auto entry =
      std::ranges::find(entries.rbegin(), entries.rend(), this, &StepperInventory::Entry::pool);
  if (entry != entries.rend()) {
    StepperInventory::Entry idle_entry = std::move(*entry);
    entries.erase(std::next(entry).base());
    return idle_entry;
  }
  // The admission of this task has counted only the running steppers.
  std::uint64_t excess_bytes = inventory_->admitted_excess_bytes;
  std::erase_if(entries, [&](const StepperInventory::Entry& idle_entry) {
    excess_bytes += idle_entry.table_memory.get_byte_count();
    return idle_entry.table_memory.get_byte_count() > 0 && excess_bytes > get_max_excess_bytes();
  });
  const MemoryAccountant& accountant = inventory_->accountant;
  const bool has_spare_memory =
      accountant.get_available_bytes(MemoryClass::kEvictable) > accountant.get_capacity_bytes() / 2;
  while (!has_spare_memory && !entries.empty() &&
         entries.size() + inventory_->running_count > memory_.thread_count) {
    entries.erase(entries.begin());
  }
  charge_surplus_steppers();
  return {this, nullptr, memory_.scratch_bytes};
}

std::shared_ptr<void> StepperPool::admit_task(const std::stop_token& stop_token,
                                              std::uint64_t max_record_bytes) {
  StepperInventory& inventory = *inventory_;
  std::unique_lock lock(inventory.mutex);
  std::uint64_t byte_count = 0;
  max_record_bytes_ = std::max(max_record_bytes_, max_record_bytes);
  const auto has_room = [&] {
    byte_count = max_input_excess_bytes_ + max_scratch_excess_bytes_;
    if (max_record_bytes > 0) byte_count /= max_record_bytes_ / max_record_bytes;
    byte_count += table_excess_bytes_;
    return byte_count == 0 || inventory.admitted_excess_bytes == 0 ||
           inventory.admitted_excess_bytes + byte_count <= get_max_excess_bytes();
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
  StepperInventory::Entry entry = acquire_stepper();
  const std::unique_ptr<DepthStepper>& stepper = entry.stepper;
  try {
    const Representation& representation =
        puzzle_->get_representation(representation_id_, input.stop_token);
    if (!stepper) create_stepper(representation, entry);
    StepOutput output = stepper->run_step(input);
    puzzle_->catalog.charge_growing_tables(representation);
    const std::scoped_lock lock(inventory_->mutex);
    max_scratch_excess_bytes_ = std::max(max_scratch_excess_bytes_, stepper->get_excess_bytes());
    // A task that was admitted with a small excess would otherwise run with this one's.
    if (max_record_bytes_ == 0 || stepper->get_excess_bytes() * memory_.thread_count <=
                                      inventory_->accountant.get_capacity_bytes() / 3)
      inventory_->idle_entries.push_back(std::move(entry));
    --inventory_->running_count;
    return output;
  } catch (...) {
    const std::scoped_lock lock(inventory_->mutex);
    --inventory_->running_count;
    throw;
  }
}

}  // namespace neroli
