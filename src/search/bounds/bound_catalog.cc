#include "search/bounds/bound_catalog.h"

#include <fmt/core.h>

#include <chrono>
#include <utility>

#include "search/bounds/bound_choice.h"
#include "search/bounds/goal_piece_bound.h"

namespace neroli {
namespace {

std::uint32_t get_family_level(std::uint32_t level) { return level == 0 ? 0 : level - 1; }

}  // namespace

BoundCatalog::BoundCatalog(const Puzzle& puzzle, const PositionSpace& space,
                           MemoryAccountant accountant)
    : puzzle_(puzzle), space_(space), accountant_(std::move(accountant)) {}

std::shared_ptr<BoundFamily> BoundCatalog::get_family(std::uint32_t level) {
  if (level == 0) return create_goal_piece_family(puzzle_, RuleTable(puzzle_), space_);
  const std::scoped_lock lock(mutex_);
  if (!family_) family_ = create_bound_family(puzzle_, space_);
  return family_;
}

std::uint32_t BoundCatalog::get_level_count() { return 1 + get_family(1)->get_level_count(); }

BoundCost BoundCatalog::estimate_cost(std::uint32_t level) {
  return get_family(level)->estimate_cost(get_family_level(level));
}

BoundChoice BoundCatalog::choose_tables(std::uint32_t level, std::uint32_t move_limit) {
  if (level == 0 || !get_family(level)->depends_on_limit()) return {level};
  return {level, move_limit};
}

std::shared_ptr<BoundCatalog::Entry> BoundCatalog::exchange_entry(std::shared_ptr<Entry> entry) {
  const std::scoped_lock lock(mutex_);
  return std::exchange(last_entry_, std::move(entry));
}

std::shared_ptr<BoundCatalog::Entry> BoundCatalog::begin_entry(BoundChoice choice) {
  const auto entry = std::make_shared<Entry>();
  entry->choice = choice;
  entry->log = std::make_unique<ConstructionLog>();
  entry->family = get_family(choice.level);
  const std::uint32_t family_level = get_family_level(choice.level);
  const std::uint64_t peak_bytes = entry->family->estimate_cost(family_level).peak_byte_count;
  if (peak_bytes > accountant_.get_capacity_bytes() / 2) {
    throw RepresentationError(
        fmt::format("the tables of the bounded search need {} MiB, which is over half of what "
                    "--memory leaves for searches",
                    peak_bytes >> 20),
        RepresentationLimit::kMemory);
  }
  entry->memory = accountant_.charge_bytes(peak_bytes);
  accountant_.restore_headroom();
  return entry;
}

std::shared_ptr<BoundCatalog::Entry> BoundCatalog::build_entry(BoundChoice choice,
                                                               const ParallelContext& context) {
  std::shared_ptr<Entry> entry = exchange_entry(nullptr);
  if (!entry || !entry->log || entry->choice != choice) {
    entry = nullptr;
    entry = begin_entry(choice);
  }
  ParallelContext logged_context = context;
  logged_context.log = entry->log.get();
  entry->log->rewind();
  try {
    entry->bound = entry->family->build_bound(get_family_level(choice.level),
                                              choice.move_limit.value_or(0), logged_context);
  } catch (const TaskStoppedError&) {
    exchange_entry(entry);
    throw;
  }
  entry->log = nullptr;
  // A family whose tables depend on the limit keeps its results for the next one.
  if (!choice.move_limit)
    entry->memory.set_byte_count(entry->bound ? entry->bound->get_byte_count() : 0);
  return entry;
}

std::shared_ptr<const LowerBound> BoundCatalog::get_bound(BoundChoice choice,
                                                          const ParallelContext& context) {
  constexpr std::chrono::milliseconds kStopCheckInterval(20);
  std::unique_lock lock(build_mutex_, std::defer_lock);
  while (!lock.try_lock_for(kStopCheckInterval)) context.throw_if_stopped();
  if (!evictor_) {
    evictor_ = accountant_.add_evictor([this](std::uint64_t /*byte_count*/) {
      std::shared_ptr<Entry> entry;
      const std::scoped_lock eviction_lock(mutex_);
      entry.swap(last_entry_);
      if (entry.use_count() == 1) family_ = nullptr;
    });
  }
  std::erase_if(entries_, [](const auto& element) { return element.second.expired(); });
  std::shared_ptr<Entry> entry = entries_[choice].lock();
  if (!entry) entries_[choice] = entry = build_entry(choice, context);
  exchange_entry(entry);
  if (!entry->bound) return nullptr;
  return {entry, entry->bound.get()};
}

}  // namespace neroli
