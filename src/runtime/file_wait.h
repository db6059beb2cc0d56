#pragma once

#include <chrono>
#include <optional>
#include <stop_token>
#include <utility>

#include "base/stop_scope.h"

namespace neroli {

// While it exists, this thread does not stay in a read, an append or the creation of a temporary
// file when the disk hangs. The call throws TaskStoppedError after a stop request, and StorageError
// if it or any other operation has taken `timeout`. The operation can still take effect later.
// It is also a StopScope. A nested scope replaces the outer one.
class FileWaitScope {
 public:
  using Timeout = std::chrono::milliseconds;
  // For evictions. They hold locks that the tasks of all jobs need.
  static constexpr Timeout kEvictionTimeout{1000};

  explicit FileWaitScope(std::stop_token stop_token) : stop_scope_(std::move(stop_token)) {}
  explicit FileWaitScope(Timeout timeout) : timeout_(timeout) {}
  FileWaitScope(const FileWaitScope&) = delete;
  FileWaitScope& operator=(const FileWaitScope&) = delete;
  ~FileWaitScope() { current_scope = outer_scope_; }

  // Returns null if this thread has no scope.
  static const FileWaitScope* find_current_scope() { return current_scope; }

  [[nodiscard]] const std::stop_token& get_stop_token() const {
    return stop_scope_.get_stop_token();
  }
  [[nodiscard]] std::optional<Timeout> get_timeout() const { return timeout_; }

 private:
  static inline thread_local const FileWaitScope* current_scope = nullptr;

  StopScope stop_scope_;
  std::optional<Timeout> timeout_;
  const FileWaitScope* outer_scope_ = std::exchange(current_scope, this);
};

}  // namespace neroli
