#pragma once

#include <functional>
#include <memory>
#include <stop_token>
#include <string>

#include "puzzle/result.h"
#include "runtime/environment.h"

namespace neroli {

// Runs a PuzzleAnalyzer on a node's compute threads, in slices between which other jobs run.
// Destruction cancels it. Use it only on the event thread.
class AnalysisTask {
 public:
  // Exactly one runs, unless the task is destroyed first. It may destroy the task.
  struct Callbacks {
    std::function<void(PuzzleAnalysis)> on_complete;
    std::function<void(std::string error)> on_failure;
  };

  AnalysisTask(const Environment& environment, std::string canonical_puzzle, PuzzleResult result,
               Callbacks callbacks);
  AnalysisTask(const AnalysisTask&) = delete;
  AnalysisTask& operator=(const AnalysisTask&) = delete;
  ~AnalysisTask() { stop_source_.request_stop(); }

 private:
  std::stop_source stop_source_;
};

}  // namespace neroli
