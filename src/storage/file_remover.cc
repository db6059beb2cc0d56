#include "storage/file_remover.h"

#include <unistd.h>

#include <utility>

namespace neroli {

void FileRemover::remove_file(std::filesystem::path path, std::shared_ptr<void> owned_object) {
  const std::scoped_lock lock(mutex_);
  paths_.emplace_back(std::move(path), std::move(owned_object));
  condition_.notify_all();
}

void FileRemover::wait_until_idle() {
  std::unique_lock lock(mutex_);
  condition_.wait(lock, [this] { return paths_.empty(); });
}

void FileRemover::run_removals(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (condition_.wait(lock, stop_token, [this] { return !paths_.empty(); })) {
    const std::filesystem::path path = paths_.front().first;
    lock.unlock();
    ::unlink(path.c_str());
    lock.lock();
    paths_.pop_front();
    condition_.notify_all();
  }
}

}  // namespace neroli
