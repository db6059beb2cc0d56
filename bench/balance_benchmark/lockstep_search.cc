#include "lockstep_search.h"

#include <atomic>
#include <ctime>
#include <thread>
#include <utility>

#include "engine/algorithm/search_state.h"
#include "engine/balance/load_profile.h"
#include "engine/protocol/message_codec.h"
#include "engine/protocol/round_summary.h"
#include "puzzle/canonical_form.h"

namespace neroli {
namespace {

constexpr std::uint64_t kNodeMemoryBytes = std::uint64_t{4} << 30;
constexpr double kNanosecondsPerLoad = 8;
constexpr std::chrono::nanoseconds kTimePerWireByte(12);  // At each end.

// Adds the CPU time of `action` to `total`.
void measure_time(Duration& total, const std::function<void()>& action) {
  const auto read_clock = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
  };
  const Duration start_time = read_clock();
  action();
  total += read_clock() - start_time;
}

}  // namespace

LockstepSearch::LockstepSearch(const Puzzle& puzzle, std::size_t member_count,
                               const SearchTuning& tuning, std::size_t thread_count,
                               RepresentationKind kind)
    : thread_count_(thread_count), members_(member_count) {
  const NodeResources node{.tuning = tuning,
                           .memory = plan_memory(kNodeMemoryBytes, 1, member_count, tuning),
                           .node_count = member_count,
                           .run_store = std::make_shared<RunStore>(
                               *file_system_, MemoryAccountant(), RunStore::Limits{})};
  wire::Invite invite;
  invite.set_canonical_puzzle(serialize_puzzle(puzzle));
  context_ = std::make_shared<AttemptContext>(node, "lockstep", invite);

  wire::SearchState state = create_initial_state(invite);
  state.set_thread_count(1);
  state.set_representation_kind(static_cast<std::uint32_t>(kind));
  for (NodeId id = 0; id < member_count; ++id) state.add_members()->set_node_id(id);
  members_[0].table = std::make_unique<MemberTable>(context_, 0, std::move(state), PartitionPlan{});
  run_round();  // Writes the start position.
}

const wire::SearchState& LockstepSearch::get_state() const {
  return members_[0].table->get_state();
}

RoundRecord LockstepSearch::run_round() {
  const PartitionPlan& partition_plan = members_[0].table->get_partition_plan();
  const std::size_t width = partition_plan.grid.get_width();
  RoundRecord record{.members = std::vector<MemberRound>(width),
                     .range_count = partition_plan.input_map->owners.size(),
                     .is_widening = partition_plan.input_width < width};
  visit_slots(width, [&](Slot slot) { run_tasks(members_[slot], record.members[slot]); });

  wire::RoundSummary summary;
  for (Slot slot = 0; slot < width; ++slot) {
    merge_summary(summary, members_[slot].table->get_report());
    deliver_routed_runs(slot, record);
  }
  const std::string serialized_summary = summary.SerializeAsString();
  record.summary_size = serialized_summary.size();
  visit_slots(width, [&](Slot slot) {
    measure_time(record.members[slot].balancing_time, [&] {
      members_[slot].table->end_round(parse_engine_message<wire::RoundSummary>(serialized_summary));
    });
  });
  adjust_width();
  return record;
}

void LockstepSearch::visit_slots(std::size_t width, const std::function<void(Slot)>& visit) const {
  std::atomic<Slot> next_slot = 0;
  std::vector<std::jthread> threads(std::min(thread_count_, width));
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (Slot slot = next_slot++; slot < width; slot = next_slot++) visit(slot);
    });
  }
}

void LockstepSearch::run_tasks(Member& member, MemberRound& record) {
  MemberTable& table = *member.table;
  RoundPlan plan;
  measure_time(record.balancing_time, [&] { plan = table.plan_round(); });
  for (std::size_t index = 0; index < plan.tasks.size(); ++index) {
    TaskResult result;
    measure_time(record.task_time, [&] { result = execute_task(*plan.input, plan.tasks[index]); });
    for (MigrationTask& task : result.deferred_tasks) plan.tasks.emplace_back(std::move(task));
    measure_time(record.balancing_time, [&] { table.add_result(result); });
    for (auto& [destination, routed_runs] : result.routed_runs) {
      member.routed_runs.emplace_back(destination, std::move(routed_runs));
    }
  }
  const wire::RoundSummary& report = table.get_report();
  record.expanded_count = get_sum(report.counters(), kExpandedCounter);
  const double nanoseconds =
      report.work_nanoseconds() > 0
          ? static_cast<double>(report.work_nanoseconds() + report.table_nanoseconds())
          : static_cast<double>(compute_total_load(report.read_digests())) * kNanosecondsPerLoad;
  record.modeled_time = Duration(static_cast<Duration::rep>(nanoseconds));
  Duration busy_time = record.modeled_time;
  // The received bytes are not yet known, and about as many. A load of positions includes both.
  if (report.work_nanoseconds() > 0) {
    for (const auto& [destination, routed_runs] : member.routed_runs)
      busy_time += 2 * kTimePerWireByte * routed_runs.size();
  }
  busy_time = std::chrono::duration_cast<Duration>(busy_time * member.slowdown);
  measure_time(record.balancing_time, [&] { table.complete_report(busy_time, {}, member.speed); });
}

void LockstepSearch::deliver_routed_runs(Slot source, RoundRecord& round) {
  MemberRound& record = round.members[source];
  const ExchangeGrid& grid = members_[source].table->get_partition_plan().grid;
  for (const auto& [destination, routed_runs] : std::exchange(members_[source].routed_runs, {})) {
    for (const Slot slot : {source, destination})
      round.members[slot].modeled_time += kTimePerWireByte * routed_runs.size();
    std::size_t hop_count = 0;
    for (Slot slot = source; slot != destination; slot = grid.get_next_hop(slot, destination))
      ++hop_count;
    visit_routed_runs(routed_runs, [&](const RoutedRunTrailer& outer, std::string_view content) {
      bool has_candidates = false;
      unpack_routed_run(outer, content, [&](const RoutedRunTrailer& trailer, std::string_view run) {
        has_candidates |= trailer.role == kCandidateRole;
        members_[destination].table->add_run(trailer.tag, kRunRoles[trailer.role],
                                             context_->node.run_store->add_run(parse_run(run)));
      });
      (has_candidates ? record.candidate_bytes : record.migrated_bytes) +=
          hop_count * (content.size() + sizeof(outer));
    });
  }
}

void LockstepSearch::adjust_width() {
  const PartitionPlan& partition_plan = members_[0].table->get_partition_plan();
  for (Slot slot = 1; slot < members_.size(); ++slot) {
    std::unique_ptr<MemberTable>& table = members_[slot].table;
    if (slot >= partition_plan.grid.get_width()) {
      table = nullptr;
    } else if (!table) {
      table = std::make_unique<MemberTable>(
          context_, slot, get_state(),
          decode_partition_plan(encode_partition_plan(partition_plan)));
    }
  }
}

}  // namespace neroli
