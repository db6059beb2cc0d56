# Simulated tests that were loosened, or could not fail

**Found by** a model that read the history of the tests of 0.5.0. Another model made the changes below, so they need a second reader.

## Restored checks

| check | in 0.5.0 | now | what the strict check showed |
| --- | --- | --- | --- |
| A stop of `--combined` | 10 minutes | 65 s | One of about 1,500 seeds fails: two jobs, 9 machines, tasks of 300 ms and stragglers. That is the known issue of slow handovers. CI's seeds have no exemption for it. |
| Recoveries after stops with slow tasks | not checked | checked | Nothing in about 110 such seeds, for one job and one stop at a time. |
| A handover timeout, in `--stops` and `--combined` | excused everything | At most one recovery, and twice the widest depth per timeout | 10 of 192 seeds without crashes count a recovery, all with a timeout below 300 ms. **Open:** `TaskThatOutlastsTheHandoverTimeoutCountsNoRecovery` is the expected failure with the default. |
| Wipes of two neighbors | 2 times the positions, one seed | The median of 7 seeds is below 1.9, the second largest below 2.2 and the largest below 3.2, and none starts again. **Open:** 1.3 is an expected failure. | The median of 682 seeds is 1.70; 5 exceed 2.2, and 2 exceed 2.5, with up to 2.74. The three single wipes alone replay 38 to 62% of the work so far. |
| Recoveries of a resize with a lost node | no bound | 2 | Nothing. |
| A member with a small disk | 50,000 bytes, `disk_failure` accepted | It is not accepted. **Open:** 20,000 bytes are an expected failure. | With 20,000, all of 12 searches of positions and 4 of 12 of matrices lose the member. |
| The expansions of a random seed's job | Doubled in any seed with bounded searches, and unbounded for bounded jobs | One search for each limit that has ended since the job's creation. The limits of concurrent jobs count too, but a solvable job that `auto` ends exhaustively keeps the factor of 2. | Nothing in 2,000 seeds. |
| `PartialCutTest` | One seed per cut | 8 seeds per cut, and 16 for 81 nodes | See below. |
| The probes `engine.abandon_bounded_search` and `engine.abandon_move_limit` | dropped | required | 1,000 seeds reach them 10 and 4 times. |

The open rows need other rounds or another log, and no fix was tried here.

| partial cut | seeds | 25 s or more | longest | the test permits |
| --- | --- | --- | --- | --- |
| 4 of 9, silent | 567 | 13 | 58 s | of 8 seeds, 2 from 25 s, 1 from 45 s, none from 120 s |
| 4 of 9 with the driver, reset | 906 | 0 | 6 s | none from 25 s |
| 10 of 23, reset | 860 | 0 | 20 s | none from 25 s |
| 10 of 23 with the driver, silent | 947 | 4 | 36 s | 1 from 25 s, none from 75 s |
| 15 of 36 | 299 | 10 | 72 s | 2 from 25 s, 1 from 75 s, none from 180 s |
| 35 of 81 | 84 | 19 | 129 s | of 16 seeds, 9 from 25 s, 4 from 60 s, 2 from 130 s, none from 300 s |

Any commit redraws the seeds, so these rates exceed each permitted count with about 0.3% or less. The last bound of a row is an extrapolation. One cap just above the longest stall would fail
in several percent of the commits. Five of the 1,853 cuts with the driver count 5 recoveries, and the test still permits 4, so about 4% of the redraws fail.
**Open:** that none of 81 nodes is slow is an expected failure.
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
