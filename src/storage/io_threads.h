#pragma once

#include <cstddef>
#include <functional>
#include <memory>

#include "runtime/file_wait.h"

namespace neroli {

// Runs system calls that a hung disk can block, in submission order, on threads that start when
// they are needed. At the system's limit on threads, the caller runs them. Thread-safe.
class IoThreads {
 public:
  explicit IoThreads(std::size_t max_thread_count);
  IoThreads(const IoThreads&) = delete;
  IoThreads& operator=(const IoThreads&) = delete;
  // Waits for all work, unless none ends for a few seconds.
  ~IoThreads();

  // Precondition: `work` does not throw.
  void post_work(std::function<void()> work);
  // Waits for `work` as long as `scope` allows, and rethrows its exception. Work that has started
  // by then continues, so it must own what it uses.
  void run_work(std::function<void()> work, const FileWaitScope& scope);
  void wait_until_idle();
  // Counts the queued and the running work.
  [[nodiscard]] std::size_t count_unfinished_work() const;

 private:
  struct Operation;
  struct State;

  void submit_operation(std::shared_ptr<Operation> operation);

  std::shared_ptr<State> state_;  // The threads share it.
};

}  // namespace neroli
