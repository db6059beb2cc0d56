#pragma once

#include <condition_variable>
#include <deque>
#include <filesystem>
#include <memory>
#include <mutex>
#include <stop_token>
#include <thread>
#include <utility>

namespace neroli {

// Unlinks files on its own thread, because that takes about 0.1 s per gigabyte. Ignores errors. Its
// destructor waits for all of them. Thread-safe.
class FileRemover {
 public:
  // Holds `owned_object` until the file is unlinked. Precondition: no later file gets that `path`.
  void remove_file(std::filesystem::path path, std::shared_ptr<void> owned_object);
  void wait_until_idle();

 private:
  void run_removals(const std::stop_token& stop_token);

  std::mutex mutex_;
  std::condition_variable_any condition_;
  // The first is being removed.
  std::deque<std::pair<std::filesystem::path, std::shared_ptr<void>>> paths_;
  std::jthread thread_{[this](const std::stop_token& stop_token) { run_removals(stop_token); }};
};

}  // namespace neroli
