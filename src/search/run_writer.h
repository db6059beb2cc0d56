#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "search/run.h"

namespace neroli {

// Appends `keys` to `run` as chunks, of which only the last may be partial.
// Precondition: `keys` is strictly ascending and follows every key of `run`.
void append_chunks(std::span<const KeyWord> keys, std::size_t key_word_count, Run& run);

// Encodes an ascending stream of keys as runs that each have one owner and no spare capacity.
class RunWriter {
 public:
  // A run ends with the first chunk that takes its payload to `payload_size_limit`.
  // `partition_map` and `output` must outlive the writer.
  RunWriter(std::size_t key_word_count, std::size_t payload_size_limit,
            const PartitionMap& partition_map, std::vector<OwnedRun>& output)
      : key_word_count_(key_word_count),
        payload_size_limit_(payload_size_limit),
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
  void emit_run(std::uint32_t owner, Run& run);

  std::size_t key_word_count_;
  std::size_t payload_size_limit_;
  const PartitionMap& partition_map_;
  std::vector<OwnedRun>& output_;
  std::map<std::uint32_t, OpenRun> open_runs_;
};

}  // namespace neroli
