#pragma once

#include <stop_token>
#include <utility>

#include "base/errors.h"

namespace neroli {

inline void throw_if_stopped(const std::stop_token& stop_token) {
  if (stop_token.stop_requested()) throw TaskStoppedError();
}

// While it exists, the code on this thread works for the task of `stop_token`. Tables and queries
// that many tasks share thus need no token of their own. A nested scope replaces the outer one.
class StopScope {
 public:
  explicit StopScope(std::stop_token stop_token = {}) : stop_token_(std::move(stop_token)) {}
  StopScope(const StopScope&) = delete;
  StopScope& operator=(const StopScope&) = delete;
  ~StopScope() { current_scope = outer_scope_; }

  // Returns an empty token if this thread has no scope.
  static std::stop_token get_current_token() {
    return current_scope == nullptr ? std::stop_token() : current_scope->stop_token_;
  }
  // Throws TaskStoppedError if this thread's task has been stopped.
  static void check_stop() {
    if (current_scope != nullptr) throw_if_stopped(current_scope->stop_token_);
  }

  [[nodiscard]] const std::stop_token& get_stop_token() const { return stop_token_; }

 private:
  static inline thread_local const StopScope* current_scope = nullptr;

  std::stop_token stop_token_;
  const StopScope* outer_scope_ = std::exchange(current_scope, this);
};

}  // namespace neroli
