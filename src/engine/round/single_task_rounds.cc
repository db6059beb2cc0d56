#include "engine/round/single_task_rounds.h"

#include <utility>

#include "engine/algorithm/search_state.h"
#include "engine/protocol/round_summary.h"

namespace neroli {

void run_single_task_rounds(MemberTable& table, wire::RoundSummary additions,
                            std::vector<LogEntry>& trace_entries) {
  constexpr std::uint64_t kRoundOverhead = 200;  // In positions.
  std::uint64_t position_count = 0;
  std::uint64_t max_position_count = 0;
  const bool is_short = table.is_short_round();
  do {
    RoundPlan plan = table.plan_round();
    max_position_count = 8 * plan.input->context->node.tuning.min_task_key_count;
    if (plan.trace_entry) trace_entries.push_back(std::move(*plan.trace_entry));
    for (RoundTask& task : plan.tasks) {
      TaskResult result = execute_task(*plan.input, task);
      table.add_result(result);
    }
    merge_summary(table.get_report(), additions);
    table.end_round(table.get_report());
    additions.Clear();
    position_count += get_frontier_size(table.get_state()) + kRoundOverhead;
  } while (position_count < max_position_count && table.is_single_task_round() &&
           table.is_short_round() == is_short);
}

}  // namespace neroli
