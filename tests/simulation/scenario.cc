#include "tests/simulation/scenario.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>

namespace neroli::simulation {
namespace {

// In a larger cluster, the delays of several relays add up to a timeout.
constexpr std::size_t kMaxSlowWriteNodeCount = 9;
// A run with FaultTrigger::kAllHealthy is long, so a larger cluster costs too much.
constexpr std::size_t kMaxRotationNodeCount = 9;

// The cost of a run grows with the square of the node count.
std::size_t draw_node_count(Random& random) {
  if (random.draw_boolean(0.0003)) return random.draw_integer(131, 600);
  if (random.draw_boolean(0.01)) return random.draw_integer(33, 130);
  if (random.draw_boolean(0.08)) return random.draw_integer(10, 32);
  if (random.draw_boolean(0.02)) return random.draw_integer(1, 2);
  return random.draw_element(std::array{3, 3, 3, 4, 5, 5, 5, 6, 7, 8, 9});
}

SearchTuning draw_tuning(Random& random) {
  SearchTuning tuning;
  if (random.draw_boolean(0.02)) return tuning;
  tuning.positions_per_thread = draw_log_uniform(random, 1, 15);
  tuning.max_waiting_frontier = draw_log_uniform(random, 1, 1000);
  tuning.share_change_delay = draw_log_uniform(random, 100us, 200ms);
  tuning.min_task_key_count = draw_log_uniform(random, 4, 500);
  tuning.max_task_key_count = tuning.min_task_key_count * draw_log_uniform(random, 1, 16);
  tuning.min_lookahead_key_count = draw_log_uniform(random, 1, 20);
  tuning.lookahead_step_count = draw_log_uniform(random, 1, 4);
  tuning.imbalance_tolerance_percent = draw_log_uniform(random, 1, 50);
  tuning.move_repayment_percent = 0;
  tuning.segments_per_member = draw_log_uniform(random, 2, 8);
  tuning.max_ranges_per_member = draw_log_uniform(random, 3, 40);
  tuning.message_cost = draw_log_uniform(random, 1000, 10'000'000);
  tuning.stage_cost = draw_log_uniform(random, 1000, 1'000'000);
  tuning.max_mesh_size = random.draw_element(std::array{4, 32, 64});
  tuning.max_frame_size = draw_log_uniform(random, 32, 8192);
  tuning.snapshot_interval = draw_log_uniform(random, 1ms, 2s);
  tuning.solo_snapshot_interval = draw_log_uniform(random, 1ms, 1s);
  tuning.min_checkpoint_interval = tuning.snapshot_interval;
  tuning.retirement_duration = draw_log_uniform(random, 100ms, 60s);
  tuning.max_trace_interval = draw_log_uniform(random, 1, 8);
  tuning.acknowledgement_interval = draw_log_uniform(random, 200us, 10ms);
  tuning.min_hedge_timeout = draw_log_uniform(random, 10us, 20ms);
  tuning.silence_timeout = random.draw_duration(1100ms, 2750ms);
  tuning.straggler_timeout = draw_log_uniform(random, 1ms, 500ms);
  tuning.min_exclusion = draw_log_uniform(random, 100ms, 4s);
  if (random.draw_boolean(0.3)) tuning.conversion_depth = draw_log_uniform(random, 1, 30) - 1;
  // A further draw would change every seed's scenario.
  if (tuning.max_frame_size % 3 == 0) tuning.conversion_interval = 1 + (tuning.max_frame_size % 16);
  if (random.draw_boolean(0.3)) tuning.run_memory_bytes = draw_log_uniform(random, 1, 20'000);
  if (random.draw_boolean(0.3)) tuning.trace_memory_bytes = draw_log_uniform(random, 3000, 30'000);
  if (random.draw_boolean(0.5)) tuning.min_repetition_saving = tuning.large_step_key_count = 0;
  if (random.draw_boolean(0.5)) tuning.min_cached_step_time = draw_log_uniform(random, 10us, 10ms);
  tuning.min_direct_frame_size = draw_log_uniform(random, 1, 200);
  tuning.min_background_frame_size = tuning.min_direct_frame_size;
  tuning.min_deferring_round_duration = draw_log_uniform(random, 10us, 60ms);
  tuning.round_time_per_watermark = tuning.min_deferring_round_duration / 16;
  tuning.max_acknowledgement_delay = draw_log_uniform(random, 1ms, 1s);
  tuning.measured_link_count = draw_log_uniform(random, 1, 5);
  return tuning;
}

// The thresholds that only searches of billions of positions, or on dozens of machines, reach.
void draw_large_search_tuning(Random& random, SearchTuning& tuning) {
  tuning.machine_failure_interval = draw_log_uniform(random, 1s, 1h);
  tuning.significant_share_divisor = draw_log_uniform(random, 1, 40);
  tuning.large_entry_bytes = draw_log_uniform(random, 16, 4096);
  tuning.min_deferred_copy_bytes = draw_log_uniform(random, 16, 4096);
  tuning.max_old_output_bytes = draw_log_uniform(random, 16, 65'536);
  tuning.max_spare_snapshot_bytes = draw_log_uniform(random, 16, 4096);
  tuning.large_checkpoint_part_bytes = draw_log_uniform(random, 1, 4096);
  tuning.max_log_queue_bytes = draw_log_uniform(random, 128, 65'536);
  tuning.max_offered_entry_count = draw_log_uniform(random, 1, 16);
}

// Minorities lose their records in turn, while other faults hide the nodes that still have them.
void draw_minority_rotation(Random& random, Scenario& scenario) {
  using enum FaultKind;
  constexpr std::array kFurtherKinds = {kEmptyDisk,
                                        kPartition,
                                        kTotalPowerLoss,
                                        kTotalPowerLoss,
                                        kCrash,
                                        kPause,
                                        kLinkCut,
                                        kClockJump,
                                        kOldDisk,
                                        kRecordDamage,
                                        kFaultyRecordStore,
                                        kHungRecordStore,
                                        kUnreadableRecordStore,
                                        kCorruptRecordStore,
                                        kRecordStoreRollback};
  scenario.fault_trigger = FaultTrigger::kAllHealthy;
  scenario.fault_kinds = {kEmptyDisk, kPartition};
  for (std::size_t count = random.draw_integer(0, 4); count > 0; --count) {
    scenario.fault_kinds.push_back(random.draw_element(kFurtherKinds));
  }
  scenario.tuning = {};  // Searches stay on their drivers, which is cheaper.
  scenario.max_job_count = 60;
  scenario.max_fault_count = 60;
  scenario.workload_duration = 60s;
  scenario.allows_majority_faults = random.draw_boolean(0.7);
  scenario.keeps_minority_faults = random.draw_boolean(0.5);
}

}  // namespace

const char* get_fault_name(FaultKind kind) {
  constexpr std::array<const char*, kFaultKindCount> kNames = {"fault.crash",
                                                               "fault.power_off",
                                                               "fault.empty_disk",
                                                               "fault.old_disk",
                                                               "fault.pause",
                                                               "fault.slow_node",
                                                               "fault.clock_jump",
                                                               "fault.file_damage",
                                                               "fault.full_disk",
                                                               "fault.faulty_disk",
                                                               "fault.faulty_record_store",
                                                               "fault.partition",
                                                               "fault.link_cut",
                                                               "fault.connection_reset",
                                                               "fault.frame_loss",
                                                               "fault.total_power_loss",
                                                               "fault.routed_run_loss",
                                                               "fault.log_loss",
                                                               "fault.record_damage",
                                                               "fault.slow_links",
                                                               "fault.hung_record_store",
                                                               "fault.unreadable_record_store",
                                                               "fault.corrupt_record_store",
                                                               "fault.record_store_rollback"};
  return kNames.at(static_cast<std::size_t>(kind));
}

void draw_bounded_tuning(Random& random, SearchTuning& tuning) {
  tuning.initial_table_work = draw_log_uniform(random, 1000, 1'000'000);
  tuning.min_probe_work = draw_log_uniform(random, 1, 1000);
  tuning.bounded_search_depth.reset();
  if (random.draw_boolean(0.8)) tuning.bounded_search_depth = draw_log_uniform(random, 1, 30) - 1;
}

Scenario draw_scenario(std::uint64_t seed, std::optional<std::size_t> node_count) {
  Random random(seed);
  Scenario scenario;
  SimulatorOptions& options = scenario.options;
  options.seed = random.draw_bits();
  options.node_count = node_count.value_or(draw_node_count(random));
  if (!node_count && random.draw_boolean(0.25))
    options.worker_count = draw_log_uniform(random, 1, 8);
  options.node_count += options.worker_count;
  options.nodes_per_machine = random.draw_boolean(0.7) ? 1 : random.draw_integer(2, 4);
  options.max_thread_count = random.draw_element(std::array{1, 1, 2, 4});
  options.message_latency.max = draw_log_uniform(random, 100us, 5ms);
  options.message_latency.outlier_probability = random.draw_element(std::array{0.0, 0.01, 0.1});
  options.message_latency.outlier_max = draw_log_uniform(random, 5ms, 50ms);
  options.work_duration.max = draw_log_uniform(random, 10us, 10ms);
  options.work_duration.outlier_max = draw_log_uniform(random, 10ms, 200ms);
  scenario.tuning = draw_tuning(random);
  scenario.tuning.has_small_bands = seed % 7 < 4;
  scenario.tuning.min_cut_key_count = seed % 5 < 4 ? 1 + (seed % 3) : UINT32_MAX;
  // A second generator leaves the other draws of a seed unchanged.
  if (Random bounded_random(~seed); bounded_random.draw_boolean(0.15)) {
    scenario.has_bounded_searches = true;
    draw_bounded_tuning(bounded_random, scenario.tuning);
  }
  if (Random scale_random(seed << 32); scale_random.draw_boolean(0.5))
    draw_large_search_tuning(scale_random, scenario.tuning);
  scenario.tuning.interruption_delay = seed % 11 < 8 ? 100us * (1 << seed % 11) : 2s;
  scenario.deletes_jobs = seed % 7 == 6;
  scenario.has_owners = seed % 5 == 3;
  if (seed % 13 < 4) scenario.tuning.min_monitored_position_count = 1;
  scenario.client_count = random.draw_integer(1, 4);
  scenario.max_job_count = random.draw_integer(2, 8);
  scenario.workload_duration = draw_log_uniform(random, 2s, 30s);
  scenario.imports_conflicting_results = random.draw_boolean(0.1);
  if (random.draw_boolean(0.15)) return scenario;
  if (random.draw_boolean(0.2) && options.node_count <= kMaxRotationNodeCount) {
    draw_minority_rotation(random, scenario);
    return scenario;
  }

  for (std::size_t count = draw_log_uniform(random, 1, kFaultKindCount); count > 0; --count) {
    scenario.fault_kinds.push_back(
        static_cast<FaultKind>(random.draw_integer(0, kFaultKindCount - 1)));
  }
  scenario.max_fault_count = draw_log_uniform(random, 2, 40);
  if (random.draw_boolean(0.55)) {
    scenario.fault_trigger = FaultTrigger::kSearchMessage;
    // These two reach their mechanisms only in a wide search, which few faults meet.
    if (random.draw_boolean(0.2)) scenario.fault_kinds.push_back(FaultKind::kSlowLinks);
    if (random.draw_boolean(0.1)) scenario.fault_kinds.push_back(FaultKind::kPartition);
  } else if (random.draw_boolean(0.4) && options.node_count <= kMaxSlowWriteNodeCount) {
    scenario.fault_trigger = FaultTrigger::kSlowWrite;
    if (random.draw_boolean(0.7)) {
      scenario.fault_kinds.clear();
      scenario.max_fault_count = 40;
    }
    scenario.fault_kinds.resize(scenario.fault_kinds.size() + 2, FaultKind::kEmptyDisk);
  }
  scenario.allows_majority_faults = random.draw_boolean(0.4);
  scenario.keeps_minority_faults = random.draw_boolean(0.5);
  return scenario;
}

std::string format_scenario(const Scenario& scenario) {
  std::vector<std::string> fault_names(scenario.fault_kinds.size());
  std::ranges::transform(scenario.fault_kinds, fault_names.begin(), get_fault_name);
  const SearchTuning& tuning = scenario.tuning;
  return fmt::format(
      "node_count={} worker_count={} nodes_per_machine={} max_latency={} max_work_duration={} "
      "positions_per_thread={} max_frame_size={} max_mesh_size={} spills={} fault_trigger={} "
      "allows_majority_faults={} keeps_minority_faults={} fault_kinds=[{}]",
      scenario.options.node_count, scenario.options.worker_count,
      scenario.options.nodes_per_machine, scenario.options.message_latency.max,
      scenario.options.work_duration.max, tuning.positions_per_thread, tuning.max_frame_size,
      tuning.max_mesh_size, tuning.run_memory_bytes.has_value(),
      static_cast<int>(scenario.fault_trigger), scenario.allows_majority_faults,
      scenario.keeps_minority_faults, fmt::join(fault_names, " "));
}

std::uint64_t draw_log_uniform(Random& random, std::uint64_t min, std::uint64_t max) {
  const std::uint64_t lower_bound = min << random.draw_integer(0, std::bit_width(max / min) - 1);
  return random.draw_integer(lower_bound, std::min(max, 2 * lower_bound - 1));
}

Duration draw_log_uniform(Random& random, Duration min, Duration max) {
  return Duration(draw_log_uniform(random, min.count(), max.count()));
}

}  // namespace neroli::simulation
