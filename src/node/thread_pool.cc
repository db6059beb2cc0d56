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
    // The count falls before the completion runs, so that a chain of tasks needs only one thread.
    --running_task_count_;
    post(io_context_, [task = std::move(task)]() mutable {
      task.work = nullptr;
      if (task.completion) task.completion();
    });
    lock.lock();
  }
}

}  // namespace neroli
