# Five corrupt spill pages failed the job of a single node

**Found by** a model that tested the [fix for endless restarts](unreadable-only-node.md), which caused it.

**Symptom.** Spill pages were corrupted in five separate attempts. The job failed with `a position file is unreadable`.

**Cause.** Only progress beyond all earlier attempts reset the count of read errors. A single node starts again at depth 0 after each error, so it rarely gets that far before the next.

**Fix.** The limit of three attempts applies only if no spilled run was read correctly between their errors. Otherwise it is 16.

**Rejected.** No limit for a disk with correct reads: one that corrupts a page in every attempt would restart the search without end.

**Cost.** Such a disk fails the job after 17 attempts without progress instead of four.

**Tests.** `RecoveryTest.SporadicCorruptionNeitherFailsNorPausesTheJob`. `JobFailsWhenSporadicCorruptionEndsEveryAttempt` checks the limit.
