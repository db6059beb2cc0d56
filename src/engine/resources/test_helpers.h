#pragma once

#include <cstddef>
#include <memory>
#include <vector>

#include "engine/resources/run_store.h"
#include "testing/simulation/disk.h"

namespace neroli {

// Returns the one-word keys first, first + stride, and so on.
inline std::vector<KeyWord> create_keys(KeyWord first, std::size_t key_count, KeyWord stride = 1) {
  std::vector<KeyWord> keys(key_count);
  for (std::size_t index = 0; index < key_count; ++index) keys[index] = first + index * stride;
  return keys;
}

inline std::vector<KeyWord> decode_keys(const RunSlice& slice) {
  std::vector<KeyWord> keys;
  decode_slice(slice, 1, keys);
  return keys;
}

// A RunStore on a simulated disk. It must outlive its runs.
struct TestRunStore {
  explicit TestRunStore(std::uint64_t byte_limit = simulation::Disk::kUnlimitedCapacity)
      : store(*file_system, MemoryAccountant(), {.spill_bytes = byte_limit}) {}

  std::shared_ptr<StoredRun> add_keys(const std::vector<KeyWord>& keys) {
    return store.add_run(encode_run(keys, 1));
  }

  simulation::Disk disk;
  std::unique_ptr<FileSystem> file_system = disk.mount_file_system();
  RunStore store;
};

}  // namespace neroli
