# A planned stop added a recovery to queued jobs

**Found by** a model that tested the operator's procedures.

**Symptom.** After a plain `cluster restart`, jobs of a pack that were queued report `recoveries` of 1 or 2. A job that has not started repeats no work.

**Promise.** P49 and P51. docs/recovery.md says that a node that receives SIGTERM leaves without a recovery. It exempts a small job that has
run on that node alone, but not one that has never started. docs/guarantees.md says that `recoveries` is 0 without a fault. Its sentence that
every change of driver counts is about a power loss.

**Cause.** A stopping node hands over only started searches. Its queued jobs get a new driver and generation, as after a crash. That driver finds
no snapshot, and `plan_recovery` counts a recovery, because nothing distinguishes a job that never started from one whose work was lost.

**Fix.** A stopping driver sends the IDs of its started jobs to the ready nodes, and again when it starts more. The node that reassigns
its other jobs increments their `idle_driver_count`, which the next driver subtracts from the generation. That driver still looks for log
entries, and counts a recovery if it learns of any expansion. So a lost or outdated list can change only the count.

**Rejected.** The stopping node could write the next generation itself. If that write reached only its own store, the record could later
displace a working driver.

**Cost.** One request in the wire protocol, and one field in the records of unfinished jobs, which earlier releases ignore. A silent node delays
the stop of a driver with queued jobs by 0.5 s. A small job that starts within one round trip of the exit can be repeated without a recovery.

**Still open.** The list is only in the memory of the other nodes. After a stop of all nodes, as in `cluster down`, or of the only one, queued jobs
count a recovery (`known_bug_queued_job_recovery`).

**Tests.** `PlannedStopTest.RollingRestartAddsNoRecoveryToQueuedJobs`, `QueuedJobCountsACrashButNoPlannedStop` and `SmallJobThatIsRepeatedCountsARecovery`.
On three real nodes that restarted in turn during a pack of 990 jobs, 940 jobs counted recoveries before the fix. After it, 44 did, all in the first third
of the pack, which was running.
