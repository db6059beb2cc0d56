# `recoveries` forgot earlier recoveries after a stop of all nodes

**Found by** a model that tested 0.4.0.

**Symptom.** After a crash, `cluster down` and `cluster up`, `positions_expanded` exceeded the position count times `recoveries` + 1.

**Cause.** Only snapshots held the count of recoveries, while every log entry held the count of expansions.

**Fix.** Every entry has both.

**Cost.** Two bytes per entry.

**Still open.** A power loss, or the loss of a sole member, can still take the last counts with it.

**Test.** `PlannedStopTest.RecoveriesAreCountedAcrossAStopOfAllNodes`.
