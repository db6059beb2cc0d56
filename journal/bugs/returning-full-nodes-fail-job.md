# Full nodes that returned failed a job beside workers

**Found by** a model that tested the [fixes for full disks](../full-disks.md), which had caused it.

**Symptom.** Three nodes with `--disk 1MiB` and two workers with room: one job in three failed within 2 s, without a fault.

**Cause.** A full node that had returned with fewer ranges was a fit successor. As the driver it got the whole open step, and filled its disk at the same depth. After four such turns, no node could drive idly.

**Fix.** A node returns only once without progress. All 12 jobs of the tester's script then completed.

The same model then restarted both workers, and the job failed without its retry after 30 s: the failure after a return counted as a repeated one. It no longer counts.

**Cost.** They had 7 to 16 recoveries, where a search whose full nodes never return has 3.

**Test.** `MemberStorageTest.FullNodeReturnsOnlyOnceWithoutProgress`. Twelve simulated searches with such disks did not show the bug.
