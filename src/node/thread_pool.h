#pragma once

#include <condition_variable>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "runtime/environment.h"

namespace boost::asio {
class io_context;
}  // namespace boost::asio

namespace neroli {

enum class ThreadPriority : std::uint8_t { kNormal, kLow };

// An Executor whose completions run on `io_context`. Both functions of a task are destroyed on the
// event thread, so they may own objects that are not thread-safe.
//
// A task goes to the idle thread with the lowest index. Each thread has its own allocator arena,
// which keeps its greatest size, so the same work on more threads would take more memory.
class ThreadPool final : public Executor {
 public:
  // Threads start when they are first needed. `thread_name` has at most 15 characters.
  ThreadPool(boost::asio::io_context& io_context, std::size_t thread_count, ThreadPriority priority,
             std::string thread_name);
  ~ThreadPool() override { stop_threads(); }
  ThreadPool(const ThreadPool&) = delete;
  ThreadPool& operator=(const ThreadPool&) = delete;

  // Starts the first thread, so that no later submission fails at the system's limit on threads.
  // Throws std::system_error.
  void start_first_thread();

  void submit_work(std::function<void()> work, std::function<void()> completion) override;
  // While no other short work runs, it may start on one thread beyond `thread_count`.
  void submit_short_work(std::function<void()> work, std::function<void()> completion) override;
  // While no other work of `owner` runs, it may start on one of two threads beyond `thread_count`.
  void submit_owned_work(const void* owner, std::function<void()> work,
                         std::function<void()> completion) override;
  [[nodiscard]] std::size_t get_thread_count() const override { return thread_count_; }

  [[nodiscard]] std::uint64_t get_submitted_count() const { return submitted_count_; }
  [[nodiscard]] std::uint64_t get_completed_count() const override { return completed_count_; }

  // Waits for the work that has started, and destroys every task without its completion. Call it,
  // or the destructor, after the event loop has stopped.
  void stop_threads();

 private:
  struct Task {
    std::function<void()> work;
    std::function<void()> completion;
    bool is_short = false;
    const void* owner = nullptr;
  };

  struct Worker {
    std::condition_variable condition;
    std::optional<Task> task;  // Assigned, but not yet started.
    bool is_idle = true;
    std::thread thread;
  };

  void submit_task(Task task);
  // Assigns every task that may start to a worker.
  void dispatch_tasks();
  // Returns nullptr at the system's limit on threads, and throws if no worker exists then.
  // Precondition: mutex_ is held.
  Worker* find_or_add_idle_worker();
  // Returns tasks_.end() if no task may start. Precondition: mutex_ is held.
  std::deque<Task>::iterator find_startable_task();
  // Counts `task` as running, and removes it from the queue. Precondition: mutex_ is held.
  void assign_task(const std::deque<Task>::iterator& task, Worker& worker);
  // Returns a worker whose task has not started, or nullptr. Precondition: mutex_ is held.
  Worker* find_waking_worker(const Worker& excluded_worker);
  void run_tasks(Worker& worker);
  void run_completions();

  boost::asio::io_context& io_context_;
  std::size_t thread_count_;
  ThreadPriority priority_;
  std::string thread_name_;
  std::uint64_t submitted_count_ = 0;
  std::uint64_t completed_count_ = 0;

  std::mutex mutex_;            // Guards the members below.
  std::deque<Worker> workers_;  // Only the event thread adds to it.
  // The worker that completes thread_count_ is notified by the next one that starts a task. While
  // the event thread occupies a core, the kernel would often queue two workers on another one.
  Worker* deferred_worker_ = nullptr;
  std::deque<Task> tasks_;
  std::vector<Task> finished_tasks_;  // If not empty, a call of run_completions is posted.
  std::size_t running_task_count_ = 0;
  std::size_t running_short_task_count_ = 0;
  std::vector<const void*> running_owners_;  // One per running task.
  std::size_t queued_short_task_count_ = 0;
  std::size_t queued_owned_task_count_ = 0;
  bool is_stopping_ = false;
};

}  // namespace neroli
