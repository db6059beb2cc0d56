#include "design/generation/attempt_round.h"

#include <algorithm>
#include <atomic>
#include <mutex>
#include <utility>

#include "base/parallel.h"

namespace neroli {

std::vector<Cards> run_attempt_round(const AttemptRound& round, const GeneratorOptions& options) {
  const std::size_t task_count = round.search_count * round.attempts_per_search;
  std::atomic<std::size_t> next_thread_index = 0;
  std::atomic<std::size_t> next_task_index = 0;
  std::mutex mutex;  // Guards the four variables below.
  std::vector<Cards> results(round.search_count);
  std::vector<std::size_t> successful_tasks(round.search_count, task_count);
  std::vector<std::size_t> running_tasks(std::min(options.thread_count, task_count));
  std::vector<std::stop_source> attempt_stops(running_tasks.size());

  std::stop_source stop_source;
  const std::stop_callback forward_stop(options.stop_token, [&] { stop_source.request_stop(); });
  run_in_parallel(running_tasks.size(), stop_source, [&] {
    const std::size_t thread_index = next_thread_index++;
    for (std::size_t task = 0; (task = next_task_index++) < task_count;) {
      const std::size_t search_index = task % round.search_count;
      std::stop_source attempt_stop;
      const std::stop_callback stop_attempt(stop_source.get_token(),
                                            [&] { attempt_stop.request_stop(); });
      std::unique_lock lock(mutex);
      if (stop_source.stop_requested()) return;
      if (successful_tasks[search_index] < task) continue;
      running_tasks[thread_index] = task;
      attempt_stops[thread_index] = attempt_stop;
      lock.unlock();

      std::seed_seq seeds{options.seed, options.seed >> 32, round.round_index, task};
      std::mt19937_64 random(seeds);
      Cards cards = options.run_attempt(thread_index, round.create_attempt(search_index, random),
                                        attempt_stop.get_token());

      lock.lock();
      if (successful_tasks[search_index] < task || !round.is_successful(cards)) continue;
      results[search_index] = std::move(cards);
      successful_tasks[search_index] = task;
      for (std::size_t index = 0; index < running_tasks.size(); ++index) {
        if (running_tasks[index] > task &&
            running_tasks[index] % round.search_count == search_index)
          attempt_stops[index].request_stop();
      }
    }
  });
  return results;
}

}  // namespace neroli
