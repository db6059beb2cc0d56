# A driver that could not read its disk never traced the solution

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** With EIO on every read of position files, a job with a share of one machine ended each attempt with "a trace entry is lost", twice a second and without end.

**Cause.** Another node had a good copy, so nothing was replayed. That copy went to the driver, which stored it, failed to read it, and
removed it. The failure counted against no node.

**Fix.** After five such failures without progress, the driver passes the job on.

**Test.** `FailurePolicyTest.ResignsIfATraceEntryKeepsGettingLost`.
