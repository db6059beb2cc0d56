#include "storage/io_threads.h"

#include <fmt/core.h>
#include <pthread.h>

#include <chrono>
#include <condition_variable>
#include <cstdint>
#include <deque>
#include <exception>
#include <mutex>
#include <system_error>
#include <thread>
#include <utility>
#include <vector>

#include "base/errors.h"

namespace neroli {
namespace {

constexpr std::chrono::seconds kShutdownTimeout{3};

thread_local const void* current_thread_owner = nullptr;

}  // namespace

struct IoThreads::Operation {
  std::function<void()> work;
  std::exception_ptr error;
  bool is_finished = false;
  std::condition_variable_any end_condition;
};

struct IoThreads::State {
  // Precondition: `lock` holds `mutex`, and the queue is not empty.
  void run_next_operation(std::unique_lock<std::mutex>& lock) {
    const std::shared_ptr<Operation> operation = std::move(queue.front());
    queue.pop_front();
    ++running_count;
    lock.unlock();
    try {
      operation->work();
    } catch (...) {
      operation->error = std::current_exception();
    }
    operation->work = nullptr;
    lock.lock();
    --running_count;
    ++finished_count;
    operation->is_finished = true;
    lock.unlock();
    operation->end_condition.notify_one();
    end_condition.notify_all();
    lock.lock();
  }

  void run_operations() {
    pthread_setname_np(pthread_self(), "neroli-io");
    current_thread_owner = this;
    std::unique_lock lock(mutex);
    while (true) {
      work_condition.wait(lock, [this] { return is_stopping || !queue.empty(); });
      if (queue.empty()) return;
      run_next_operation(lock);
    }
  }

  [[nodiscard]] std::size_t count_unfinished_work() const { return queue.size() + running_count; }

  std::size_t max_thread_count = 0;
  std::mutex mutex;  // Guards the members below, and Operation::is_finished.
  std::condition_variable work_condition;
  std::condition_variable end_condition;
  std::deque<std::shared_ptr<Operation>> queue;
  std::vector<std::thread> threads;
  std::size_t running_count = 0;
  std::uint64_t finished_count = 0;
  bool is_stopping = false;
};

IoThreads::IoThreads(std::size_t max_thread_count) : state_(std::make_shared<State>()) {
  state_->max_thread_count = max_thread_count;
}

IoThreads::~IoThreads() {
  std::unique_lock lock(state_->mutex);
  state_->is_stopping = true;
  state_->work_condition.notify_all();
  // Abandoned work can hold the last reference to the owner of this object.
  bool is_advancing = current_thread_owner != state_.get();
  while (is_advancing && state_->count_unfinished_work() > 0) {
    is_advancing = state_->end_condition.wait_for(
        lock, kShutdownTimeout,
        [this, count = state_->finished_count] { return state_->finished_count != count; });
  }
  lock.unlock();
  for (std::thread& thread : state_->threads) is_advancing ? thread.join() : thread.detach();
}

void IoThreads::submit_operation(std::shared_ptr<Operation> operation) {
  std::unique_lock lock(state_->mutex);
  state_->queue.push_back(std::move(operation));
  if (state_->threads.size() <
      std::min(state_->count_unfinished_work(), state_->max_thread_count)) {
    try {
      state_->threads.emplace_back([state = state_] { state->run_operations(); });
    } catch (const std::system_error&) {
      if (state_->threads.empty()) state_->run_next_operation(lock);
    }
  }
  lock.unlock();
  state_->work_condition.notify_one();
}

void IoThreads::post_work(std::function<void()> work) {
  auto operation = std::make_shared<Operation>();
  operation->work = std::move(work);
  submit_operation(std::move(operation));
}

void IoThreads::run_work(std::function<void()> work, const FileWaitScope& scope) {
  const auto operation = std::make_shared<Operation>();
  operation->work = std::move(work);
  submit_operation(operation);
  std::unique_lock lock(state_->mutex);
  const auto is_finished = [&] { return operation->is_finished; };
  const auto timeout = scope.get_timeout();
  if (timeout
          ? operation->end_condition.wait_for(lock, scope.get_stop_token(), *timeout, is_finished)
          : operation->end_condition.wait(lock, scope.get_stop_token(), is_finished)) {
    if (operation->error) std::rethrow_exception(std::exchange(operation->error, nullptr));
    return;
  }
  std::erase(state_->queue, operation);
  lock.unlock();
  if (!timeout) throw TaskStoppedError();
  throw StorageError(fmt::format("the disk has not responded for {} ms", timeout->count()));
}

void IoThreads::wait_until_idle() {
  std::unique_lock lock(state_->mutex);
  state_->end_condition.wait(lock, [this] { return state_->count_unfinished_work() == 0; });
}

std::size_t IoThreads::count_unfinished_work() const {
  const std::scoped_lock lock(state_->mutex);
  return state_->count_unfinished_work();
}

}  // namespace neroli
