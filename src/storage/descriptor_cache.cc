#include "storage/descriptor_cache.h"

#include <algorithm>
#include <utility>

namespace neroli {

std::shared_ptr<const FileDescriptor> DescriptorCache::get_descriptor(
    const void* key, const std::function<std::shared_ptr<const FileDescriptor>()>& open_file) {
  Entry evicted_entry;
  std::unique_lock lock(mutex_);
  if (const auto entry = std::ranges::find(entries_, key, &Entry::key); entry != entries_.end()) {
    std::rotate(entries_.begin(), entry, entry + 1);
    return entries_.front().descriptor;
  }
  lock.unlock();
  std::shared_ptr<const FileDescriptor> descriptor = open_file();
  lock.lock();
  entries_.insert(entries_.begin(), {key, descriptor});
  if (entries_.size() > max_descriptor_count_) {
    evicted_entry = std::move(entries_.back());
    entries_.pop_back();
  }
  return descriptor;
}

void DescriptorCache::close_descriptor(const void* key) {
  Entry closed_entry;
  const std::scoped_lock lock(mutex_);
  if (const auto entry = std::ranges::find(entries_, key, &Entry::key); entry != entries_.end()) {
    closed_entry = std::move(*entry);
    entries_.erase(entry);
  }
}

}  // namespace neroli
