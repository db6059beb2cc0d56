#pragma once

#include <condition_variable>
#include <deque>
#include <filesystem>
#include <mutex>
#include <stop_token>
#include <thread>

namespace neroli {

// Unlinks files on its own thread, because that takes about 0.1 s per gigabyte. Ignores errors. Its
// destructor waits for all of them. Thread-safe.
class FileRemover {
 public:
  // Precondition: no later file gets the same `path`.
  void remove_file(std::filesystem::path path);
  void wait_until_idle();

 private:
  void run_removals(const std::stop_token& stop_token);

  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::deque<std::filesystem::path> paths_;  // The first is being removed.
  std::jthread thread_{[this](const std::stop_token& stop_token) { run_removals(stop_token); }};
};

}  // namespace neroli
