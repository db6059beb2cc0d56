#include "engine/replay/replay_plan.h"

#include <gtest/gtest.h>

#include <array>
#include <map>

#include "engine/log/entry_listing.h"

namespace neroli {
namespace {

constexpr std::uint64_t kOpenStep = 3;
constexpr std::array<PrefixInterval, 3> kSlotRanges{{{0, 9}, {10, 19}, {20, kMaxPrefix}}};

using ReplayedIntervals = std::map<std::uint64_t, IntervalSet>;

// Three members with fixed ranges have reached kOpenStep.
class ReplayPlanTest : public ::testing::Test {
 protected:
  ReplayPlanTest() {
    state.set_step(kOpenStep);
    state.add_step_spans();
    state.add_trace_layers()->set_step(1);
    for (Slot slot = 0; slot < logs.size(); ++slot) {
      for (std::uint64_t step = 0; step < kOpenStep; ++step)
        add_entry(slot, wire::ENTRY_KIND_OUTPUT, step, kSlotRanges[slot]);
      add_entry(slot, wire::ENTRY_KIND_TRACE, 1, kSlotRanges[slot]);
      add_entry(slot, wire::ENTRY_KIND_SNAPSHOT, kOpenStep, kSlotRanges[slot]);
    }
  }

  void add_entry(Slot slot, wire::EntryKind kind, std::uint64_t step, PrefixInterval range,
                 std::uint64_t epoch = 0) {
    wire::EntryHeader header;
    header.set_kind(kind);
    header.set_step(step);
    header.set_slot(slot);
    header.set_epoch(epoch);
    header.set_attempt_id(epoch);
    *header.mutable_covered() = encode_intervals({range});
    if (kind == wire::ENTRY_KIND_OUTPUT) *header.mutable_kept() = header.covered();
    logs[slot].push_back(std::make_shared<LogEntry>(LogEntry{header}));
  }

  void add_seed(Slot slot, std::uint64_t step, PrefixInterval range) {
    add_entry(slot, wire::ENTRY_KIND_SNAPSHOT, step, range);
    LogEntry seed = *logs[slot].back();
    seed.header.set_is_seed(true);
    seed.header.set_is_checkpoint(true);
    logs[slot].back() = std::make_shared<LogEntry>(std::move(seed));
  }

  void remove_entry(Slot slot, wire::EntryKind kind, std::uint64_t step) {
    std::erase_if(logs[slot], [&](const EntryPointer& entry) {
      return entry->header.kind() == kind && entry->header.step() == step;
    });
  }

  std::optional<PlannedReplay> create_plan(std::size_t member_count, bool needs_trace = true) {
    std::array<wire::InviteReply, 3> replies;
    std::vector<const wire::InviteReply*> listings;
    for (Slot slot = 0; slot < logs.size(); ++slot) {
      std::ranges::sort(logs[slot], std::greater<>(),
                        [](const EntryPointer& entry) { return entry->header.step(); });
      encode_listing(logs[slot], /*job_digest=*/0, replies[slot]);
      listings.push_back(&replies[slot]);
    }
    return plan_replay(state, listings, member_count, needs_trace);
  }

  // Returns the intervals that run again before kOpenStep, by step.
  std::optional<ReplayedIntervals> plan_intervals(bool needs_trace = true) {
    const std::optional<PlannedReplay> replay = create_plan(logs.size(), needs_trace);
    if (!replay) return std::nullopt;
    ReplayedIntervals replayed;
    IntervalDeltaCoder coder;
    for (const wire::ReplayStep& step : replay->plan.steps()) {
      const IntervalSet intervals = coder.decode_next(step.intervals());
      if (step.step() < kOpenStep && !intervals.empty()) replayed[step.step()] = intervals;
    }
    return replayed;
  }

  wire::SearchState state;
  std::array<EntryList, 3> logs;
  const IntervalSet middle{kSlotRanges[1]};
};

TEST_F(ReplayPlanTest, ReplaysNothingIfAllSnapshotsRemain) {
  EXPECT_EQ(plan_intervals(), ReplayedIntervals());
}

TEST_F(ReplayPlanTest, ReplaysOnlyTheRangesOfALostMember) {
  logs[1].clear();
  EXPECT_EQ(plan_intervals(), (ReplayedIntervals{{0, middle}, {1, middle}, {2, middle}}));
}

TEST_F(ReplayPlanTest, StopsAtAnOlderSnapshot) {
  remove_entry(1, wire::ENTRY_KIND_SNAPSHOT, kOpenStep);
  add_entry(1, wire::ENTRY_KIND_SNAPSHOT, 2, kSlotRanges[1]);
  EXPECT_EQ(plan_intervals(), (ReplayedIntervals{{2, middle}}));
}

TEST_F(ReplayPlanTest, SeedIsAnInputOfTheStepBeforeIt) {
  remove_entry(1, wire::ENTRY_KIND_SNAPSHOT, kOpenStep);
  add_seed(1, 2, kSlotRanges[1]);
  EXPECT_EQ(plan_intervals(), (ReplayedIntervals{{1, middle}, {2, middle}}));
}

TEST_F(ReplayPlanTest, SeedsAloneRestoreTheirStep) {
  logs = {};
  for (Slot slot = 0; slot < logs.size(); ++slot) add_seed(slot, kOpenStep, kSlotRanges[slot]);
  EXPECT_EQ(plan_intervals(/*needs_trace=*/false), (ReplayedIntervals{{2, IntervalSet(1)}}));
  EXPECT_EQ(create_plan(logs.size()).value().checkpoint_step, kOpenStep);
}

TEST_F(ReplayPlanTest, MissingOutputEntryAddsTheEarlierStepsOfItsMember) {
  logs[1].clear();
  remove_entry(0, wire::ENTRY_KIND_OUTPUT, 1);
  const IntervalSet both{{0, 19}};
  EXPECT_EQ(plan_intervals(), (ReplayedIntervals{{0, both}, {1, both}, {2, middle}}));
}

TEST_F(ReplayPlanTest, NewerEntryDisplacesThoseThatItOverlaps) {
  logs[1].clear();
  add_entry(2, wire::ENTRY_KIND_OUTPUT, 0, {0, 4}, /*epoch=*/1);
  EXPECT_EQ(plan_intervals(), (ReplayedIntervals{{0, {{5, 19}}}, {1, middle}, {2, middle}}));
}

TEST_F(ReplayPlanTest, RegeneratesALostTraceEntryUntilTheSolutionIsKnown) {
  remove_entry(1, wire::ENTRY_KIND_TRACE, 1);
  EXPECT_EQ(plan_intervals(), (ReplayedIntervals{{0, middle}, {1, middle}}));
  EXPECT_EQ(plan_intervals(/*needs_trace=*/false), ReplayedIntervals());
}

TEST_F(ReplayPlanTest, HandsOverTheTraceEntriesThatOnlyALeavingNodeHas) {
  const auto handovers = create_plan(/*member_count=*/2).value().plan.trace_handovers();
  ASSERT_EQ(handovers.size(), 1);
  EXPECT_EQ(handovers[0].step(), 1);
  EXPECT_EQ(IntervalDeltaCoder().decode_next(handovers[0].intervals()),
            IntervalSet{kSlotRanges[2]});
  add_entry(0, wire::ENTRY_KIND_TRACE, 1, kSlotRanges[2], /*epoch=*/1);
  EXPECT_TRUE(create_plan(/*member_count=*/2).value().plan.trace_handovers().empty());
}

TEST_F(ReplayPlanTest, HasNoPlanIfNothingRemains) {
  logs = {};
  EXPECT_EQ(plan_intervals(), std::nullopt);
}

TEST_F(ReplayPlanTest, BatchesStayWithinTheirBytesOrHaveOneStep) {
  logs[1].clear();
  PlannedReplay replay = create_plan(logs.size()).value();
  replay.replayed_loads = {0, 1200, 300, 300};
  const auto list_first_steps = [&](std::uint64_t max_byte_count) {
    divide_into_batches(max_byte_count, replay);
    std::vector<std::uint64_t> steps;
    for (const wire::ReplayStep& step : replay.plan.steps()) {
      if (step.begins_batch()) steps.push_back(step.step());
    }
    return steps;
  };
  EXPECT_EQ(list_first_steps(16000), std::vector<std::uint64_t>());
  EXPECT_EQ(list_first_steps(9600), (std::vector<std::uint64_t>{3}));
  EXPECT_EQ(list_first_steps(3200), (std::vector<std::uint64_t>{3, 2}));
  EXPECT_EQ(list_first_steps(0), (std::vector<std::uint64_t>{3, 2, 1}));
}

}  // namespace
}  // namespace neroli
