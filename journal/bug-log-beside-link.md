# A linked store ignored the log beside the link

**Found by** a model that tested the [fix for linked stores](bug-symlinked-store.md). 0.4.0 has the bug too.

**Symptom.** All nodes were killed, and each `jobs.db` was moved and replaced by a symbolic link. The nodes became healthy, and answered 404 for 300 of 2,300 jobs.

**Cause.** Those jobs were only in `jobs.db-wal`, which stayed beside the link. The node read only the files beside the target, which were a valid older store.

**Fix.** A nonempty log beside any link to the database causes a salvage, which includes that log and then sets it aside. If the target is missing, as before its volume is mounted, the node refuses to start and names the log. `jobs.db-meta` beside the link stays unused, so the store counts as a copy.

**Cost.** One salvage, also for an outdated log.

**Tests.** `SqliteRecordStoreTest.SalvagesTheLogBesideASymbolicLinkOnce` and `SalvagesNothingIfTheLogIsLinkedWithItsDatabase`.

**Still open.** A model that tested the fix found that an obsolete log is salvaged too, which needs disk space and keeps a cluster without
jobs from being founded (`known_bug_linked_database`). A database that is moved back over its link leaves no trace of where its log is
(`known_bug_unlinked_database`).
