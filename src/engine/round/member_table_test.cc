#include "engine/round/member_table.h"

#include <gtest/gtest.h>

#include <utility>

#include "base/errors.h"
#include "engine/algorithm/search_state.h"
#include "engine/resources/test_helpers.h"
#include "puzzle/canonical_form.h"
#include "testing/puzzle_generator/random_puzzle.h"

namespace neroli {
namespace {

// The digests of the round itself are correct, and only those of the next one would differ.
TEST(MemberTableTest, RoundFailsIfTheMemberLosesARunThatItHasWritten) {
  const auto run_first_round = [](bool loses_run) {
    TestRunStore store;
    NodeResources node;
    node.memory = plan_memory(std::uint64_t{1} << 30, 1, 1, node.tuning);
    node.run_store =
        std::make_shared<RunStore>(*store.file_system, MemoryAccountant(), RunStore::Limits());
    wire::Invite invite;
    invite.set_canonical_puzzle(serialize_puzzle(generate_random_lot(1)));
    wire::SearchState state = create_initial_state(invite);
    state.add_members();
    MemberTable table(std::make_shared<AttemptContext>(node, "job", invite), 0, state,
                      PartitionPlan{});
    RoundPlan plan = table.plan_round();
    TaskResult result = execute_task(*plan.input, plan.tasks.at(0));
    if (loses_run) result.local_runs[kCandidateRole].clear();
    table.add_result(result);
    table.end_round(table.get_report());
  };
  EXPECT_NO_THROW(run_first_round(/*loses_run=*/false));
  EXPECT_THROW(run_first_round(/*loses_run=*/true), CorruptDataError);
}

// The runs of an earlier depth replace the candidates, so the step counts their positions again.
TEST(MemberTableTest, MisplacedRunsDoNotExceedMaxPositions) {
  // Returns the last state, or nullopt if a round has detected the fault.
  const auto run_search = [](std::uint64_t max_positions,
                             std::uint64_t damaged_depth) -> std::optional<wire::SearchState> {
    TestRunStore store;
    NodeResources node;
    node.memory = plan_memory(std::uint64_t{1} << 30, 1, 1, node.tuning);
    node.run_store =
        std::make_shared<RunStore>(*store.file_system, MemoryAccountant(), RunStore::Limits());
    wire::Invite invite;
    invite.set_canonical_puzzle(serialize_puzzle(generate_random_lot(1)));
    invite.mutable_options()->set_max_positions(max_positions);
    invite.mutable_options()->set_representation(static_cast<int>(RepresentationKind::kPositions));
    wire::SearchState state = create_initial_state(invite);
    state.add_members();
    MemberTable table(std::make_shared<AttemptContext>(node, "job", invite), 0, state,
                      PartitionPlan{});
    while (!is_search_ended(table.get_state())) {
      RoundPlan plan = table.plan_round();
      for (RoundTask& task : plan.tasks) {
        auto* const step = std::get_if<StepTask>(&task);
        if (step != nullptr && table.get_state().depth() == damaged_depth)
          std::swap(step->runs[kCandidateRole], step->runs[kOlderRole]);
        TaskResult result = execute_task(*plan.input, task);
        table.add_result(result);
      }
      try {
        table.end_round(wire::RoundSummary(table.get_report()));
      } catch (const CorruptDataError&) {
        return std::nullopt;
      }
    }
    return table.get_state();
  };
  const wire::SearchState complete = run_search(0, UINT64_MAX).value();
  const std::uint64_t position_count = count_phase_positions(complete);
  ASSERT_FALSE(has_search_failed(run_search(position_count, UINT64_MAX).value()));
  for (std::uint64_t depth = 1; depth <= complete.depth(); ++depth) {
    const std::optional<wire::SearchState> state = run_search(position_count, depth);
    EXPECT_FALSE(state && has_search_failed(*state)) << "depth=" << depth;
  }
}

// A table that follows a replay computes its table loads, and thus its units, in its first round.
TEST(MemberTableTest, FirstLookaheadOfAWideSearchReportsItsUnits) {
  TestRunStore store;
  NodeResources node;
  node.memory = plan_memory(std::uint64_t{1} << 30, 1, 1, node.tuning);
  node.run_store =
      std::make_shared<RunStore>(*store.file_system, MemoryAccountant(), RunStore::Limits());
  wire::Invite invite;
  invite.set_canonical_puzzle(serialize_puzzle(generate_random_puzzle(2, BoardSize::kSmall)));
  wire::SearchState state = create_initial_state(invite);
  state.set_representation_kind(static_cast<std::uint32_t>(RepresentationKind::kMatrices));
  state.add_members();
  const auto context = std::make_shared<AttemptContext>(node, "job", invite);
  const auto run_tasks = [](MemberTable& table) {
    RoundPlan plan = table.plan_round();
    for (RoundTask& task : plan.tasks) {
      TaskResult result = execute_task(*plan.input, task);
      table.add_result(result);
    }
  };
  MemberTable first_table(context, 0, state, PartitionPlan{});
  while (first_table.get_state().table_load() == 0) {
    ASSERT_FALSE(is_search_ended(first_table.get_state()));
    run_tasks(first_table);
    first_table.end_round(wire::RoundSummary(first_table.get_report()));
  }

  state = first_table.get_state();
  state.set_width(node.tuning.significant_share_divisor + 1);
  while (std::cmp_less(state.members_size(), state.width())) state.add_members();
  MemberTable resumed_table(context, 0, state, PartitionPlan{});
  run_tasks(resumed_table);
  const RoundPlan lookahead = resumed_table.plan_lookahead();
  ASSERT_NE(lookahead.input, nullptr);
  EXPECT_NE(lookahead.input->unit_prefixes, nullptr);
}

}  // namespace
}  // namespace neroli
