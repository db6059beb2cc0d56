#pragma once

#include <cstddef>
#include <functional>
#include <stop_token>

namespace neroli {

// Runs `work` on each of `thread_count` new threads, and waits for them. An exception requests a
// stop of `stop_source`, and is rethrown once every thread has ended.
void run_in_parallel(std::size_t thread_count, std::stop_source& stop_source,
                     const std::function<void()>& work);

}  // namespace neroli
