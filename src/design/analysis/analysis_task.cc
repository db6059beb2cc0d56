#include "design/analysis/analysis_task.h"

#include <optional>
#include <utility>

#include "design/analysis/puzzle_analyzer.h"
#include "puzzle/canonical_form.h"

namespace neroli {
namespace {

constexpr std::uint64_t kPositionsPerSlice = 200'000;

// One slice owns it at a time.
struct AnalysisState {
  std::string canonical_puzzle;
  PuzzleResult result;
  LocalSearchLimits limits;
  AnalysisTask::Callbacks callbacks;
  std::optional<PuzzleAnalyzer> analyzer{};
  std::optional<PuzzleAnalysis> analysis{};
  std::string error{};
};

void run_slice(AnalysisState& state) {
  try {
    if (!state.analyzer) {
      state.analyzer.emplace(deserialize_puzzle(state.canonical_puzzle), state.result,
                             state.limits);
    }
    state.analysis = state.analyzer->continue_analysis(kPositionsPerSlice);
  } catch (const std::exception& error) {
    state.error = error.what();
  }
}

void submit_slice(Executor& executor, const std::shared_ptr<AnalysisState>& state) {
  const auto finish_slice = [&executor, state] {
    if (state->limits.stop_token.stop_requested()) return;
    if (state->analysis) return state->callbacks.on_complete(std::move(*state->analysis));
    if (!state->error.empty()) return state->callbacks.on_failure(std::move(state->error));
    submit_slice(executor, state);
  };
  const auto work = [state] { run_slice(*state); };
  if (!state->analyzer && state->result.reachable_positions <= kPositionsPerSlice) {
    executor.submit_short_work(work, finish_slice);
  } else {
    executor.submit_work(work, finish_slice);
  }
}

}  // namespace

AnalysisTask::AnalysisTask(const Environment& environment, std::string canonical_puzzle,
                           PuzzleResult result, Callbacks callbacks) {
  submit_slice(*environment.compute_executor,
               std::make_shared<AnalysisState>(
                   AnalysisState{.canonical_puzzle = std::move(canonical_puzzle),
                                 .result = std::move(result),
                                 .limits = {kMaxAnalysisPositions, environment.memory_accountant,
                                            stop_source_.get_token()},
                                 .callbacks = std::move(callbacks)}));
}

}  // namespace neroli
