#pragma once

#include <cstdint>
#include <map>
#include <mutex>

namespace neroli {

// One value per level of a BoundFamily, computed when it is first needed. Thread-safe.
template <typename Value>
class LevelCache {
 public:
  // The result is valid as long as the cache.
  const Value& get_value(std::uint32_t level, const auto& compute_value) const {
    const std::scoped_lock lock(mutex_);
    if (!values_.contains(level)) values_.emplace(level, compute_value());
    return values_.at(level);
  }

 private:
  mutable std::mutex mutex_;
  mutable std::map<std::uint32_t, Value> values_;
};

}  // namespace neroli
