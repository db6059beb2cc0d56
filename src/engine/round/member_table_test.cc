#include "engine/round/member_table.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace neroli
