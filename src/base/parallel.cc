#include "base/parallel.h"

#include <future>
#include <vector>

namespace neroli {

void run_in_parallel(std::size_t thread_count, std::stop_source& stop_source,
                     const std::function<void()>& work) {
  const auto stop_on_exception = [&](const std::function<void()>& function) {
    try {
      function();
    } catch (...) {
      stop_source.request_stop();
      throw;
    }
  };
  std::vector<std::future<void>> futures(thread_count);
  stop_on_exception([&] {
    for (auto& future : futures) future = std::async(std::launch::async, stop_on_exception, work);
  });
  for (auto& future : futures) future.get();
}

}  // namespace neroli
