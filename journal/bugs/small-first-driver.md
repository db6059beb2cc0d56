# A job that a small node passed on counted a recovery

**Found by** a model that tested the [fix for imported jobs](fix-scheduler-3-imported-recoveries.md).

**Symptom.** On nodes of 512, 64 and 64 MiB, a job with `representation=matrices` that a small node had accepted completed with `recoveries=1`.

**Cause.** The large node found an earlier driver and no snapshot, as after a crash.

**Fix.** A driver that has searched no depth says so in its handover, and counts as an [idle driver](queued-job-recovery.md).

**Cost.** One more field in the handover request.

**Test.** `MemberLimitTest.AFirstDriverThatCannotStartTheSearchAddsNoRecovery`.
