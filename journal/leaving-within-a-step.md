# Leaving within a step

**Problem.** A handover took up to three rounds: the current step, a last one without a lookahead, and the first one after it, for which the
leaving node still waited. SIGTERM gives 60 s, so with depths of 20 s or a long replay a stop became a crash. A straggler needed three
depths to be found and three to leave.

## Options

| option | repeats | verdict |
| --- | --- | --- |
| End the attempt at once, and resume from the kept snapshots | The open step: up to 7.5% of `parking-slide-2g` | Only as a fallback. Stops that are more frequent than depths would never let the search end. |
| The same with a `StepCache` or [cut](open-steps.md) | The leaver's finished tasks, or their products | A cut exists only for matrices, and a sole member has neither. |
| The cuts of [step-life.md](step-life.md) | The running tasks | It needs a planner with a step per interval. A stop does not need that, because all members are alive. |
| **End the round early, and continue the depth in a further step** | Nothing | Chosen |

An interrupted step passes its unread input on in five more roles. Exchange, snapshots, copies, digests and the planner only see roles and steps, so they
are unchanged, apart from the history ID of that step's output entries. It costs one pass over the unread runs, and a second copy of depth d-1 for the ranges that move.

**A replay** is ended instead, because it already resumes from its last step. But it reads its sources in batches, so a draining node would have to stay. An evacuation copies
those sources to other logs first. They then also survive a second stop.

## Wrong guesses

`simulate_cluster --stops` found the first three in its first 2,000 seeds, and the ordinary seeds found the fourth.

- **An evacuated output entry was skipped while it was still in memory,** because `read_output` returned for an entry without blocks. The replay then lacked candidates.
  Digests caught most cases, but two seeds counted too many positions: only the open step's two depths are compared with the original attempt.
- The previous depth of a continuation is not reproducible with single positions: it holds the accepted keys of unfinished intervals.
- A draining node that is released when all members have ended the replay can still owe an acknowledgement.
- **Discarding the lookahead** of an interrupted round expanded positions twice without a recovery, against `SINGLE_EXPANSION`. The driver now stops the lookahead first, and interrupts
  only the round that uses it. A member whose own tasks took over 20 s has no lookahead, so that wait is short. For the same promise, the fallback counts a job's first recovery if it repeats expansions.
- A continuation may run only its own intervals, or a task accepts successors where it has nothing to compare them with. I saw that while writing the model.

## Stragglers

With one of four one-thread nodes paused for 4/5 of the time, `sliding-step-2g` took 1.24 to 1.32 times as long as on the other three. The node was never retired: with tables, the limit was a
twelfth of the median speed, because speeds are noisy. The balancer moved its units too slowly, and every round waited for its pauses.

The share of processor time in a member's tasks does not depend on the puzzle, so it needs only a factor of 2.5 and 0.6 s. My first version timed only step tasks and also waited for 3 rounds and 1.2 s.
It took 2 to 4.5 s, in which the conversion had given the node a full share of the tables: 1.11 to 1.41 on a loaded machine. Conversions and table building now count, a long step is polled, and queued tasks are skipped.

Polling small steps changed the random numbers of every simulation, and three tests with narrow margins failed. Such steps have nothing to gain, and are no longer polled.

## Fixed timeouts

| timeout | finding |
| --- | --- |
| Starvation, 5 s | It took a busy event thread for a starved one. An overdue tick now counts only if that thread ran for under a fifth of it. |
| Silence, 1.3 s and an eighth of the last round | A new attempt, or a short barrier, forgot the last round. The job's last whole step now counts. |
| Gathers, 3 s | They get the same addition. |
| Retirement, 60 s | Shorter than a long depth. It now doubles. |
| Hung disk, 15 s | 7 s if the node's tasks also block a handover. A slow sync alone must not turn a stop into a crash. |
| Stall, delivery | They follow activity and bytes. |
| Waiting for a larger or rebooting node, 60 s | Short for a job of hours, but `LIVENESS` promises it. Unchanged. |
| A stop, 60 s | A node with more data than it can send in about 50 s still crashes. Unchanged. |

## Figures

| stop | seconds to the exit | repeated | recoveries |
| --- | --: | --- | --: |
| Simulated steps of minutes, with tasks of 0.6 s: a member, the driver, a worker or the only node | 7 to 12 | Nothing | 0 |
| Simulated replay of 30 steps | 30 | Under 0.1% | 0 more |
| `parking-slide-2g` with positions on three nodes that share a core, in a depth of about 4 s | 4.4 | Nothing | 0 |
| `sliding-piece-2g` after the loss of nine workers, in a replay that busy loops slow to over 60 s | 21 | A part of one replayed step | 0 more |
| The driver stalls, on real processes | 6.3 | | 1, for the stall |

The simulated times are from before the driver stopped the lookahead first. The others are single runs.

`bench/failures slow-node --nodes 4 --workload sliding-piece-2g` ran only on a machine with a load of 120 to 150 on 32 cores. It gave 1.00 and 1.27, and 1.01 for the build before these changes,
so **these runs show neither the target of 1.05 nor a gain.** Both retired the node 4 to 5 s after the conversion, and the handover took another 3 s. What limits that is the first step of matrices: its
tasks build tables, and take a second or more on the slow node. The evidence needs three of them, and the handover waits for a fourth. Smaller tasks in that step, or stopping the running one, would shorten both.

## On an idle machine

Three later runs, with [the revised rules](rounds-on-64-machines.md#gatehouse-slide-again) and eight cores per case. One of five nodes is five times slower; the ratio is over the other four alone.

| workload | ratios |
| --- | --- |
| `sliding-step-2g` | 1.01, 1.07, 1.03 |
| `sliding-piece-2g` | 1.00, 0.93, 1.00 |

SIGTERM ended a node of the second workload in 0.75 to 0.99 s, without a recovery. Over the 58 cases of `bench/compare`, the changes for long searches together left the time at 1.00 and the memory at 1.01.
Six short cases took 1.13 to 1.18 times as long; they were not profiled.

## A stalled driver

`stop-during-stall` passed in two CI runs, and then a stop took 17.9 s against its limit of 15. Three attempts in turn ended after about 5 s each, because the stalled former driver
got almost no processor time; the log suggests that it was used again as a source. The test is again the expected failure that it was in 0.4.1, with the same limit.

A run of 22.3 s confirmed that: the first successor was the stopping node, and its planned handover dropped the exclusion. A starved node now lists no entries, and counts as absent.
Twenty runs, two at a time on four cores of a loaded machine, took 2.9 to 12.8 s, with a median of 7.2. In the slowest, the stalled driver was never found starved, and handed over at its own pace.
That margin is too small, so the test remains an expected failure.
