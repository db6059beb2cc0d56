#include "search/matrices/table_cache.h"

#include <algorithm>
#include <utility>

#include "runtime/file_wait.h"

namespace neroli {

namespace {

constexpr std::uint64_t kUnlimited = ~std::uint64_t{0};
// The search has probably left a band that it has not visited for this many depths.
constexpr std::uint64_t kIdleDepthCount = 12;

// Returns the bytes of the arrays in the pool that no other band refers to.
std::uint64_t count_unshared_bytes(const BandTables& tables) {
  std::uint64_t byte_count = 0;
  for (const auto& arrays : tables.neighbors) {
    for (const SharedWords& array : arrays)
      byte_count += array.data.use_count() == 1 ? array.get_words().size_bytes() : 0;
  }
  return byte_count;
}

}  // namespace

TableCache::TableCache(const MatrixPlan& plan, MemoryAccountant accountant, FileSystem* file_system)
    : pool_(accountant),
      file_(file_system),
      plan_(plan),
      accountant_(std::move(accountant)),
      pages_((plan.band_count / kPageSize) + 1),
      evictor_(accountant_.add_evictor(
          [this](std::uint64_t byte_count) { evict_tables(byte_count, kUnlimited); })) {}

TableCache::LockedEntry TableCache::lock_entry(std::uint64_t band) {
  plan_.require_band(band);
  std::unique_lock lock(get_mutex(band / kPageSize));
  std::unique_ptr<Page>& page = pages_[band / kPageSize];
  if (!page) page = std::make_unique<Page>();
  return {std::move(lock), (*page)[band % kPageSize]};
}

std::shared_ptr<const BandTables> TableCache::find_tables(std::uint64_t band, std::uint64_t depth) {
  const auto [lock, entry] = lock_entry(band);
  entry.depth = depth;
  return entry.tables;
}

std::shared_ptr<const BandTables> TableCache::peek_tables(std::uint64_t band) {
  return lock_entry(band).entry.tables;
}

std::shared_ptr<const BandTables> TableCache::get_tables(std::uint64_t band, std::uint64_t depth,
                                                         BandBuilder& builder) {
  if (auto tables = find_tables(band, depth)) return tables;
  // Reusing the memory of idle tables is much cheaper than touching new pages. Any further
  // eviction would not lower the peak, and a deep search returns to many bands.
  if (std::uint64_t swept_depth = swept_depth_;
      depth >= swept_depth + (kIdleDepthCount / 3) && depth > kIdleDepthCount &&
      swept_depth_.compare_exchange_strong(swept_depth, depth)) {
    evict_tables(added_bytes_.exchange(0), depth - kIdleDepthCount);
  }
  return add_tables(band, builder);
}

void TableCache::prefetch_tables(std::span<const RecordView> records) {
  if (file_.is_empty()) return;
  std::vector<TableFile::Location> locations;
  KeyWord last_band = kMaxPrefix;
  for (const RecordView& record : records) {
    if (std::exchange(last_band, record.prefix) == record.prefix) continue;
    const auto [lock, entry] = lock_entry(record.prefix);
    if (!entry.tables && entry.location.size > 0) locations.push_back(entry.location);
  }
  file_.prefetch_tables(std::move(locations));
}

void TableCache::prepare_tables(std::uint64_t band, BandBuilder& builder) {
  if (accountant_.get_available_bytes(MemoryClass::kEvictable) <
      accountant_.get_capacity_bytes() / 2)
    return;
  if (const auto [lock, entry] = lock_entry(band); entry.tables || entry.depth != kUnvisited)
    return;
  add_tables(band, builder);
}

std::shared_ptr<const BandTables> TableCache::add_tables(std::uint64_t band, BandBuilder& builder) {
  const TableFile::Location location = lock_entry(band).entry.location;
  std::optional<BandTables> spilled_tables = file_.read_tables(location, pool_);
  if (!spilled_tables) lock_entry(band).entry.location = {};
  auto tables = std::make_shared<const BandTables>(spilled_tables ? std::move(*spilled_tables)
                                                                  : builder.build_tables(band));
  const std::size_t byte_count =
      sizeof(BandTables) +
      ((tables->words.capacity() + tables->target_bands.capacity()) * sizeof(std::uint32_t));
  // Every depth visits the bands in the same order, so replacing one table by another gains
  // nothing.
  if (auto memory = accountant_.try_reserve_bytes(byte_count, MemoryClass::kEvictable)) {
    added_bytes_ += byte_count + count_unshared_bytes(*tables);
    const auto [lock, entry] = lock_entry(band);
    entry.tables = tables;
    entry.memory = std::move(*memory);
  } else {
    spill_tables(band, *tables);
  }
  return tables;
}

void TableCache::spill_tables(std::uint64_t band, const BandTables& tables) {
  if (lock_entry(band).entry.location.size > 0) return;
  const TableFile::Location location = file_.write_tables(tables);
  lock_entry(band).entry.location = location;
}

void TableCache::evict_tables(std::uint64_t byte_count, std::uint64_t end_depth) {
  const FileWaitScope scope(FileWaitScope::kEvictionTimeout);
  std::vector<std::pair<std::uint64_t, BandIndex>> bands_by_depth;
  for (std::size_t page = 0; page < pages_.size(); ++page) {
    const std::scoped_lock lock(get_mutex(page));
    for (std::size_t offset = 0; pages_[page] && offset < kPageSize; ++offset) {
      const Entry& entry = (*pages_[page])[offset];
      if (entry.tables && entry.depth < end_depth)
        bands_by_depth.emplace_back(entry.depth, (page * kPageSize) + offset);
    }
  }
  std::ranges::sort(bands_by_depth);
  std::uint64_t freed_bytes = 0;
  for (const auto& [depth, band] : bands_by_depth) {
    if (freed_bytes >= byte_count) break;
    auto [lock, entry] = lock_entry(band);
    const Entry evicted = std::exchange(entry, {nullptr, {}, depth, entry.location});
    lock.unlock();
    if (!evicted.tables) continue;
    if (end_depth == kUnlimited) spill_tables(band, *evicted.tables);
    freed_bytes += evicted.memory.get_byte_count() + count_unshared_bytes(*evicted.tables);
  }
  if (freed_bytes > 0) pool_.remove_expired_entries();
}

}  // namespace neroli
