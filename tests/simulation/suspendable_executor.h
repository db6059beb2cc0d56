#pragma once

#include <functional>
#include <utility>
#include <vector>

#include "runtime/environment.h"

namespace neroli::simulation {

// Forwards work to `target`, in order. While suspended it queues new work, like a hung disk.
class SuspendableExecutor final : public Executor {
 public:
  explicit SuspendableExecutor(Executor& target) : target_(target) {}

  void suspend_work() { is_suspended_ = true; }

  void resume_work() {
    is_suspended_ = false;
    for (auto& [work, completion] : std::exchange(queue_, {})) {
      target_.submit_work(std::move(work), std::move(completion));
    }
  }

  void submit_work(std::function<void()> work, std::function<void()> completion) override {
    queue_.emplace_back(std::move(work), std::move(completion));
    if (!is_suspended_) resume_work();
  }

  [[nodiscard]] std::size_t get_thread_count() const override { return target_.get_thread_count(); }
  [[nodiscard]] std::uint64_t get_completed_count() const override {
    return target_.get_completed_count();
  }

 private:
  Executor& target_;
  bool is_suspended_ = false;
  std::vector<std::pair<std::function<void()>, std::function<void()>>> queue_;
};

}  // namespace neroli::simulation
