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
constexpr std::size_t kMaxAnalysesPerThread = 5;
constexpr Duration kAdmissionInterval = std::chrono::milliseconds(100);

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

AnalysisTask::AnalysisTask(const Environment& environment, AnalysisLoad& load,
                           std::string canonical_puzzle, PuzzleResult result, Callbacks callbacks,
                           int priority)
    : environment_(environment),
      load_(load),
      canonical_puzzle_(std::move(canonical_puzzle)),
      result_(std::move(result)),
      callbacks_(std::move(callbacks)),
      rank_(-priority, load.arrival_count++),
      is_large_(result_.reachable_positions > kPositionsPerSlice) {
  start_when_admitted();
}

AnalysisTask::~AnalysisTask() {
  stop_source_.request_stop();
  load_.queue.erase(rank_);
  if (state_) release_state();
  if (is_exclusive_) --load_.exclusive_count;
}

// During a search, no exclusive task can start, so waiting for one would only leave threads idle.
bool AnalysisTask::must_yield_to_exclusive_task() const {
  return load_.exclusive_count > 0 && !load_.has_active_search();
}

// Tasks that have started as small do not count, because further ones can always arrive.
bool AnalysisTask::can_start() const {
  if (load_.is_admission_closed) return false;
  if (is_exclusive_) return load_.running_count == 0 && !load_.has_active_search();
  return !is_large_ || (load_.queue.begin()->second == this && !must_yield_to_exclusive_task() &&
                        load_.dequeued_count < environment_.compute_executor->get_thread_count());
}

void AnalysisTask::schedule_admission(Duration delay) {
  admission_timer_ = environment_.clock->start_timer(delay, [this] { start_when_admitted(); });
}

void AnalysisTask::wake_first_queued_task() {
  if (!load_.queue.empty()) load_.queue.begin()->second->schedule_admission({});
}

void AnalysisTask::start_when_admitted() {
  if (is_large_ && !is_exclusive_) load_.queue.emplace(rank_, this);
  if (!can_start()) return schedule_admission(kAdmissionInterval);
  is_dequeued_ = load_.queue.erase(rank_) > 0;
  if (is_dequeued_) {
    ++load_.dequeued_count;
    wake_first_queued_task();
  }
  load_.is_admission_closed = closes_admission_;
  ++load_.started_count;
  if (load_.running_count++ == 0) sole_started_count_ = load_.started_count;
  state_ = std::make_shared<State>(
      State{canonical_puzzle_,
            result_,
            {kMaxAnalysisPositions, environment_.memory_accountant, stop_source_.get_token()}});
  submit_slice();
}

void AnalysisTask::release_state() {
  state_ = nullptr;
  --load_.running_count;
  if (std::exchange(is_dequeued_, false)) --load_.dequeued_count;
  if (closes_admission_) load_.is_admission_closed = false;
  wake_first_queued_task();
}

void AnalysisTask::submit_slice() {
  const auto work = [state = state_, run_slice = callbacks_.run_slice] {
    run_slice([&] { state->run_slice(); });
  };
  const auto completion = [this, stop_token = stop_source_.get_token()] {
    if (!stop_token.stop_requested()) finish_slice();
  };
  if (!state_->analyzer && !is_large()) {
    environment_.compute_executor->submit_short_work(work, completion);
  } else {
    environment_.compute_executor->submit_work(work, completion);
  }
}

void AnalysisTask::finish_slice() {
  // Small analyses also start beside an exclusive one.
  const bool has_met_analysis = sole_started_count_ != load_.started_count;
  if (state_->lacks_memory && (has_met_analysis || load_.has_active_search())) {
    callbacks_.on_delay();
    release_state();
    closes_admission_ = is_exclusive_;
    if (!std::exchange(is_exclusive_, true)) ++load_.exclusive_count;
    return start_when_admitted();
  }
  if (!state_->analysis && state_->error.empty()) {
    // With solution_only, the result has no position count.
    const bool has_count = result_.reachable_positions > 0;
    if (is_large_ || (has_count && ++slice_count_ < kMaxSmallSliceCount)) return submit_slice();
    is_large_ = true;
    callbacks_.on_delay();
    // One with a small position count usually ends soon, so it does not wait for a free thread.
    const std::size_t max_running_count =
        has_count ? kMaxAnalysesPerThread * environment_.compute_executor->get_thread_count() : 1;
    if (is_exclusive_ ||
        (load_.running_count <= max_running_count && !must_yield_to_exclusive_task()))
      return submit_slice();
    release_state();
    return start_when_admitted();
  }
  // The callback can destroy this object, or keep it for long.
  const Callbacks callbacks = std::move(callbacks_);
  const std::shared_ptr<State> state = state_;
  lacks_memory_ = state->lacks_memory;
  release_state();
  if (std::exchange(is_exclusive_, false)) --load_.exclusive_count;
  if (state->analysis) return callbacks.on_complete(std::move(*state->analysis));
  callbacks.on_failure(std::move(state->error));
}

}  // namespace neroli
