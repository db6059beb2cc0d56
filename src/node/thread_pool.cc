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
  const std::scoped_lock lock(mutex_);
  if (workers_.empty()) find_or_add_idle_worker();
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
  std::unique_lock lock(mutex_);
  if (is_stopping_) return;
  if (task.is_short) ++queued_short_task_count_;
  if (task.owner != nullptr) ++queued_owned_task_count_;
  tasks_.push_back(std::move(task));
  lock.unlock();
  dispatch_tasks();
}

void ThreadPool::dispatch_tasks() {
  while (true) {
    std::unique_lock lock(mutex_);
    const auto task = find_startable_task();
    Worker* const worker = task == tasks_.end() ? nullptr : find_or_add_idle_worker();
    if (worker == nullptr) return;
    assign_task(task, *worker);
    if (running_task_count_ == thread_count_ && deferred_worker_ == nullptr &&
        find_waking_worker(*worker) != nullptr) {
      deferred_worker_ = worker;
      continue;
    }
    lock.unlock();
    worker->condition.notify_one();
  }
}

ThreadPool::Worker* ThreadPool::find_or_add_idle_worker() {
  const auto idle = std::ranges::find_if(workers_, &Worker::is_idle);
  if (idle != workers_.end()) return &*idle;
  Worker& worker = workers_.emplace_back();
  try {
    worker.thread = std::thread([this, &worker] { run_tasks(worker); });
  } catch (const std::system_error&) {
    workers_.pop_back();
    if (workers_.empty()) throw;
    return nullptr;
  }
  return &worker;
}

void ThreadPool::assign_task(const std::deque<Task>::iterator& task, Worker& worker) {
  ++running_task_count_;
  running_owners_.push_back(task->owner);
  if (task->owner != nullptr) --queued_owned_task_count_;
  if (task->is_short) {
    --queued_short_task_count_;
    ++running_short_task_count_;
  }
  worker.is_idle = false;
  worker.task = std::move(*task);
  tasks_.erase(task);
}

ThreadPool::Worker* ThreadPool::find_waking_worker(const Worker& excluded_worker) {
  const auto worker = std::ranges::find_if(workers_, [&](const Worker& candidate) {
    return candidate.task && &candidate != &excluded_worker;
  });
  return worker == workers_.end() ? nullptr : &*worker;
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
  for (Worker& worker : workers_) worker.condition.notify_one();
  for (Worker& worker : workers_) worker.thread.join();
  deferred_worker_ = nullptr;
  workers_.clear();
  tasks_.clear();
  finished_tasks_.clear();
}

void ThreadPool::run_tasks(Worker& worker) {
  pthread_setname_np(pthread_self(), thread_name_.c_str());
  if (priority_ == ThreadPriority::kLow) lower_thread_priority();
  std::unique_lock lock(mutex_);
  while (true) {
    worker.condition.wait(lock, [&] { return is_stopping_ || worker.task; });
    if (is_stopping_ || !worker.task) return;
    Task task = std::move(*worker.task);
    worker.task.reset();
    Worker* const deferred_worker = std::exchange(deferred_worker_, nullptr);
    lock.unlock();
    if (deferred_worker != nullptr) deferred_worker->condition.notify_one();
    task.work();
    lock.lock();
    --running_task_count_;
    running_owners_.erase(std::ranges::find(running_owners_, task.owner));
    if (task.is_short) --running_short_task_count_;
    worker.is_idle = true;
    if (const auto next = find_startable_task(); next != tasks_.end()) assign_task(next, worker);
    // A thread can take milliseconds to wake up on a virtual machine.
    if (Worker* const waking_worker = find_waking_worker(worker)) {
      std::swap(worker.task, waking_worker->task);
      std::swap(worker.is_idle, waking_worker->is_idle);
    }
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
  // The end of one task can let two start.
  dispatch_tasks();
  for (Task& task : tasks) {
    ++completed_count_;
    task.work = nullptr;
    if (task.completion) std::exchange(task.completion, nullptr)();
  }
}

}  // namespace neroli
