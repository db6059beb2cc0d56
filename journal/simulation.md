# Simulation and models

## Problem

The promises must hold under any minority of faults, and the interleavings that break them are too
rare for tests with real processes. `docs/testing.md` describes the result.

## Design

The simulator implements `Environment`, so it runs the production job service and engine unchanged.
The engine's thresholds are drawn low, so that tiny puzzles reach every mechanism.

| Choice | Evidence |
| --- | --- |
| Seeds share a pool of 308 solved puzzles. | Generating a puzzle costs about 15 ms and a seed uses 4.3; a whole seed now costs 37 to 42 ms. |
| No workload over 26,000 positions is in the pool. | With one of 181,440, and workloads twice as frequent, a seed cost 71 ms. |
| Most faults follow a message of a search. | Without that, 30 seeds had 9 recoveries (0.3 each). With it and longer workloads, 3,000 had 2,327 (0.8 each). |
| Some seeds delay node 0's messages and wipe the nodes that answer it. | Without them, 4,000 seeds did not find the missing confirmation round. With them, seed 1848 does. |
| Each reply is checked against the stores, not only against earlier replies. | That check reports four of the five planted replication bugs, without the further disk losses that a client would need to notice. |
| A fault slows all links of a node, and is added to a fifth of the seeds whose faults follow search messages. | `engine.retire_member` was reached in 13 of 50 groups of 20 seeds, and is now in 27. |
| The imported results include two equal ones. | Without them, `records_equal_results_merged` was reached in 2 or 3 of those groups. |
| In half of the seeds, a minority's faults persist until the jobs end. | Four of the liveness faults below show only then. |

## Faults found

| Fault | Frequency | Fix |
| --- | --- | --- |
| **Wrong hardest start** under `step`. The step assumed that no move stays within a depth, but the second search starts from goal positions of both parities. | 15% of seeds | c120a72 |
| `positions_expanded` too low after a driver loss, or too high after a concurrent resubmission. | 2.4% | c120a72 |
| Shard files leaked after a failed removal or listing. | 2% | c120a72 |
| A driver with a faulty disk and full memory never widened. | 1 in 700 | c120a72 |
| A job failed after short disk errors on all nodes in turn. | 1 in 3,000 | c120a72, 5840648 |
| A slow holder made the trace time out and roll back without end. | 1 in 15,000 | c120a72, dacfc5c |
| A resubmission got 503 without a fault. | 1 in 15,000 | aba8134 |
| A coordinator with a failing store never reassigned a job. | 3 in 100,000 | 8af589f |
| A second failed write replaced the retry of the first, and the job stayed queued. | 1 in 100,000 | 8af589f |
| The loser of a concurrent submission removed the winner's retained depths. | 1 in 100,000 | 5840648 |
| Late totals of an earlier attempt reset `recoveries`. | 1 in 100,000 | 5840648 |
| The loser's late expansions were added to the winner's count. | 1 in 100,000 | 986e498 |

Three first fixes were too weak, and later seeds showed it. An immediate retry after all disks had
failed met the same errors; it now waits 30 s. Longer timeouts for the trace did not outlast an
unbounded file queue; the lookup now bypasses that queue. Ignoring late expansions in jobs without a
recovery left them in jobs with one; they are now counted by driver.

A very slow driver that still answered heartbeats stalled its job (seed 62729 at 986e498). It now
[resigns](job-records.md#replacing-the-driver).

## Long runs

| Commit | Seeds | Jobs | Faults | Simulated time | CPU time | Failing seeds |
| --- | --- | --- | --- | --- | --- | --- |
| 5e011d2 | 100,000 | 434,312 | 333,787 | 13 days | 71 min | 8, all fixed |
| 986e498 | 100,000 | 434,465 | 333,572 | 13 days | 62 min | 2, both liveness: fixed in dacfc5c and 429d49b |
| f5d6da2 | 30,000 | 130,870 | 106,047 | 4 days | 17 min | 0 |
| 63f0e50 | 60,000 | 262,262 | 317,065 | 8 days | 37 min | 0 |
| 63dc117 | 20,000 | 87,075 | 103,552 | 3 days | not measured | 0 |

No run had a wrong result, a lost job or a crash. The first two never reached `engine.digest_mismatch`,
`records_quarantined` or `records_corrupt_row`, which need a bug or damaged memory. The simulator now
removes runs from frames, imports conflicting results and corrupts stored rows: 3,000 seeds reach those
probes 776, 2,138 and 411 times.

## Planted bugs

The seeds are those of f5d6da2 or shortly after it. They change with the code.

| Bug | First failing seed | Symptom |
| --- | --- | --- |
| `no_confirmation_round` | 2715 | A result is reported while 3 of 6 nodes hold it. |
| `confirmation_ignores_boot_id` | 5581 | A failure is reported while 2 of 4 nodes hold it. |
| `no_write_back_on_read` | 30 | A result is reported while 2 of 5 nodes hold it. |
| `quorum_is_one_node_short` | 3 | A result is reported while 1 of 3 nodes holds it. |
| `no_catch_up` | 309 | A complete job is not found. |
| `restarted_driver_keeps_its_jobs` | 25 | A job never ends. |
| `stage_ends_one_marker_early` | 3 | Recoveries without a fault. |
| `no_frame_sequence_check` | 13 | Recoveries without a fault. |
| `silent_peer_is_never_suspected` | 75 | A job never ends. |
| `checkpoint_depth_is_counted_twice` | 4 | A wrong histogram. |
| `previous_depth_does_not_migrate` | 3 | Recoveries without a fault. |
| `checkpoint_needs_no_trace_layers` | 23 | A job never ends. |
| `members_keep_files_of_ended_jobs` | 3 | Files remain. |
| `missing_trace_shard_counts_as_empty` | 214 | A job never ends. |

The last bug first survived 12,000 seeds: the trace asked the replicas after any empty answer, so only a
lost shard with the canonical path, beside another optimal path, could show it. An empty answer is now
valid for a part of a query, so the bug also skips the replicas. Seeds now zero every copy of some shards
too, but none was seen to return a non-canonical solution.

Two bugs survived 20,000 seeds after other changes. Claims give each record one more holder, which hid
`confirmation_ignores_boot_id` until most slow-write seeds had only lost disks, and more of them. Since
frames are hedged, a second check drops a frame out of sequence, so removing the first only delays the
recovery; `no_frame_sequence_check` now removes the second.

One seed exceeded the bound on `positions_expanded` by 1 after two parcel losses. The count was right: a
round without a run of known positions expands them again. No fault of the model removes a run, so the
bound is wider only in a seed that has done so.

At aed2954, 16 of the 17 bugs were found, the last by seed 6938. `silent_peer_is_never_suspected` survived 20,000
seeds, because the new recovery from a stalled attempt ended its jobs. A stall without a lost parcel now fails its
seed, and seed 116 finds that bug.

At 5a80ec2, `no_confirmation_round` seemed to be found by seed 316, but through the expansion count,
which an unfixed counter fault could also explain. A planted bug counts only if its symptom fits.

## Spin

The first model of the job records kept three sets per catch-up, and exceeded 2 GB at 24 million
states with 4 nodes and 3 restarts. With one set, nodes numbered by their first restart and 2
restarts, it has 137,000 states, and 1.8 million with 5 nodes. One client suffices, because a
process that raises any replica at any time stands for all concurrent operations.

The missing confirmation round has a counterexample with 3 nodes and one restart already.

The depth model has 1.1 million states on the 2 × 2 grid with two frames. Two frames together with a
lost frame exceeded 2 GB in its first version, so the grid checks them separately.

## When faults start

Most faults start right after a random message, on its sender or receiver, because most simulated time is idle. Some seeds have none.
