# A job that was cancelled just after its search had no `progress`

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** Jobs of a pack showed their progress, exceeded `max_positions`, and were cancelled during the 500 ms for which their
outcomes waited for a write. They had no `progress`. Neither had a job that failed because its result was invalid or too large.

**Cause.** Only a running search could tell its progress.

**Fix.** The scheduler keeps the progress that it has last reported until the job's outcome is merged. Reads, cancellations and
the record of a rejected result use it. Such a job is also `running` until then, instead of `queued`.

**Rejected.** Keeping the final progress of every search: each progress reply would list all unwritten outcomes of a pack.

**Cost.** One copy of the progress of each search that a read has seen. A job that no read has seen running still has none.

**Tests.** `SchedulerTest.CancellationBetweenTheEndOfASearchAndItsWriteKeepsTheProgress` and
`JobWithAnInvalidResultKeepsItsProgress`.
