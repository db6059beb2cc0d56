# A full disk excluded its node, and failed jobs that fit

**Found by** testers and reviewers (models), on release 0.5.0 and after [the first fixes](short-disks.md). [The design](../full-disks.md) has the mechanism, the figures and the cost.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| A member with a tiny disk left the search. | Queued syncs kept removed files, and the log gave way only after the attempt had ended. | The spill waits for that space. | `SpillTest.MemberWithATinyDiskStaysInTheSearch` |
| Each full disk made the next one fill. | The others took all its ranges, for good. | It leaves only if they have room, and returns. | `ShortDiskTest.FullNodeKeepsItsRangesIfTheOthersHaveNoRoom`, `NodeWhoseDiskFillsAtOnceReturnsWithFewerRanges` |
| After a pause, the new start failed the job on slow disks. | Queued writes held the discarded runs. | A failed spill is retried after them. | `SlowShortDiskTest.PauseOfTwoNodesDoesNotFailTheJob` |
| Full nodes failed a young search beside workers with room. | Without a snapshot, it started on the driver. | An idle driver starts it on another member, as a replay of no step. | `ShortDiskTest.WorkerStartsTheSearchOfNodesThatAreFullBeforeItSpreads` |
| On slow disks, a loss after a shortage repeated two thirds of the search. | The checkpoint was replaced during its copies, and the listing lacked the queued output entries. | It stays while they advance. A wide replay waits for those entries, up to half of the time that it would repeat. | `SlowShortDiskTest.LossAfterAShortageRepeatsLittleWork` |
| A removal that filled all disks ran twice. | Its first invitation lists entries, which made the search count as disturbed. | That invitation is marked. | `AnalysisTest.UndisturbedRemovalThatFillsAllDisksDoesNotStartAgain` |
| A second brief shortage discarded a search. | A failure in a replay's first round had the progress 0, and so counted as repeated. The waits of the earlier shortage counted too. | A join sets the progress, and 15 s of search end a shortage. | `ShortDiskTest.SecondBriefShortageDoesNotDiscardTheSearch` |

Without a shortage, slow disks can still replace each checkpoint before it is confirmed. Their output entries then stay, and a replay uses any checkpoint that is whole.

## Changed tests

Three tests no longer reached their precondition. Their assertions are unchanged.

| test | change |
| --- | --- |
| `SpillTest.MemberWithASmallDiskGetsALowerTargetAndStaysInTheSearch` | The disk has 30,000 bytes instead of 50,000, which no longer lower the target. |
| `SnapshotEvictionTest.WipeRepeatsOnlyTheWorkSinceASavedSnapshot` | It wipes a node in each of six seeds that evict a snapshot. Seed 1 did not. |
| `ReplayTest.DriverWaitsForTheNodesThatStartLaterAfterAPowerLoss` | The late nodes hold both copies of a part. The first six had a whole checkpoint in three of four seeds. |
