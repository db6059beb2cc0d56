#include "node/thread_pool.h"

#include <pthread.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <utility>

#include "node/process.h"

namespace neroli {

ThreadPool::ThreadPool(boost::asio::io_context& io_context, std::size_t thread_count,
                       ThreadPriority priority, std::string thread_name)
    : io_context_(io_context),
      thread_count_(thread_count),
      priority_(priority),
      thread_name_(std::move(thread_name)) {}

void ThreadPool::submit_work(std::function<void()> work, std::function<void()> completion) {
  ++submitted_count_;
  std::unique_lock lock(mutex_);
  if (is_stopping_) return;
  tasks_.push_back({.work = std::move(work), .completion = std::move(completion)});
  const std::size_t unfinished_count = tasks_.size() + running_task_count_;
  lock.unlock();
  if (threads_.size() < std::min(unfinished_count, thread_count_)) {
    threads_.emplace_back([this] { run_tasks(); });
  }
  condition_.notify_one();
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
    condition_.wait(lock, [this] { return is_stopping_ || !tasks_.empty(); });
    if (is_stopping_) return;
    Task task = std::move(tasks_.front());
    tasks_.pop_front();
    ++running_task_count_;
    lock.unlock();
    task.work();
    lock.lock();
    --running_task_count_;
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
    task.work = nullptr;
    if (task.completion) std::exchange(task.completion, nullptr)();
  }
}

}  // namespace neroli
