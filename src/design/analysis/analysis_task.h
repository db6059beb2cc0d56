#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <stop_token>
#include <string>

#include "jobs/admission_queue.h"
#include "puzzle/result.h"
#include "runtime/environment.h"

namespace neroli {

// Runs a PuzzleAnalyzer on a node's compute threads, in slices between which other jobs run. A
// large one waits for the node's AdmissionQueue. One that lacks memory starts again, and then
// demands the whole node. One that the queue pauses also starts again. Destruction cancels it. Use
// it only on the event thread.
class AnalysisTask {
 public:
  struct Callbacks {
    // Exactly one of these two runs, unless the task is destroyed first. It may destroy the task.
    std::function<void(PuzzleAnalysis)> on_complete;
    std::function<void(std::string error)> on_failure;
    // Runs whenever the task needs a grant, possibly inside the constructor.
    std::function<void()> on_claim = [] {};
    // Must call its argument. It runs on a compute thread, and can outlast the task.
    std::function<void(const std::function<void()>&)> run_slice = [](const auto& work) { work(); };
  };

  // `environment` and `queue` must outlive the task.
  AnalysisTask(const Environment& environment, AdmissionQueue& queue, const JobRank& rank,
               std::string canonical_puzzle, PuzzleResult result, Callbacks callbacks);
  AnalysisTask(const AnalysisTask&) = delete;
  AnalysisTask& operator=(const AnalysisTask&) = delete;
  ~AnalysisTask() { stop_source_.request_stop(); }

  [[nodiscard]] bool is_waiting() const { return claim_.is_waiting(); }
  // Returns true if it has failed, although it had the node's memory to itself.
  [[nodiscard]] bool lacks_memory() const { return lacks_memory_; }

 private:
  struct State;

  // Continues the analysis in `phase` if that is granted at once. Otherwise it starts again later.
  void enter_phase(JobPhase phase);
  void submit_slice();
  void finish_slice();

  const Environment& environment_;
  const AdmissionQueue& queue_;
  AdmissionClaim claim_;  // Released while the analysis is small.
  std::string canonical_puzzle_;
  PuzzleResult result_;
  Callbacks callbacks_;
  std::stop_source stop_source_;
  std::shared_ptr<State> state_;  // Null while it waits.
  int slice_count_ = 0;
  bool must_pause_ = false;
  bool lacks_memory_ = false;
};

}  // namespace neroli
