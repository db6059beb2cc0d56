# `chmod -R` on a running node kept a majority from starting

**Found by** a model that tested the [detection of old disks](bug-loss-8-old-disks.md) before its release.

**Symptom.** After `chmod -R` on one running node's data directory and a later stop of all three nodes, that node and one other answered 503 until the third ran.

**Cause.** The status change time of `jobs.db-origin` was compared only when the store was opened, so the next start took the store for a copy.

**Fix.** Each scrub, and the close, records a new time if the stamps of the database and the log are unchanged. It writes the last record's version from memory, because a restore can already have replaced `jobs.db-meta`. The same change on a stopped node still looks like a restore.

**Cost.** Four system calls per 250 ms.

**Tests.** `SqliteRecordStoreTest.KeepsItsReplicaStateIfPermissionsChangeWhileItIsOpen`; `DirectoryThatIsRestoredWhileOpenLosesItsReplicaState` checks that a restore is still detected.
