#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "storage/file_descriptor.h"

namespace neroli {

// Keeps the descriptors of the most recently used files open. Thread-safe.
class DescriptorCache {
 public:
  explicit DescriptorCache(std::size_t max_descriptor_count)
      : max_descriptor_count_(max_descriptor_count) {}

  // Calls `open_file` unless `key` is cached. The result stays open while the caller holds it.
  // Precondition: no other call with `key` is running.
  std::shared_ptr<const FileDescriptor> get_descriptor(
      const void* key, const std::function<std::shared_ptr<const FileDescriptor>()>& open_file);
  // Both return null unless `key` is cached.
  std::shared_ptr<const FileDescriptor> find_descriptor(const void* key);
  std::shared_ptr<const FileDescriptor> take_descriptor(const void* key);

 private:
  struct Entry {
    const void* key = nullptr;
    std::shared_ptr<const FileDescriptor> descriptor;
  };

  std::size_t max_descriptor_count_;
  std::mutex mutex_;            // Never held during a system call.
  std::vector<Entry> entries_;  // The most recently used is first.
};

}  // namespace neroli
