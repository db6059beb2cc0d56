# A linked store ignored the log beside the link

**Found by** a model that tested the [fix for linked stores](symlinked-store.md). 0.4.0 has the bug too.

**Symptom.** All nodes were killed, and each `jobs.db` was moved and replaced by a symbolic link. The nodes became healthy, and answered 404 for 300 of 2,300 jobs.

**Cause.** Those jobs were only in `jobs.db-wal`, which stayed beside the link. The node read only the files beside the target, which were a valid older store.

**Fix.** A nonempty log beside any link to the database causes a salvage, which includes that log and then sets it aside. If the target is missing, as before its volume is mounted, the node refuses to start and names the log. `jobs.db-meta` beside the link stays unused, so the store counts as a copy.

**Cost.** One salvage.

**Tests.** `SqliteRecordStoreTest.SalvagesTheLogBesideASymbolicLinkOnce` and `SalvagesNothingIfTheLogIsLinkedWithItsDatabase`.

## An obsolete log was salvaged too

**Found by** a model that tested that fix.

**Symptom.** The salvage needed disk space, and its `*.corrupt` file kept a cluster without jobs from being founded.

**Cause.** The log's size alone decided.

**Fix.** The store is salvaged only if it lacks a record of the log. Otherwise it loses its mark, and only the log is set aside.

**Test.** `SqliteRecordStoreTest.SalvagesNothingForAnObsoleteLogBesideASymbolicLink`.

The reverse move has [its own entry](unlinked-database.md).

## An obsolete log unmarks the store

**Found by** a model that tested the upgrade from 0.4.0. The bug is open.

**Symptom.** Two of three upgraded nodes answered 503 until the third started.

**Cause.** Any log beside a link unmarks the store.

**Rejected.** Keeping the mark if the store has every job record of the log. The comparison sees only intact job records, so the log may
still hold a later replica state or a damaged record. A wrong mark can cause a 404, which is worse than this wait.

**Test.** `known_bug_obsolete_link_log`, an expected failure.
