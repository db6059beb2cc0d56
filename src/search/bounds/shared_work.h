#pragma once

#include <condition_variable>
#include <cstddef>
#include <exception>
#include <functional>
#include <mutex>
#include <stop_token>

#include "search/bounds/lower_bound.h"

namespace neroli {

// Runs one function on the threads of any number of tasks, without starting a thread. A single
// task suffices, so no task waits for one that has not started. Thread-safe.
class SharedWork {
 public:
  // The first caller runs `work`, and the others run the parts that it passes to run_parts. Every
  // call returns once `work` has ended, or throws its exception. All callers must have the same
  // `stop_token`.
  void run_once(const std::function<void(const ParallelContext&)>& work, std::size_t thread_count,
                const std::stop_token& stop_token);

  [[nodiscard]] bool has_ended() const;

 private:
  void run_parts(std::size_t part_count, const ParallelContext::PartFunction& run_part);
  // Returns once no part is left to start. `lock` holds mutex_ before and after the call.
  void run_available_parts(std::unique_lock<std::mutex>& lock);

  mutable std::mutex mutex_;
  std::condition_variable condition_;
  bool has_started_ = false;
  bool has_ended_ = false;
  std::stop_token stop_token_;
  std::exception_ptr work_error_;
  // The rest describes the current call of run_parts.
  const ParallelContext::PartFunction* run_part_ = nullptr;
  std::size_t part_count_ = 0;
  std::size_t started_part_count_ = 0;
  std::size_t running_part_count_ = 0;
  std::exception_ptr part_error_;
};

}  // namespace neroli
