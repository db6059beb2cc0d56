#include "search/matrices/table_cache.h"

#include <algorithm>
#include <utility>

namespace neroli {

namespace {

constexpr std::uint64_t kUnlimited = ~std::uint64_t{0};
// The search has probably left a block that it has not visited for this many depths.
constexpr std::uint64_t kIdleDepthCount = 12;

}  // namespace

TableCache::TableCache(const MatrixPlan& plan, MemoryAccountant accountant)
    : plan_(plan),
      accountant_(std::move(accountant)),
      entries_(plan.blocks.size()),
      evictor_(accountant_.add_evictor(
          [this](std::uint64_t byte_count) { evict_tables(byte_count, kUnlimited); })) {}

std::shared_ptr<const BlockTables> TableCache::find_tables(std::uint32_t block,
                                                           std::uint64_t depth) {
  const std::scoped_lock lock(get_mutex(block));
  entries_[block].depth = depth;
  return entries_[block].tables;
}

std::shared_ptr<const BlockTables> TableCache::get_tables(std::uint32_t block, std::uint64_t depth,
                                                          BlockBuilder& builder) {
  if (auto tables = find_tables(block, depth)) return tables;
  // Reusing the memory of idle tables is much cheaper than touching new pages.
  if (std::uint64_t swept_depth = swept_depth_;
      depth >= swept_depth + (kIdleDepthCount / 3) && depth > kIdleDepthCount &&
      swept_depth_.compare_exchange_strong(swept_depth, depth)) {
    evict_tables(kUnlimited, depth - kIdleDepthCount);
  }
  return add_tables(block, builder);
}

void TableCache::prepare_tables(std::uint32_t block, BlockBuilder& builder) {
  if (accountant_.get_available_bytes(MemoryClass::kEvictable) <
      accountant_.get_capacity_bytes() / 2)
    return;
  if (const std::scoped_lock lock(get_mutex(block));
      entries_[block].tables || entries_[block].depth != kUnvisited)
    return;
  add_tables(block, builder);
}

std::shared_ptr<const BlockTables> TableCache::add_tables(std::uint32_t block,
                                                          BlockBuilder& builder) {
  auto tables = std::make_shared<const BlockTables>(builder.build_tables(plan_.blocks[block]));
  const std::size_t byte_count =
      sizeof(BlockTables) + (tables->words.capacity() * sizeof(std::uint32_t));
  // Every depth visits the blocks in the same order, so replacing one table by another gains
  // nothing.
  if (auto memory = accountant_.try_reserve_bytes(byte_count, MemoryClass::kEvictable)) {
    const std::scoped_lock lock(get_mutex(block));
    entries_[block] = {tables, std::move(*memory), entries_[block].depth};
  }
  return tables;
}

void TableCache::evict_tables(std::uint64_t byte_count, std::uint64_t end_depth) {
  std::vector<std::pair<std::uint64_t, std::uint32_t>> blocks_by_depth;
  for (std::uint32_t block = 0; block < entries_.size(); ++block) {
    const std::scoped_lock lock(get_mutex(block));
    const Entry& entry = entries_[block];
    if (entry.tables && entry.depth < end_depth) blocks_by_depth.emplace_back(entry.depth, block);
  }
  std::ranges::sort(blocks_by_depth);
  std::uint64_t freed_bytes = 0;
  for (const auto& [depth, block] : blocks_by_depth) {
    if (freed_bytes >= byte_count) return;
    const std::scoped_lock lock(get_mutex(block));
    freed_bytes += std::exchange(entries_[block], {nullptr, {}, depth}).memory.get_byte_count();
  }
}

}  // namespace neroli
