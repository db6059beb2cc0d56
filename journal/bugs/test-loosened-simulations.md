# Simulated tests that were loosened, or could not fail

**Found by** a model that read the history of the tests of 0.5.0. Another model made the changes below, so they need a second reader.

## Restored checks

| check | in 0.5.0 | now | what the strict check showed |
| --- | --- | --- | --- |
| A stop of `--combined` | 10 minutes | 65 s | One of about 1,500 seeds fails: two jobs, 9 machines, tasks of 300 ms and stragglers. That is the known issue of slow handovers. CI's seeds have no exemption for it. |
| Recoveries after stops with slow tasks | not checked | checked | Nothing in about 110 such seeds, for one job and one stop at a time. |
| A handover timeout, in `--stops` and `--combined` | excused everything | At most one recovery, and twice the widest depth per timeout | 10 of 192 seeds without crashes count a recovery, all with a timeout below 300 ms. **Open:** `TaskThatOutlastsTheHandoverTimeoutCountsNoRecovery` is the expected failure with the default. |
| Wipes of two neighbors | 2 times the positions, one seed | The median of 7 seeds is below 1.9, and none starts again. **Open:** 1.3 is an expected failure. | 1.64 to 1.84 in 11 of 12 seeds, and 2.3 in one. The three single wipes alone replay 38 to 62% of the work so far. |
| Recoveries of a resize with a lost node | no bound | 2 | Nothing. |
| A member with a small disk | 50,000 bytes, `disk_failure` accepted | It is not accepted. **Open:** 20,000 bytes are an expected failure. | With 20,000, all of 12 searches of positions and 4 of 12 of matrices lose the member. |
| The expansions of a random seed's job | Doubled in any seed with bounded searches, and unbounded for bounded jobs | One search for each limit that has ended since the job's creation. The limits of concurrent jobs count too. | Nothing in 1,000 seeds. |
| `PartialCutTest` | One seed per cut | 8 seeds per cut, and 16 for 81 nodes | See below. |
| The probes `engine.abandon_bounded_search` and `engine.abandon_move_limit` | dropped | required | 1,000 seeds reach them 10 and 4 times. |

The open rows need other rounds or another log, and no fix was tried here.

| partial cut | seeds | 25 s or more | longest |
| --- | --- | --- | --- |
| 4 of 9, silent | 100 | 1 | 32 s |
| The other three of 9 and 23 nodes | 300 | 0 | 17 s |
| 15 of 36 | 20 | 1 | 57 s |
| 35 of 81 | 54 | 13 | 129 s |

Any commit redraws the seeds, so each cut permits a number of slow ones that these rates exceed with under 1%. **Open:** that none of 81 nodes is slow is an expected failure.
In the two slow runs that were read, link checks were repeated: until 18 members were left, or once more in the last depth.

## Planted bugs

- A process that is killed at the CPU limit no longer counts as a detection. All 71 bugs are detected without it, but `continuation_runs_finished_intervals` took minutes. `--stops` now compares
  each progress with the reference, and its test ends at the first failing seed. All checks of progress now include the distances of a hardest start.
- `joining_member_looks_ahead` now also removes the `CHECK` that was made for it, and is detected by a wrong digest. Delayed joins of new nodes never showed it, because a node
  without tables has no sources to get wrong. A retired member that returns has them, and shows it in about a quarter of the seeds.

## New cases

| case | test |
| --- | --- |
| Combined faults in bounded searches, labels and weighted positions | `CombinedFaultsTest`; each kind must reach a replay after a loss. |
| Combined faults during a resize | `ResizeWithFaultsTest`. 800 seeds of `--resized` gave no wrong result or hang. In one, a stop during the resize counted a recovery; like two stops at once, that is not checked. |
| The deletion of a running analysis beside an absent node | `AnalysisFaultTest.DeletionEndsARunningAnalysisAndErasesItsFiles` |
| A straggler within a step of hundreds of members | `StepStragglerDetectorTest`, and a planted bug |
| A stop after a narrowing, instead of seed 1000108 of `--stops` | It found [another bug](stop-after-narrowing.md). |
| Four of nine nodes lost, three of them adjacent | `NodeLossTest.LossOfAMinorityWithAdjacentNodesDoesNotStartAgain`, and a planted bug |

The last one reproduces the restart that b711a7ac had only inferred. It needs logs without old output entries, which short disks give in the simulator. Without that commit, 25 of 30 such
seeds start at depth 0. With it, none of 280 does, with up to two members retired: those still list entries, and so count as members. The search mostly returns to an early
snapshot instead, and repeats nearly as much.
