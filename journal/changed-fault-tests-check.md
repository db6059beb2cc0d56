# Are the changed fault tests as strict as before?

A model that wrote none of them read every change to an existing test, model, planted bug and required probe from release 0.5.0 (4934a898) to c135d7cd.
It built and ran nothing, so the rates below are their authors'. "Corrected" means that it reported a gap, and read the correction.

## Looser, or not narrow

| test | change | verdict |
| --- | --- | --- |
| `PartialCutTest`, `simulation_wide_partial_cut` | 8 or more seeds instead of one. Up to 2 of 8, or 8 of 16 with 81 nodes, may take 300 s instead of 25 s. | **Looser.** The known issue ends at 130 s, and no cut of 23 nodes was slow. The guarantee lost its "rarely 40 s". |
| `NodeLossTest.CheckpointSurvivesTheLossOfTwoNeighborsOnceFailuresRecur` | The median of 7 seeds is below 1.9, instead of one seed below 2. None may restart. 1.3 is an expected failure. | Stricter on the median, but **three seeds have no bound**. |
| `faults_large_random_auto` | Accepts a worker's stop of 15 to 39 s. | Expected failure with a row. **It does not require the replay** that the row names. |
| `faults_combined` | New in CI. Accepts any stop of 15 to 29 s. | **It does not require the stall** of the row, which does not name it. |
| `faults_large_wipe-in-turn_auto`, `faults_large_wipe-periodically_positions` | Accept restarts at depth 0. | Expected failures with a row, but **for any number of restarts**. The second no longer checks the resumption at all. |
| `CatchUpTest.*WaitForA{LiveNode,LoadingNode}*`, `NewClusterStartsOnceANodeWithAnUnreadableStoreStops`; `RESTORED_STORE` of `catch_up.pml` | Removed with the wait for a loading store. | **A weaker promise:** a new cluster answers 404 until the store has loaded. Corrected: that is a stated limit, and three tests show that no job is lost. |
| `roles_test.py` | A designer gets 503 without a majority, instead of a stored result. | **A weaker promise,** for a stronger one on revocations. The changelog states it. |
| `LocalSearchTest` | 10 MiB instead of 8. | Looser, but no fault test. The changelog states the earlier memory limit. |

## As strict, or stricter

| test | change | verdict |
| --- | --- | --- |
| `--combined`, `--stops` | A stop has 65 s again. Dense runs and handover timeouts have bounds. Vanished runs meet every fault. | Stricter. A stop during a resize may count a recovery, which has no row. |
| Seeds 91020 and 1000108 | Removed. | Replaced by a required replay with a mismatch, and by an aimed test with a planted bug. |
| The simulator's promise checker and clients | Bounded jobs have a bound. Tags, priorities, ended imports and workers' files are checked. | Stricter. Corrected: concurrent limits had raised an exhaustive job's bound. |
| The count of searches without a fault | Omits planned handovers. | As strict: recoveries must still be 0, and each position expanded once. |
| `CutOfWrongInputTest`, `ReplayTest` | The fault may follow the now earlier mismatch. A bit error or an edited snapshot reaches the later checks. | As strict; planted bugs need both. |
| Planted bugs | Three left with their code, and four are new. A kill or a `CHECK` made for the bug detects nothing. | Stricter. |
| Required probes | Two are restored, and three are new. | Stricter. |
| `JoiningMemberTest`, `RecoveryTest.CountsARecovery*` | 32 and 12 seeds instead of one. | Stricter. |
| `SpillTest`, `ResizedSearchTest`, `WorkerDeletionTest` | No disk failure; at most 2 recoveries; absent workers are named. | Stricter. The tiny disk is a narrow expected failure. |
| `DriverLossTest.Resubmission*` | New. | Corrected: it had passed without its fix. |
| `CatchUpRuleTest`, other `CatchUpTest`s, `StoreFaultTest`, `ResizeTest.EpochMarkers*` | A majority of empty stores waits for the operator. A hung store no longer stops a new cluster. | Stricter on safety. |
| `StableListingTest`, `ResultReuseTest`, `RecoveryPolicyTest`, `SearchLogTest`, the store's and frames' tests | Follow the new records, fields and versions. | As strict. |
| `catch_up.pml` | `ANY_WIPES` replaces the rules for corrupt stores. Liveness excepts a lost majority. | Stricter on safety, and as the guarantees state. |
| `claims.pml`, `revocation.pml`, `flow_control.pml` | More faults and properties. | Stricter. The one excluded case of the claims has a row and a test. |
| `faults_stop-during-stall`, `known_bug_*` | Only 15 to 29 s with status 0. A timeout or a failed set-up fails. | Stricter. |
| The history checker, `restore-backup` | Checks tags and priorities, and permits an imported tombstone of an unshown job. The restore runs a bootstrap. | As strict. |
| `known_bug_position_space_memory`, `known_bug_failed_allocation` | Their triggers are regular tests of `cli_limits`. The second keeps a harder trigger. | As strict. Corrected: the first had three searches instead of six. |
| `known_bug_up_after_copied_config` | Replaced by tests of `cli_launch` and of the data directories. | As strict. After a reboot, [old stores are undetectable](undetected-old-stores.md). |
| The command line's tests of data directories, launches, ssh, upgrades and resizes; `install_kubernetes` | Nodes wait with status 3 where `up` refused with 2. The test of 0.4.1's job marker left with its code. | As strict. Corrected: a check of `up` on removed nodes had been dropped. |
| `cli_store_damage` | Restarts until the databases are equal. | As strict: every node must still salvage. |

## Documents

- Seventeen rows of the known issues had no test. Every test that a row names exists.
- `analyze` can now fail by a default time limit, which the guarantees permit and the changelog states.
- Corrected since: the README described a known issue without a row, and the changelog omitted the [vanished runs](bugs/vanished-runs.md).

## Later changes

A second model, which wrote none of these, read them.

| test | change | verdict |
| --- | --- | --- |
| `PartialCutTest` | Graded bounds per cut, from thousands of measured seeds. | Narrower than 300 s for all but 81 nodes. **Still looser for one seed** than the 25 s of 0.5.0, which that seed met by chance. |
| `NodeLossTest.CheckpointSurvivesTheLossOfTwoNeighborsOnceFailuresRecur` | The two largest ratios are below 2.2 and 3.2. | Every seed now has a bound. |
| `WorkerTest.SearchesAsFastAsTheSameNumberOfNodes`, `CheapestResumptionTest.SearchWithoutACheckpointStartsAgainIfMostMembersAreLost` | [Freed from the first wide depth](bugs/test-first-wide-depth.md). | Their limits and seeds are unchanged. The old ones failed for as many seeds in 0.5.0. |

## The changes for 500 machines

A third model, which wrote none of these, read the changes after 8d3f729f. It ran the old setups on that commit ("before") and on 94aeab09 ("after").

| test | change | verdict |
| --- | --- | --- |
| `ShortDiskTest.PauseOfTwoNodesDoesNotFailTheJob` | Writes take 1.5 ms instead of 150. An earlier increase of its memory is undone. | **The old test showed a real weakness:** the job failed in 13 of 72 runs before, and in 5 after. The cause, queued writes, is the author's finding. The new test passes on 12 seeds and still requires a new start. The old setup is now an expected failure with a row. |
| `ShortDiskTest.LossAfterAShortageRepeatsLittleWork` | The same writes. | **The same:** no checkpoint was confirmed from depth 50 to 110, and over 60% was repeated in 6 of 24 runs before, and in 7 after. The new test fails without `resume_logging`. The old setup is now an expected failure with a row. |
| `WorkerLossTest.NodesResumeFromTheLastCheckpoint` | The mean of three depths is below 0.3, instead of one depth. | **Looser.** With 20 workers, depths 60 to 67 repeat 0.31 to 0.38, so more than one depth was affected. It is no regression: of 42 losses, 11 exceeded 0.3 before (at most 0.47) and 10 after (0.36). Each loss now has a bound: 0.3 with 9 workers, and **still 0.4** with 20, which has a row. |
| `LongStepTest`, its setup | Waits for a step of over 30 s. | As strict: the premise is still asserted. |
| `LongStepTest.StragglerLeavesWithinAStep` | The slowdown comes 10 s into a step, instead of 30 s. | An easier fault with the same limits. The old test was wrong: the rule keeps a member that cannot triple the step. It failed in 3 of 24 runs of matrices before and in 9 after, but such a step ended within 123 and 128 s. |
| `PlannedStopTest.RollingRestartRepeatsNothing` | Runs with and without drains. | **Was looser with drains:** one drain could reach the count of 3. It requires three handovers again, and drains. A later change gave it only a wide search's deadline, so it now also runs with the default. |
| `DrainTest`, `MemberDrainTest`, `--stops` | Eight times the `drain_timeout`. | As strict: a narrow search now gets an eighth of it, so the deadlines are the same, or a little longer with over 16 members. The tests of stragglers follow the new rule and probe. |
| `FaultInjector::prepare_upgrade` | Requires a job record in every store, instead of any record. | [The fault was wrong](bugs/test-upgrade-with-only-claims.md): 0.3.0 has no claim records. By its author's count, 25 upgrades remain of 26. |
| Two tests of handovers, `--stops` | The former disable drains, as do a third of the latter's seeds. | They test the same paths as before. `DrainTest` and the other seeds cover drains. |
| `WorkerTest.HandsItsRangesOverBeforeItStops`, the scenario `stop_minority` | Accept a removal for a handover. | As strict: no work may be repeated. |
| The scenario `rolling-restart` | Accepts a drain for a handover. | The old test was wrong: it failed in CI when three members were drained and the job ended before the driver's turn. As strict, by another model's reading, which also found that `choose_unretired_worker` matched an outdated log line. |
| Three tests of lost copies | Their victims follow the new placement. | As strict. The old victims no longer hold each other's copies. Two names still say "neighbor" for such a holder. |
| `TestProxy` | Sets `TCP_NODELAY`. | The proxy was wrong. The cuts, the order and the required duplicates are unchanged. |
| `SnapshotScheduleTest`, tests of the balancer, watermarks and claims | Follow the new policies. | No fault tests. A wide search makes fewer checkpoints by design. The balancer's first epoch may move 10 units instead of 6. |
| Seeds, models, planted bugs, required probes | More thresholds, behaviors, bugs and probes. None is removed. | Stricter. |

## The fixes after 90d1b94c

A fourth model, which wrote none of these, read each commit's changes, and ran the old setups of the first two rows of each table.

| test | change | verdict |
| --- | --- | --- |
| `PlannedStopTest.TaskThatOutlastsTheHandoverTimeout*` | No longer an expected failure, but its slowdown fell from 400 to 250, and ended before the signal. | **Was looser.** Corrected: the old fault is back, and passes on 10 seeds, in stops of 400 to 530 s. A task of over 120 s still counts a recovery, and now has a row and an expected failure. |
| `LongReplayTest`, which is new | A later commit raised its bounds from 1.5, 1.8 and 0.5 to 1.8, 2.2 and 0.6. | Eight seeds reach 1.57, 1.76 and 0.31, so the first bound was wrong. Now 1.7, 1.9 and 0.5: **two are still looser.** A new start would take about 1.3. |
| `test_import_stops_at_a_full_queue*`, which replaces `known_bug_queue_memory` | A later commit admitted more jobs, and dropped the bound of 64 MiB. | **Looser.** Eight runs took 59 to 62 MiB, and its author's up to 63. It has a bound again, but of 68 MiB. |
| `external_holders.pml` | The coordinator can fail, but an unlisted worker wrote no files. | Corrected: the model holds without that assumption. Stricter. |
| `known_bug_linked_store_directory` | Replaced by a test that deletes the directory, instead of renaming it. | [The old test was wrong](bugs/linked-store-directory.md). **No test has a failed file system.** |
| `--combined` | Fails on a stop's timeout. Still excuses overlapping stops, whose row had been removed. | Stricter. Without the excuse, 1 of 160 runs of stops failed. Corrected: the row is back. |

| test | change | verdict |
| --- | --- | --- |
| `SnapshotEvictionTest.WipeRepeats*`, `ReplayTest.DriverWaits*` | Each of six seeds that evicts; the late nodes hold both copies. | As strict. The old setups fail only their premise, a probe, and the limits are unchanged. |
| `SpillTest.MemberWithASmallDisk*`, `RollingRestartRepeatsNothing` | 30,000 bytes instead of 50,000; each batch includes the driver. | Harder faults with the same limits. The old setups pass too. |
| `PartialCutTest`, `WorkerLossTest`, `SlowShortDiskTest`, `MemberWithATinyDisk*`, `PackOnSlowLinks*`, the concurrent submissions; `faults_combined`, `faults_large_random_auto`, `faults_stop-during-stall` | No expected failure or excepted seed remains. | Stricter: 25 s and 0.3 hold for every seed again. |
| `HandoverWaitsForTheLastRound*`, `--stops`, required probes, `catch_up.pml`, `CatchUpTest` | More start depths, settings, probes and faults. A new cluster waits for a loading store again. | Stricter. No planted bug has changed. |
| `TraceLimitTest` | The new start needs `carry`. | As strict: the old puzzle must now end without a recovery. |
| `RunStoreTest`, `RecoveryPlanTest`, `MemberDrainTest`, the tests of listings, histories and linked stores | Follow deferred spills, the widths of steps and the release by copies. | As strict: a full disk still throws, on the retry or without headroom. |
| `TokenRevocationTest` | A revocation is exported. | As strict on its survival. It now counts in `neroli_job_records` and `has_records`. |
| The other removed `known_bug_*`; `mistyped_row_with_comment`, `representation_restart` | Regular tests; triggers that still fail. | As strict, by reading. The tests for `generate_starves` and `job_index_memory` are smaller, and the latter measures no memory. |

**Promises.** The guarantees now state that a node exceeds `--memory` if it starts with too many jobs, or drives a solution beyond the stated length. Corrected: that has a row again, but no test. A half-closed connection ends its `wait`, and
a stalled transfer that blocks others ends after 5 s. "Rarely 40 s" for partial cuts is the text of 0.5.0.

A later change makes `request_isolation_test.py` wait until its paused nodes have stopped. By the reading of a model that did not write it, its assertions and limits are unchanged.

These two changes followed a failed run of CI. The reasons are their author's, and another model read them.

| test | change | reason |
| --- | --- | --- |
| `faults_large_wipe-in-turn_auto` | **Looser:** the expected failure also accepts 100 to 200% of repeated work. The reader had found no upper bound, and holds that even this loosens a limit that should stay until the bug is fixed. | The [open bug](bugs/wipes-every-two-seconds.md) repeated 130% in one run of CI, between depths 114 and 120. In three runs each on busy cores, the program repeated 34 to 63%, and 45 to 53% before the fixes of recovery. |
| `test_solution_trace_counts_toward_max_seconds` | `carry`, a longer corridor, and 3 s instead of 2. | The pruned trace ended within the limit. The search now takes about 2 s, and the job 8.5 s without a limit. **Not as strict** on a machine 1.5 times slower, where the search alone exceeds the limit. |
