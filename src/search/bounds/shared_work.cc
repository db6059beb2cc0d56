#include "search/bounds/shared_work.h"

#include <utility>

namespace neroli {
namespace {

// Calls `function` while `lock` is released. Returns its exception, if any.
std::exception_ptr call_unlocked(std::unique_lock<std::mutex>& lock, const auto& function) {
  std::exception_ptr error;
  lock.unlock();
  try {
    function();
  } catch (...) {
    error = std::current_exception();
  }
  lock.lock();
  return error;
}

}  // namespace

void SharedWork::run_once(const std::function<void(const ParallelContext&)>& work,
                          std::size_t thread_count, const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  if (!std::exchange(has_started_, true)) {
    stop_token_ = stop_token;
    work_error_ = call_unlocked(lock, [&] {
      work({thread_count, std::bind_front(&SharedWork::run_parts, this), stop_token});
    });
    has_ended_ = true;
    condition_.notify_all();
  }
  while (!has_ended_) {
    run_available_parts(lock);
    condition_.wait(lock, [this] { return has_ended_ || started_part_count_ < part_count_; });
  }
  if (work_error_) std::rethrow_exception(work_error_);
}

bool SharedWork::has_ended() const {
  const std::scoped_lock lock(mutex_);
  return has_ended_;
}

void SharedWork::run_parts(std::size_t part_count, const ParallelContext::PartFunction& run_part) {
  std::unique_lock lock(mutex_);
  run_part_ = &run_part;
  part_count_ = part_count;
  started_part_count_ = 0;
  if (part_count > 1) condition_.notify_all();
  run_available_parts(lock);
  condition_.wait(lock, [this] { return running_part_count_ == 0; });
  if (part_error_) std::rethrow_exception(std::exchange(part_error_, nullptr));
}

void SharedWork::run_available_parts(std::unique_lock<std::mutex>& lock) {
  while (started_part_count_ < part_count_) {
    const std::size_t index = started_part_count_++;
    ++running_part_count_;
    const std::exception_ptr error = call_unlocked(lock, [&] {
      if (stop_token_.stop_requested()) throw TaskStoppedError();
      (*run_part_)(index);
    });
    if (error && !part_error_) {
      part_error_ = error;
      started_part_count_ = part_count_;
    }
    if (--running_part_count_ == 0 && started_part_count_ == part_count_) condition_.notify_all();
  }
}

}  // namespace neroli
