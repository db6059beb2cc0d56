#include "node/thread_pool.h"

#include <pthread.h>

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <system_error>
#include <utility>

#include "node/process.h"

namespace neroli {
namespace {

// The tasks that can run beyond thread_count, apart from one short task.
constexpr std::size_t kMaxAdditionalOwnerCount = 2;

}  // namespace

ThreadPool::ThreadPool(boost::asio::io_context& io_context, std::size_t thread_count,
                       ThreadPriority priority, std::string thread_name)
    : io_context_(io_context),
      thread_count_(thread_count),
      priority_(priority),
      thread_name_(std::move(thread_name)) {}

void ThreadPool::start_first_thread() {
  if (threads_.empty()) threads_.emplace_back([this] { run_tasks(); });
}

void ThreadPool::submit_work(std::function<void()> work, std::function<void()> completion) {
  submit_task({.work = std::move(work), .completion = std::move(completion)});
}

void ThreadPool::submit_short_work(std::function<void()> work, std::function<void()> completion) {
  submit_task({.work = std::move(work), .completion = std::move(completion), .is_short = true});
}

void ThreadPool::submit_owned_work(const void* owner, std::function<void()> work,
                                   std::function<void()> completion) {
  submit_task({.work = std::move(work), .completion = std::move(completion), .owner = owner});
}

void ThreadPool::submit_task(Task task) {
  ++submitted_count_;
  const std::size_t max_thread_count =
      thread_count_ + (task.is_short || task.owner != nullptr ? kMaxAdditionalOwnerCount + 1 : 0);
  std::unique_lock lock(mutex_);
  if (is_stopping_) return;
  if (task.is_short) ++queued_short_task_count_;
  if (task.owner != nullptr) ++queued_owned_task_count_;
  tasks_.push_back(std::move(task));
  const std::size_t unfinished_count = tasks_.size() + running_task_count_;
  const bool can_start = find_startable_task() != tasks_.end();
  lock.unlock();
  if (threads_.size() < std::min(unfinished_count, max_thread_count)) {
    try {
      threads_.emplace_back([this] { run_tasks(); });
    } catch (const std::system_error&) {
      // At the system's limit on threads, the existing ones run the task.
      if (threads_.empty()) throw;
    }
  }
  if (can_start) condition_.notify_one();
}

std::deque<ThreadPool::Task>::iterator ThreadPool::find_startable_task() {
  if (running_task_count_ < thread_count_) return tasks_.begin();
  if (running_short_task_count_ == 0 && queued_short_task_count_ > 0) {
    return std::ranges::find_if(tasks_, &Task::is_short);
  }
  if (running_task_count_ >= thread_count_ + kMaxAdditionalOwnerCount ||
      queued_owned_task_count_ == 0)
    return tasks_.end();
  return std::ranges::find_if(tasks_, [this](const Task& task) {
    return task.owner != nullptr && std::ranges::count(running_owners_, task.owner) == 0;
  });
}

void ThreadPool::stop_threads() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  condition_.notify_all();
  for (std::thread& thread : threads_) thread.join();
  threads_.clear();
  tasks_.clear();
  finished_tasks_.clear();
}

void ThreadPool::run_tasks() {
  pthread_setname_np(pthread_self(), thread_name_.c_str());
  if (priority_ == ThreadPriority::kLow) lower_thread_priority();
  std::unique_lock lock(mutex_);
  while (true) {
    condition_.wait(lock, [this] { return is_stopping_ || find_startable_task() != tasks_.end(); });
    if (is_stopping_) return;
    const auto next_task = find_startable_task();
    Task task = std::move(*next_task);
    tasks_.erase(next_task);
    ++running_task_count_;
    running_owners_.push_back(task.owner);
    if (task.owner != nullptr) --queued_owned_task_count_;
    if (task.is_short) {
      --queued_short_task_count_;
      ++running_short_task_count_;
    }
    // Below thread_count_, submit_task has already woken a thread for each task.
    if (running_task_count_ >= thread_count_ && find_startable_task() != tasks_.end()) {
      condition_.notify_one();
    }
    lock.unlock();
    task.work();
    lock.lock();
    --running_task_count_;
    running_owners_.erase(std::ranges::find(running_owners_, task.owner));
    if (task.is_short) --running_short_task_count_;
    finished_tasks_.push_back(std::move(task));
    if (finished_tasks_.size() == 1) {
      lock.unlock();
      post(io_context_, [this] { run_completions(); });
      lock.lock();
    }
  }
}

void ThreadPool::run_completions() {
  std::unique_lock lock(mutex_);
  std::vector<Task> tasks = std::exchange(finished_tasks_, {});
  lock.unlock();
  for (Task& task : tasks) {
    ++completed_count_;
    task.work = nullptr;
    if (task.completion) std::exchange(task.completion, nullptr)();
  }
}

}  // namespace neroli
