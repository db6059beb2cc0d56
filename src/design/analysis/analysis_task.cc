#include "design/analysis/analysis_task.h"

#include <optional>
#include <utility>

#include "design/analysis/puzzle_analyzer.h"
#include "puzzle/canonical_form.h"

namespace neroli {
namespace {

constexpr std::uint64_t kPositionsPerSlice = 200'000;
// Without one piece, a puzzle can have far more positions than its result states.
constexpr int kMaxSmallSliceCount = 10;

}  // namespace

// Belongs to a worker while a slice runs.
struct AnalysisTask::State {
  void run_slice() {
    try {
      if (!analyzer) analyzer.emplace(deserialize_puzzle(canonical_puzzle), result, limits);
      analysis = analyzer->continue_analysis(kPositionsPerSlice);
    } catch (const std::exception& exception) {
      error = exception.what();
      lacks_memory = dynamic_cast<const AnalysisMemoryError*>(&exception) != nullptr;
      analyzer.reset();
    }
  }

  std::string canonical_puzzle;
  PuzzleResult result;
  LocalSearchLimits limits;
  std::optional<PuzzleAnalyzer> analyzer{};
  std::optional<PuzzleAnalysis> analysis{};
  std::string error{};
  bool lacks_memory = false;
};

AnalysisTask::AnalysisTask(const Environment& environment, AdmissionQueue& queue,
                           const JobRank& rank, std::string canonical_puzzle, PuzzleResult result,
                           Callbacks callbacks)
    : environment_(environment),
      queue_(queue),
      claim_(queue, rank),
      canonical_puzzle_(std::move(canonical_puzzle)),
      result_(std::move(result)),
      callbacks_(std::move(callbacks)) {
  result_.reachable_positions > kPositionsPerSlice ? enter_phase(JobPhase::kAnalysis)
                                                   : submit_slice();
}

// The memory of an analysis is unknown until it has run.
void AnalysisTask::enter_phase(JobPhase phase) {
  callbacks_.on_claim();
  const std::uint64_t memory_bytes = phase == JobPhase::kExclusiveAnalysis
                                         ? environment_.memory_accountant.get_capacity_bytes()
                                         : 1;
  if (claim_.acquire_grant(
          {phase, memory_bytes}, [this] { submit_slice(); }, [this] { must_pause_ = true; }))
    return submit_slice();
  state_ = nullptr;
}

void AnalysisTask::submit_slice() {
  const bool is_short = !state_ && !claim_.is_granted();
  if (!state_) {
    state_ = std::make_shared<State>(
        State{canonical_puzzle_,
              result_,
              {.max_positions = kMaxAnalysisPositions,
               .memory_accountant = environment_.memory_accountant,
               .stop_token = stop_source_.get_token(),
               .may_use_headroom = claim_.get_demand().phase == JobPhase::kExclusiveAnalysis}});
  }
  const auto work = [state = state_, run_slice = callbacks_.run_slice] {
    run_slice([&] { state->run_slice(); });
  };
  const auto completion = [this, stop_token = stop_source_.get_token()] {
    if (!stop_token.stop_requested()) finish_slice();
  };
  is_short ? environment_.compute_executor->submit_short_work(work, completion)
           : environment_.compute_executor->submit_work(work, completion);
}

void AnalysisTask::finish_slice() {
  const bool must_pause = std::exchange(must_pause_, false);
  if (state_->lacks_memory && !state_->limits.may_use_headroom) {
    state_ = nullptr;
    return enter_phase(JobPhase::kExclusiveAnalysis);
  }
  if (!state_->analysis && state_->error.empty()) {
    if (must_pause) return enter_phase(claim_.get_demand().phase);
    // With solution_only, the result has no position count.
    const bool has_count = result_.reachable_positions > 0;
    // Without a claim, its memory could exceed the headroom, and make an exclusive analysis fail.
    const bool is_small = has_count && ++slice_count_ < kMaxSmallSliceCount &&
                          queue_.count_granted(JobPhase::kExclusiveAnalysis) == 0;
    if (claim_.is_granted() || is_small) return submit_slice();
    return enter_phase(has_count ? JobPhase::kGrownAnalysis : JobPhase::kAnalysis);
  }
  // The callback can destroy this object, or keep it for long.
  const Callbacks callbacks = std::move(callbacks_);
  const std::shared_ptr<State> state = std::move(state_);
  lacks_memory_ = state->lacks_memory;
  claim_.release_claim();
  if (state->analysis) return callbacks.on_complete(std::move(*state->analysis));
  callbacks.on_failure(std::move(state->error));
}

}  // namespace neroli
