#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "search/moves/group/zone_set.h"

namespace neroli {

// The results of recent path searches. A result depends only on the group's placement and on the
// zones that its search has tested, so it holds in every position that agrees in those.
template <std::size_t kWordCount>
class MoveCache {
 public:
  using Zones = ZoneSet<kWordCount>;

  static constexpr std::size_t kMaxMoveCount = 11;

  struct Entry {
    std::uint64_t group_id = 0;  // Identifies the members and their anchors. 0 if unused.
    Zones tested_zones;
    Zones blocked_zones;  // Those of them that are obstacles.
    std::uint16_t move_count = 0;
    std::array<std::int16_t, kMaxMoveCount> distances{};
  };

  [[nodiscard]] const Entry* find_entry(std::uint64_t group_id, const Zones& obstacles) const {
    for (const Entry& entry : buckets_[get_bucket_index(group_id)]) {
      if (entry.group_id == group_id && (obstacles & entry.tested_zones) == entry.blocked_zones)
        return &entry;
    }
    return nullptr;
  }

  // Evicts the oldest entry of its bucket.
  void insert_entry(const Entry& entry) {
    Bucket& bucket = buckets_[get_bucket_index(entry.group_id)];
    std::shift_right(bucket.begin(), bucket.end(), 1);
    bucket.front() = entry;
  }

 private:
  using Bucket = std::array<Entry, 8>;
  static constexpr std::size_t kBucketCount = std::bit_floor((256 << 10) / sizeof(Bucket));

  static std::size_t get_bucket_index(std::uint64_t group_id) {
    return (group_id * 0x9E3779B97F4A7C15) >> (64 - std::countr_zero(kBucketCount));
  }

  std::vector<Bucket> buckets_{kBucketCount};
};

}  // namespace neroli
