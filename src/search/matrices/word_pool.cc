#include "search/matrices/word_pool.h"

#include <algorithm>
#include <functional>
#include <string_view>

namespace neroli {

SharedWords WordPool::share_words(std::span<const std::uint32_t> words) {
  // An Array, its reference counts and its index entry.
  constexpr std::size_t kOverheadBytes = 128;
  const std::size_t hash = std::hash<std::string_view>()(
      {reinterpret_cast<const char*>(words.data()), words.size_bytes()});
  Shard& shard = shards_[hash % shards_.size()];
  std::unique_lock lock(shard.mutex);
  std::shared_ptr<const Array> array = shard.arrays_by_hash[hash].lock();
  lock.unlock();
  if (!array || !std::ranges::equal(array->words, words)) {
    array = std::make_shared<const Array>(
        Array{{words.begin(), words.end()},
              accountant_.charge_bytes(kOverheadBytes + words.size_bytes())});
    lock.lock();
    shard.arrays_by_hash[hash] = array;
  }
  return {{array, array->words.data()}, static_cast<std::uint32_t>(words.size())};
}

void WordPool::remove_expired_entries() {
  for (Shard& shard : shards_) {
    const std::scoped_lock lock(shard.mutex);
    erase_if(shard.arrays_by_hash, [](const auto& entry) { return entry.second.expired(); });
  }
}

}  // namespace neroli
