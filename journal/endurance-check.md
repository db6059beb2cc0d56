# Faults aimed where the mechanisms of long searches meet

## Problem

Interrupted steps, streamed replays, the step cache, copies on nodes, compaction and direct frames were written in
parallel, and each was tested alone. Release 0.4.0 gave a false "unsolvable" where two such mechanisms met. This check read the
changes for what no digest covers, and then combined them in the simulator.

## Method

`simulate_cluster --combined` overlaps stops, stragglers, crashes, wipes, the loss of all workers, short and hung disks,
pauses, partitions, cut links, damaged files and power losses. Each fault follows a probe by a few events. Over half of the
seeds spill, a twenty-fifth have 33 to 40 machines, and a quarter have a second job. The seeds cycle through positions, a conversion,
matrices, bounded searches, labels and weighted positions, with hardest starts and analyses. Results, the histograms of the progress and
lower bounds are compared with the reference.

One seed in eight has only stops and stragglers, and may repeat no work. Another one lets a run vanish behind the link's
checksums. That is outside the fault model, but shows what the digests would catch of a bug.

`CombinedFaultsTest` requires five combinations of probes, each within one seed.

## Results

Over 30,000 seeds, on successive versions of the check, gave no wrong answer, crash or hang within the fault model. In 432 of
them, all clusters had over 32 machines.

| finding | seed | cause | change |
| --- | --- | --- | --- |
| A stop counted as a recovery, and replayed one depth. | `1000108 --stops`; 1 of 2,880 | The last step narrowed the search to its driver, which invited the nodes at once. That aborted a member that still awaited its last markers, so its trace entry was lost. | After a narrowing, the driver polls the members until they have ended their rounds, for at most `silence_timeout`. |
| After a vanished run, a search went on with a wrong depth. | `600996` of an earlier `--combined` | A mismatch removed only the snapshots in memory. A new driver resumed from a saved one beside replayed ranges, where candidates cannot be compared. Each handover saves a snapshot and can change the driver. | A mismatch also removes the saved snapshots and copies of its step. |
| The same, in a continuation | The same seed | A replayed open step compared its two complete depths, but not their retained parts. | It compares those too, except the older depth of matrices, which seeds omit. |

Vanished runs can still go unnoticed in three cases, which `docs/recovery.md` lists as limits. A member is lost in the same
step, for which `handover_timeout` suffices. A node that has missed the mismatch offers its snapshot to a new driver. Or the step exceeds
`max_positions`, and is therefore not verified.

## How strict the tests were

Each mutation ran against seeds 1 to 96 of `--stops`, which CI runs, and of an early `--combined`. The numbers are failing seeds.

| mutation | `--stops` | `--combined` | now also detected by |
| --- | --- | --- | --- |
| A continuation forgets the counters. | 3 | 10 | `SearchStateTest` |
| It forgets the sums of the component hash. | 1 | 4 | `SearchStateTest` |
| It forgets the goal. | 0 | 2 | `SearchStateTest` |
| It forgets the goal's delay, the unfinished depths or the least pruned length. | 0 | 0 | `SearchStateTest` |
| The history of outputs, or of later steps, ignores the unfinished intervals. | 0 | 0 | `SearchHistoryTest` |
| The step cache ignores the history. | 0 | 0 | `StepCutSnapshotTest` |
| It ignores its input. | 3 | 1 | |
| A round ends before its direct frames arrive. | 7 | 11 | |

The code was right in each case, but seven of eleven mutations passed `--stops`, and a lost goal is a wrong answer. A seed
interrupts about one step, and rarely the one that matters. Unit tests of the state are the cheaper guard.

The changes to existing tests keep their strictness. The model of depth termination with `DIRECT_FRAMES` includes every execution of the
configuration that it replaced. The full-disk case of `replay_test.cc` fills the disk at once, and `SpillTest` covers the gradual case.

## Wrong guesses

- Repeated expansions without a recovery, in 6 of 4,000 seeds: the check had given the members different values of
  `conversion_depth`, so one looked ahead into a conversion.
- A stop of over 60 s: the simulator gives each of a handover's thousands of tiny tasks the duration of a large one.
- Two recoveries after stops with tasks of up to 300 ms. One driver stopped after its search had ended, and probably gave up the wait of 3 s
  for the commit. In the other, a node missed two invitations, probably as a straggler. The check now permits a recovery with such tasks.
- `1001626 --stops` reports a recovery. Its small search seems to have ended, uncommitted, when its driver stops, and small searches may start again.
