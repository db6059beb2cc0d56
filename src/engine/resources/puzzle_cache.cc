#include "engine/resources/puzzle_cache.h"

#include "base/allocation_meter.h"
#include "puzzle/canonical_form.h"

namespace neroli {

PreparedPuzzle::PreparedPuzzle(const std::string& canonical_puzzle,
                               const MemoryAccountant& accountant,
                               const MemoryAccountant& table_budget, FileSystem* file_system)
    : puzzle(deserialize_puzzle(canonical_puzzle)),
      space(create_position_space(puzzle)),
      catalog(puzzle, space, accountant, table_budget, file_system),
      bounds(puzzle, *space, accountant) {}

const ComponentHashFunction& PreparedPuzzle::get_hash_function() {
  std::call_once(hash_function_flag_, [this] { hash_function_.emplace(puzzle); });
  return hash_function_.value();
}

std::shared_ptr<PreparedPuzzle> PuzzleCache::prepare_puzzle(const std::string& canonical_puzzle,
                                                            const std::string& owner,
                                                            const MemoryAccountant& accountant) {
  const std::scoped_lock lock(mutex_);
  if (!table_budget_) table_budget_ = create_table_budget(accountant);
  std::erase_if(puzzles_, [](const auto& entry) { return entry.second.expired(); });
  std::weak_ptr<PreparedPuzzle>& entry = puzzles_[{owner, canonical_puzzle}];
  std::shared_ptr<PreparedPuzzle> prepared = entry.lock();
  if (prepared) return prepared;
  const AllocationMeter meter;
  entry = prepared =
      std::make_shared<PreparedPuzzle>(canonical_puzzle, accountant, *table_budget_, file_system_);
  prepared->cache_ledger_ = ledger_;
  prepared->memory_ = {accountant.charge_bytes(meter.get_byte_count()),
                       ledger_.charge_bytes(meter.get_byte_count())};
  return prepared;
}

}  // namespace neroli
