# A job stalled on a node whose disk already hung

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** A node whose position directory had hung for 25 s accepted a job, which then stalled beside two healthy nodes.

**Cause.** The node ended its attempts only when it detected the hang. It declined later invitations, but a new job starts on
its driver without one.

**Fix.** The node ends its attempts every 15 s during a hang. Their recovery passes the jobs on.

**Cost.** Such a job can still lose 15 s, or [1 s if it gets no thread](small-job-on-hung-disks.md).

**Test.** `ReplayTest.DriverPassesOnAJobThatStartsAfterItsHungDiskWasDetected`.
