#include "storage/descriptor_cache.h"

#include <algorithm>
#include <utility>

namespace neroli {

std::shared_ptr<const FileDescriptor> DescriptorCache::get_descriptor(
    const void* key, const std::function<std::shared_ptr<const FileDescriptor>()>& open_file) {
  if (auto descriptor = find_descriptor(key)) return descriptor;
  std::shared_ptr<const FileDescriptor> descriptor = open_file();
  Entry evicted_entry;
  const std::scoped_lock lock(mutex_);
  entries_.insert(entries_.begin(), {key, descriptor});
  if (entries_.size() > max_descriptor_count_) {
    evicted_entry = std::move(entries_.back());
    entries_.pop_back();
  }
  return descriptor;
}

std::shared_ptr<const FileDescriptor> DescriptorCache::find_descriptor(const void* key) {
  const std::scoped_lock lock(mutex_);
  const auto entry = std::ranges::find(entries_, key, &Entry::key);
  if (entry == entries_.end()) return nullptr;
  std::rotate(entries_.begin(), entry, entry + 1);
  return entries_.front().descriptor;
}

std::shared_ptr<const FileDescriptor> DescriptorCache::take_descriptor(const void* key) {
  const std::scoped_lock lock(mutex_);
  const auto entry = std::ranges::find(entries_, key, &Entry::key);
  if (entry == entries_.end()) return nullptr;
  std::shared_ptr<const FileDescriptor> descriptor = std::move(entry->descriptor);
  entries_.erase(entry);
  return descriptor;
}

}  // namespace neroli
