# A replay ran on one member, ignored returning nodes, and showed no progress

**Found by** a tester (a model), on 499 machines. [A first fix](adjacent-machines-hold-both-copies.md) left this part open.

**Symptom.** After the loss or pause of both holders of a checkpoint's part, one member could repeat the early depths, also after the two had returned. `progress` meanwhile had a constant depth,
`node_count` 1 after the replay, and depth 0 under a new driver.

**Cause.** A replay divided all steps by samples of its sources, which steps without log entries lack, and its members were fixed. The driver's progress came only from ordinary rounds.

**Fix.** [Such steps are divided by their own input, and a return ends a replay that it halves](../replay-at-width.md). `progress.replayed_depth` shows the replay, and a new driver reports the newest logged state.

**Cost.** The driver keeps the listings during a replay. Steps without sources add two rounds for each fourfold change of their load.

**Tests.** `LongReplayTest`, `ReturnMonitorTest`, `ReplayProgressTest`, `UnitHistoryTest.SurvivorsRunTheirOwnUnitsOfAWholeStep`, `WidthTest.MachinesWithMuchStealTimeGetNoLostRangesForHoldingCopies`,
`JoinPolicyTest.FewMachinesReturnToAWideSearchOnlyIfTheyRepayTheirTables`.
