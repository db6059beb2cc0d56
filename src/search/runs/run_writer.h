#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <map>
#include <span>
#include <vector>

#include "search/keys/key_array.h"
#include "search/runs/run.h"

namespace neroli {

inline constexpr std::size_t kRunPayloadSizeLimit = 240 << 10;

struct RunLimits {
  // A run ends with the first chunk that takes its payload to this size.
  std::size_t payload_size = std::numeric_limits<std::size_t>::max();
  // A chunk of at least 8 keys ends before a larger difference between consecutive prefixes, so
  // that readers of the prefixes in between need not decode it.
  KeyWord prefix_gap = std::numeric_limits<KeyWord>::max();
};

// Appends `keys` to `run` as chunks; RunLimits describes `prefix_gap_limit`.
// Precondition: `keys` is strictly ascending and follows every key of `run`.
void append_chunks(std::span<const KeyWord> keys, std::size_t key_word_count,
                   KeyWord prefix_gap_limit, Run& run);

// Returns a copy of `run` without spare capacity, and empties `run`, which keeps its capacity.
Run take_run(Run& run);

// Calls visit(owner, range_keys) for each range of `partition_map` that has some of the ascending
// `keys`.
void visit_owned_keys(std::span<const KeyWord> keys, std::size_t key_word_count,
                      const PartitionMap& partition_map, const auto& visit) {
  const std::vector<KeyWord>& first_prefixes = partition_map.first_prefixes;
  auto next_range = first_prefixes.begin();
  while (!keys.empty()) {
    next_range = std::upper_bound(next_range, first_prefixes.end(), keys[key_word_count - 1]);
    const KeyWord last_prefix = next_range == first_prefixes.end() ? kMaxPrefix : *next_range - 1;
    const std::size_t word_count = count_words_up_to(keys, key_word_count, last_prefix);
    visit(partition_map.owners[next_range - first_prefixes.begin() - 1], keys.first(word_count));
    keys = keys.subspan(word_count);
  }
}

// Encodes an ascending stream of keys as runs that each have one owner and no spare capacity.
class RunWriter {
 public:
  // `partition_map` and `output` must outlive the writer.
  RunWriter(std::size_t key_word_count, RunLimits limits, const PartitionMap& partition_map,
            std::vector<OwnedRun>& output)
      : key_word_count_(key_word_count),
        limits_(limits),
        partition_map_(partition_map),
        output_(output) {}

  // Precondition: `keys` is strictly ascending and follows every key since the last finish_runs.
  void append_keys(std::span<const KeyWord> keys);

  // Moves the open runs to the output, in ascending order of their owners.
  void finish_runs();

 private:
  struct OpenRun {
    Run run;
    std::vector<KeyWord> pending_keys;  // Less than one chunk.
  };

  void append_owned_keys(std::uint32_t owner, std::span<const KeyWord> keys);
  void write_chunk(std::uint32_t owner, std::span<const KeyWord> keys, Run& run);

  std::size_t key_word_count_;
  RunLimits limits_;
  const PartitionMap& partition_map_;
  std::vector<OwnedRun>& output_;
  std::map<std::uint32_t, OpenRun> open_runs_;
};

}  // namespace neroli
