#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <stop_token>
#include <string>
#include <utility>

#include "puzzle/result.h"
#include "runtime/environment.h"

namespace neroli {

class AnalysisTask;

// The analyses of one node.
struct AnalysisLoad {
  using Rank = std::pair<int, std::uint64_t>;  // The negated priority, and the order of arrival.

  // Returns true while any search takes part in rounds on this node.
  std::function<bool()> has_active_search = [] { return false; };
  std::size_t running_count = 0;
  std::size_t exclusive_count = 0;  // Those that run alone, or wait to.
  std::uint64_t started_count = 0;
  bool is_admission_closed = false;  // One runs that all new analyses and searches must wait for.
  std::uint64_t arrival_count = 0;
  std::map<Rank, AnalysisTask*> queue{};  // The large ones that wait for a thread.
  std::size_t dequeued_count = 0;         // The running ones that have come from `queue`.
};

// Runs a PuzzleAnalyzer on a node's compute threads, in slices between which other jobs run. Large
// analyses start by priority and age, one per thread. One that lacks memory beside other work
// starts again, and only small ones run beside it; if it lacks memory again, no other work starts.
// Destruction cancels it. Use it only on the event thread.
class AnalysisTask {
 public:
  struct Callbacks {
    // Exactly one of these two runs, unless the task is destroyed first. It may destroy the task.
    std::function<void(PuzzleAnalysis)> on_complete;
    std::function<void(std::string error)> on_failure;
    // Runs after the construction whenever the task becomes large or has to start again.
    std::function<void()> on_delay = [] {};
    // Must call its argument. It runs on a compute thread, and can outlast the task.
    std::function<void(const std::function<void()>&)> run_slice = [](const auto& work) { work(); };
  };

  // `environment` and `load` must outlive the task. A greater `priority` starts earlier.
  AnalysisTask(const Environment& environment, AnalysisLoad& load, std::string canonical_puzzle,
               PuzzleResult result, Callbacks callbacks, int priority = 0);
  AnalysisTask(const AnalysisTask&) = delete;
  AnalysisTask& operator=(const AnalysisTask&) = delete;
  ~AnalysisTask();

  [[nodiscard]] bool is_large() const { return is_large_; }
  [[nodiscard]] bool is_waiting() const { return state_ == nullptr; }
  // Returns true if it has failed, although it had the node's memory to itself.
  [[nodiscard]] bool lacks_memory() const { return lacks_memory_; }

 private:
  struct State;

  [[nodiscard]] bool must_yield_to_exclusive_task() const;
  [[nodiscard]] bool can_start() const;
  void start_when_admitted();
  void schedule_admission(Duration delay);
  void wake_first_queued_task();
  void release_state();
  void submit_slice();
  void finish_slice();

  const Environment& environment_;
  AnalysisLoad& load_;
  std::string canonical_puzzle_;
  PuzzleResult result_;
  Callbacks callbacks_;
  AnalysisLoad::Rank rank_;
  std::stop_source stop_source_;
  std::shared_ptr<State> state_;  // Null while it waits.
  bool is_large_;
  int slice_count_ = 0;
  bool is_dequeued_ = false;  // It counts in load_.dequeued_count.
  bool lacks_memory_ = false;
  bool is_exclusive_ = false;
  bool closes_admission_ = false;
  std::uint64_t sole_started_count_ = 0;  // load_.started_count, if it has started alone.
  std::unique_ptr<Timer> admission_timer_;
};

}  // namespace neroli
