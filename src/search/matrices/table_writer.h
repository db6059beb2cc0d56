#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <mutex>
#include <span>
#include <vector>

#include "base/errors.h"
#include "search/matrices/band_tables.h"

namespace neroli {

// Bounds the memory of one band's construction. A process builds only one large band at a time.
class TableLimit {
 public:
  // A builder holds each part of a band's tables up to three times.
  // `charge_bytes` receives that size as the parts of a large band grow.
  explicit TableLimit(std::size_t max_builder_bytes,
                      std::function<void(std::size_t)> charge_bytes = nullptr)
      : max_part_bytes_(max_builder_bytes / 3), charge_bytes_(std::move(charge_bytes)) {}

  // Both can block, and throw RepresentationError.
  void admit_part(std::size_t byte_count) {
    require_fit(byte_count, max_part_bytes_);
    admit_bytes(3 * byte_count);
  }
  // `byte_count` is the size of all parts and their copies.
  void admit_bytes(std::size_t byte_count) {
    constexpr std::size_t kLargeBandDivisor = 16;
    static std::mutex large_band_mutex;
    require_fit(byte_count, 3 * max_part_bytes_);
    if (byte_count > 3 * max_part_bytes_ / kLargeBandDivisor && !lock_)
      lock_ = std::unique_lock(large_band_mutex);
    if (charge_bytes_ && lock_) charge_bytes_(byte_count);
  }

  [[nodiscard]] bool is_large_band() const { return lock_.owns_lock(); }

  // Clears `values`. Only a small band leaves their memory to its further parts and to the next.
  template <typename Value>
  void clear_values(std::vector<Value>& values) const {
    values.clear();
    if (is_large_band()) std::vector<Value>().swap(values);
  }

 private:
  static void require_fit(std::size_t byte_count, std::size_t max_bytes) {
    if (byte_count > max_bytes)
      throw RepresentationError("bit matrices cannot hold the tables of one band at this --memory",
                                RepresentationLimit::kMemory);
  }

  std::size_t max_part_bytes_;
  std::function<void(std::size_t)> charge_bytes_;
  std::unique_lock<std::mutex> lock_;
};

// Appends zeros to tables.words, and returns their offset.
inline TableOffset allocate_words(BandTables& tables, std::size_t word_count) {
  tables.words.resize(tables.words.size() + word_count);
  return tables.words.size() - word_count;
}

// Appends the bytes of `values` in the same way.
template <typename Values>
TableOffset append_array(BandTables& tables, const Values& values) {
  const auto bytes = std::as_bytes(std::span(values));
  const TableOffset offset = allocate_words(tables, (bytes.size() + 3) / 4);
  std::ranges::copy(bytes, reinterpret_cast<std::byte*>(tables.words.data() + offset));
  return offset;
}

}  // namespace neroli
