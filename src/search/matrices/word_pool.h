#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "base/memory_accountant.h"

namespace neroli {

// An immutable array that a WordPool has returned, or none.
struct SharedWords {
  [[nodiscard]] std::span<const std::uint32_t> get_words() const { return {data.get(), size}; }

  std::shared_ptr<const std::uint32_t> data;
  std::uint32_t size = 0;
};

// Stores equal arrays once, for as long as any SharedWords refers to them. Thread-safe.
class WordPool {
 public:
  // The arrays count against `accountant`, even beyond its capacity.
  explicit WordPool(MemoryAccountant accountant = MemoryAccountant())
      : accountant_(std::move(accountant)) {}

  // The result may outlive the pool.
  SharedWords share_words(std::span<const std::uint32_t> words);
  // Frees the index entries of the arrays that no longer exist.
  void remove_expired_entries();

 private:
  struct Array {
    std::vector<std::uint32_t> words;
    MemoryReservation memory;
  };
  struct alignas(64) Shard {
    std::mutex mutex;
    boost::unordered_flat_map<std::size_t, std::weak_ptr<const Array>> arrays_by_hash;
  };

  std::array<Shard, 64> shards_;
  MemoryAccountant accountant_;
};

}  // namespace neroli
