#pragma once

#include <any>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <utility>
#include <vector>

#include "search/bounds/lower_bound.h"

namespace neroli {

// The completed steps of a construction that TaskStoppedError has ended. When the same code runs
// again with this log in its ParallelContext, the functions below skip those steps, and return
// their earlier results. All state that the steps share must therefore belong to such results, and
// only steps may change it. Not thread-safe.
class ConstructionLog {
 public:
  struct Step {
    std::any result;
    std::unique_ptr<ConstructionLog> nested_log;
  };

  // Precedes each run of the code.
  void rewind() { next_index_ = 0; }

  Step& take_step() {
    if (next_index_ == steps_.size()) steps_.emplace_back();
    return steps_[next_index_++];
  }

 private:
  std::deque<Step> steps_;
  std::size_t next_index_ = 0;
};

// Returns compute_result(context), which consists of steps. Their results end with it.
auto run_logged_steps(const ParallelContext& context, const auto& compute_result) {
  using Result = decltype(compute_result(context));
  if (context.log == nullptr) return compute_result(context);
  ConstructionLog::Step& step = context.log->take_step();
  if (!step.result.has_value()) {
    if (!step.nested_log) step.nested_log = std::make_unique<ConstructionLog>();
    step.nested_log->rewind();
    ParallelContext nested_context = context;
    nested_context.log = step.nested_log.get();
    step.result = compute_result(nested_context);
    step.nested_log = nullptr;
  }
  return std::any_cast<Result>(step.result);
}

// The same for one step, which starts again after a stop.
auto run_logged_step(const ParallelContext& context, const auto& compute_result) {
  return run_logged_steps(context, [&](ParallelContext step_context) {
    step_context.log = nullptr;
    return compute_result(step_context);
  });
}

// Like context.run_parts, with one step per part. Precondition: `run_part` ignores stop requests.
inline void run_logged_parts(const ParallelContext& context, std::size_t part_count,
                             const ParallelContext::PartFunction& run_part) {
  run_logged_steps(context, [&](const ParallelContext& nested_context) {
    const auto is_complete = run_logged_step(nested_context, [&](const ParallelContext&) {
      return std::make_shared<std::vector<std::uint8_t>>(part_count);
    });
    context.run_parts(part_count, [&](std::size_t index) {
      if (std::exchange((*is_complete)[index], 1) == 0) run_part(index);
    });
    return true;
  });
}

}  // namespace neroli
