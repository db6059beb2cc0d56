# A planned stop adds a recovery to queued jobs (open)

**Found by** a model that tested the operator's procedures.

**Symptom.** After a plain `cluster restart`, jobs of a pack that were queued report `recoveries` of 1 or 2. A job that has not started repeats no work.

**Promise.** P49 and P51. docs/recovery.md says that a node that receives SIGTERM leaves without a recovery. It exempts a small job that has
run on that node alone, but not one that has never started. docs/guarantees.md says that `recoveries` is 0 without a fault. Its sentence that
every change of driver counts is about a power loss.

**Cause.** A stopping node hands over only started searches. Its queued jobs get a new driver and generation, as after a crash. That driver finds
no snapshot, and `plan_recovery` counts a recovery, because nothing distinguishes a job that never started from one whose work was lost.

**Fix.** None attempted. The job's record would have to distinguish the planned changes of driver from the others.

**Test.** `known_bug_queued_job_recovery`, an expected failure.
