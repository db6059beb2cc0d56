#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "runtime/environment.h"

namespace neroli {

// The engine's thresholds. They change its speed, never its results. Every node of a cluster must
// use the same values. Tests lower them so that small puzzles reach every mechanism.
struct SearchTuning {
  // The positions of a depth per thread at a width of 256. A search stays on one node until it has
  // twice as many.
  std::uint64_t positions_per_thread = 70'000;
  // The measured cost of a round raises that up to this percentage. Beyond it, the cause is more
  // likely a slow network or an uneven load, which fewer members would make worse.
  std::uint32_t max_round_cost_percent = 800;
  // In a smaller depth, the fixed costs of tasks hide the cost of a position.
  std::uint64_t min_measured_frontier_size = 100'000;
  // A search without a share pauses when it would leave its node, or at this many positions.
  std::uint64_t max_waiting_frontier = 2'000'000;
  // A search keeps revoked machines for this long: moving ranges costs more than sharing the
  // machines with a short job.
  Duration share_change_delay = std::chrono::seconds(2);
  // A further machine is worth starting only if this much work remains for each machine.
  Duration min_work_per_machine = std::chrono::seconds(10);
  // Bounds on the input keys of one task, over all roles.
  std::uint64_t min_task_key_count = 24'000;
  std::uint64_t max_task_key_count = 2'000'000;
  // A member that waits for the end of a round runs ahead if it has this many keys of a depth per
  // thread (at least 1), in this many steps per thread, or three times as many of matrices.
  std::uint64_t min_lookahead_key_count = 50'000;
  std::uint32_t lookahead_step_count = 3;

  // A member gives up ranges when its load exceeds its target by this much.
  std::uint32_t imbalance_tolerance_percent = 3;
  // A unit moves only if that is expected to repay its transfer, and this much of its tables.
  std::uint32_t move_repayment_percent = 200;
  // A thread's speed counts only up to this multiple of the median, because a lead over the others
  // on a shared host ends without notice.
  std::uint32_t max_speed_percent = 100;
  // The same for a representation with tables, whose lookahead hides less of a difference.
  std::uint32_t max_table_speed_percent = 150;
  // Forecasts and offers are for segments of at most 1 / segments_per_member of a member's load.
  std::uint32_t segments_per_member = 8;
  // A member with more ranges than this merges its lightest ones into their neighbors.
  std::uint32_t max_ranges_per_member = 64;

  // The cost model that chooses the number of exchange stages, in nanoseconds. A message
  // costs about 0.2 ms of CPU; the rest is the risk that its link stalls the whole round.
  std::uint64_t message_cost = 1'000'000;
  std::uint64_t stage_cost = 1'000'000;
  std::uint64_t byte_cost = 7;
  // What each further slot adds to a thin round: 0.1 ms on loopback, 0.6 ms on shared hosts.
  std::uint64_t slot_cost = 300'000;
  // Larger clusters exchange end markers only along the rows and columns of their grid.
  std::size_t max_mesh_size = 32;
  // A member sends at most one watermark frame per this much of the last round's duration, because
  // those frames also delay the members that the round waits for.
  Duration round_time_per_watermark = std::chrono::milliseconds(16);
  // A round's routed runs for one member bypass the grid from this size on.
  std::size_t min_direct_frame_size = std::size_t{32} << 10;
  // A member with several threads decodes a frame on one of them from this size on.
  std::size_t min_background_frame_size = std::size_t{32} << 10;
  // A frame is sent when it reaches this size, or at the end of the depth.
  std::size_t max_frame_size = std::size_t{512} << 10;

  // The members write their input to their own disks at this interval, unless that takes too long.
  Duration snapshot_interval = std::chrono::seconds(8);
  Duration solo_snapshot_interval = std::chrono::seconds(20);
  // A member frees the input of a step of matrices in portions of at least this many keys.
  std::uint64_t min_cut_key_count = 250'000;
  // A search makes its first checkpoint after this time, if it has many positions by then.
  Duration min_checkpoint_interval = std::chrono::seconds(1);
  // Until a machine fails, further checkpoints must repay their cost at this mean time between the
  // failures of one machine, or else protect 1 / significant_share_divisor of the work from one
  // failure. See journal/logging-and-leaving.md.
  Duration machine_failure_interval = std::chrono::hours(7 * 24);
  std::uint32_t significant_share_divisor = 40;
  // A log loses the output that exceeds this while it waits for the disk. It also bounds the
  // batches of a write and the parts of a copy.
  std::uint64_t max_log_queue_bytes = std::uint64_t{256} << 20;
  std::size_t max_offered_entry_count = 256;  // In one transfer of copies.
  // A smaller log entry can stay in memory, and is freed on the event thread.
  std::uint64_t large_entry_bytes = std::uint64_t{4} << 20;
  // The copy of a smaller checkpoint does not wait for its write, or behind the sync that follows.
  std::uint64_t min_deferred_copy_bytes = std::uint64_t{64} << 20;
  // The output entries before the checkpoint help only if both copies of a part of it are lost, and
  // only as a whole. A node removes them once they take more than this.
  std::uint64_t max_old_output_bytes = std::uint64_t{512} << 20;
  // A larger routine snapshot does not stay beside two checkpoints and their copies.
  std::uint64_t max_spare_snapshot_bytes = std::uint64_t{128} << 20;
  // From this size of a member's part on, the checkpoint after a replay must repay its cost. A
  // smaller copy takes a few seconds at most, and the time of earlier ones is mostly noise.
  std::uint64_t large_checkpoint_part_bytes = std::uint64_t{256} << 20;
  // After a round of this duration, a member with spare memory keeps its finished tasks for a
  // recovery. See journal/streamed-replay.md.
  Duration min_cached_step_time = std::chrono::seconds(20);
  // From this size of a step on, a recovery waits for the output entries that are being written,
  // and a search of matrices postpones the checkpoint after its replay by one step.
  std::uint64_t large_step_key_count = 1'000'000;
  // A recovery repeats work instead of a replay only if that saves this much load. The estimates of
  // smaller searches are mostly error.
  std::uint64_t min_repetition_saving = 20'000'000;
  // At most this many depths lie between two that are retained for the solution trace, or twice as
  // many if they are large.
  std::uint32_t max_trace_interval = 8;
  // The trace may always generate this many successors between two retained depths.
  std::uint64_t min_trace_successor_limit = std::uint64_t{1} << 27;

  // An exhaustive search for a solution first probes the bounds after this many keys.
  std::uint64_t min_probe_work = 1'000'000;
  // The first bounded search may have tables of this BoundCost::work.
  std::uint64_t initial_table_work = 1'000'000;

  // A member acknowledges frames at this interval, unless its own frames have done so.
  Duration acknowledgement_interval = std::chrono::milliseconds(8);
  // From this duration of a round on, a frame that does not delay it is acknowledged only by the
  // next frame in the other direction, or after max_acknowledgement_delay.
  Duration min_deferring_round_duration = std::chrono::milliseconds(60);
  Duration max_acknowledgement_delay = std::chrono::seconds(1);
  // This many links of a member never defer, because they measure its link delay.
  std::size_t measured_link_count = 5;
  // The least time after which an unacknowledged frame is also sent through a third node.
  Duration min_hedge_timeout = std::chrono::milliseconds(16);
  // An attempt ends when an awaited peer is silent for this long, plus a part of the last round's
  // duration. Machines on a shared host stop for up to a second at a time.
  Duration silence_timeout = std::chrono::milliseconds(1300);
  // It also ends when none of a member's frames has arrived for this long, plus their transfer
  // time.
  Duration delivery_timeout = std::chrono::seconds(5);
  Duration max_time_per_byte = std::chrono::microseconds(2);
  // A member that delays every round for this long leaves the attempt. Machines on a shared host
  // are slow for up to a second at a time.
  Duration straggler_timeout = std::chrono::milliseconds(1200);
  Duration retirement_duration = std::chrono::seconds(60);  // Doubled with each further one.
  // A change of the driver costs more.
  Duration driver_straggler_timeout = std::chrono::milliseconds(1600);
  // A member that has not left within this time, during ordinary rounds, leaves by a handover.
  Duration drain_timeout = std::chrono::seconds(35);
  // A step that delays a handover for this long is interrupted, and a replay after twice as long.
  Duration interruption_delay = std::chrono::seconds(2);
  // A round that delays a stopping member, and makes no progress for this long, is repeated.
  Duration handover_timeout = std::chrono::seconds(20);
  // A stop ends when it has waited this long in all without a running attempt or a write.
  Duration stop_timeout = std::chrono::seconds(60);
  // A state keeps the intervals of its last two continuations, and of earlier ones up to this size.
  std::uint64_t max_continuation_bytes = std::uint64_t{512} << 10;
  // The driver looks for stragglers within a step from this many positions per member on. In a
  // smaller one, fixed costs make a member look slow.
  std::uint64_t min_monitored_position_count = 20'000;
  Duration gather_timeout = std::chrono::seconds(3);
  // An attempt ends if no member has run a task or received a round's frame for this long.
  Duration stall_timeout = std::chrono::seconds(10);
  // A suspected node stays out for this long, doubled with each further suspicion.
  Duration min_exclusion = std::chrono::seconds(4);
  // The driver tests the removals of an analysis on one thread, until they have this many
  // positions.
  std::uint64_t max_local_removal_positions = 400'000;
  // Without max_seconds and max_positions, a removal may search for this time, plus this multiple
  // of the time of the job's own search.
  Duration min_removal_time_limit = std::chrono::seconds(60);
  int removal_time_factor = 16;

  // The remaining fields are off by default, because they override choices that depend on the
  // puzzle and the memory, and so slow a real search down. Only tests turn them on, so that a tiny
  // puzzle reaches each mechanism (journal/simulation.md).

  // Runs spill beyond this, even if the accountant has more memory.
  std::optional<std::uint64_t> run_memory_bytes;
  // Replaces the memory for the solution trace that is derived from the node's limit.
  std::optional<std::uint64_t> trace_memory_bytes;
  // Replaces the choice of the next representation by a change to bit matrices at this depth.
  std::optional<std::uint64_t> conversion_depth;
  // With conversion_depth, the representation changes again this many depths after each change.
  std::optional<std::uint64_t> conversion_interval;
  // Divides even the blocks of small bit matrices into bands.
  bool has_small_bands = false;
  // Replaces the probes by a change to a bounded search at this depth.
  std::optional<std::uint64_t> bounded_search_depth;
};

}  // namespace neroli
