# Replay instead of rollback

## Problem

One failure set all members back to a checkpoint, and routine two-copy checkpoints cost 14 to 19% on separate machines. A
planned stop counted as a failure, and one lost machine of 600 idled 24 others.

The design is in [docs/recovery.md](../docs/recovery.md). Erasure-coded checkpoints, repairing the open round in place and
retaining all depths lost by estimate, and were not built.

## Measurements

`sliding-step-2g` on 9 one-thread nodes of one 32-core machine, over virtual links. Other work kept its load at 20 to 55, so
the CPU times mean more than the durations. Single runs unless a range is given. Every result was exact.

| without a fault | seconds | MiB sent | event thread, CPU s | file thread, CPU s | compute, CPU s | peak MiB per node |
| --- | --- | --- | --- | --- | --- | --- |
| 0.3.0, 3 runs | 14.8 to 17.6 | 2,426 to 3,485 | 12 to 17 | 4.1 to 7.4 | 126 to 146 | 86 |
| Log, positions, 2 runs | 15.5 to 15.8 | 427 to 469 | 5.3 to 5.7 | 0.8 to 0.9 | 135 to 138 | 128 |
| Log, bit matrices with uncompressed parcels | 19.8 | 3,324 | 17 | 3.2 | 44 | 292 |

The log costs about 1 ns per sent byte: 0.6% of the CPU time with positions, and 5% with those matrices. Keeping the open
round's input raised the peak memory by half.

| fault at the widest depth | detection | replay | expanded again |
| --- | --- | --- | --- |
| Positions, a member is killed | at once | 1.7 s | 7.1% |
| Positions, a member is paused | 1.4 s | 2.8 s | 11.2% |
| Positions, the driver is paused | 1.5 s | 1.6 s | 11.4% |
| Matrices, a member is paused | 1.3 s | 3.0 s | 8.0% |
| Matrices, the driver is killed | 0.1 s | 2.9 s | 6.0% |
| Labels, `parking-slide-2g`, a member is killed | at once | 0.4 s | 11.4% |
| Positions, SIGTERM for four nodes, among them the driver, at a fifth of the search | | 0.2 s | 0 |

About 5.6% is the lost node's own work. During a silence, the survivors also finish the open depth and the lookahead, which
are both repeated.

## Choices

- **Snapshots hold a step's input**, not its predecessor's output. Survivors then resume without sending anything, and keep
  their ranges and tables. A member that the failure finds a round behind repeats that round on its own ranges.
- **One sampled map serves the whole replay.** The balancer needs two rounds to react, and a move rebuilds tables. Replays
  take about 1.6 times what perfect balance would.
- **Listings are delta-coded.** Whole interval lists would be about 80 MB for 600 members and 144 steps, by calculation.
- **Each link counts its parcel bytes.** The digests reveal a missing parcel a round later, when the input is already a
  snapshot, and a replay can verify only the completed depth.
- **A handover is a recovery that has lost nothing.** It replaced the swapping of slots, which retired one member at a time.
- **In an incomplete grid row, the preceding row receives for the absent slots.** Applied at every stage, that keeps the
  reports in slot order. Attaching the extra members to hosts would add two stages to every round.

## Repeated failures

With a random node wiped every 2 s, the first version never finished: a second failure during a replay took the only
remaining copy of a checkpoint. A simulation whose rounds cost more than their work showed further causes. The changes, in order:

| change | effect |
| --- | --- |
| Restore lost copies in a replay's first round; exclude a crashed node for only 0.5 s | The search kept its depth, but stayed on 6 of 9 nodes, because widening takes three rounds. |
| Resume on all members, and give the lost ranges to those without any | 8 nodes, but replays still overlapped the next failure. |
| Copy the survivors' snapshots before the replay (commit `825d61e`) | None, and removed: a wiped survivor's log is still needed for the ranges under replay. |
| Start again after six aborted replays, if two thirds are lost | The simulation left its endless replay, and entered another. |
| Checkpoint after at most a third of an attempt's steps | Checkpoints still lagged ten steps. |
| Confirm a checkpoint without waiting for the disks | Three to five steps, but the first round outlasted the failures' interval. |
| Batch small transfers | The simulated job ended. The real one took 50.7 s against 18.8 s, with 23 recoveries and 43% expanded again. |

Wiping four of nine nodes, four times in turn, replays 44 to 81% of the work so far each time, on five nodes. Two copies do
not help against that.

## A restart of all nodes

On 24 machines, `tiles-2x7-44g` with positions lost one node at depth 63, and all power at depth 77. The second recovery
replayed nothing, but took 40 s and sent 22.8 GB. New boot IDs and moved snapshots were wrong guesses: any second recovery
made the job's first checkpoint, which copies every trace entry so far. The depth of the next checkpoint sent 3.7 GB.

Copies do not help against a restart that keeps all logs, so it now causes no checkpoint. Omitting only the replay's checkpoint
would have moved the same copies four steps later. The change was tested in the simulator only.

## Batches, cost and cached tasks

The members run one round per lost step, and verify the open step's input. They read the logs in **batches** of steps that take at most an eighth of their memory,
or one step ahead if all run a large replay.
Survivors keep their ranges and tables. Lost [units](../docs/engine.md#balancing) are divided by their recent work, and other ranges by samples.

`choose_resumption` counts a replay as 1.5 times its work. If that is clearly dearer, or has failed three times, the search returns to an older state, or without a whole checkpoint to depth 0.

Members with spare memory **cache** their finished tasks in steps of over 20 s. From a job's second recovery on, all do in an attempt's
first four steps, so a step can outlast the interval between failures, and an interrupted conversion is abandoned.

## What the open step must match

The open step must match the original attempt in every role if all its input is that attempt's snapshots. Otherwise its two complete depths
and goal positions must, except what differs between executions: runs of a conversion, goal runs of labels and converted searches, label payloads, and the older depth beside the seeds of an earlier recovery.
A cut counts with the digests that its tasks have read, which must match its member's input. A mismatch removes it.
