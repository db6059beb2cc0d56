# A database that replaced its link lost the jobs in its log

**Found by** a model that tested the [fix for a log beside a link](log-beside-link.md).

**Symptom.** All nodes were killed, and each symbolic link `jobs.db` was replaced by its target. The latest jobs got 404.

**Cause.** Those jobs were only in the log beside the previous target, and nothing recorded where that was. The `jobs.db-meta` from before
the link still matched the database, so the store even kept its mark.

**Fix.** Before its first write, a linked store records its target's path and identity in `jobs.db-location`. If that differs at the next
start, the store loses its mark. If the log at the recorded path has a record that the store lacks, a salvage includes the files there.
They are only read, and are ignored if another store has taken the path. The file changes last, so a start after a crash repeats these steps.

**Rejected.** Keeping `jobs.db-meta` beside the link: it shows the loss, but a cluster of such nodes still answers 404. A checkpoint in each
transaction: it writes every page twice before a reply.

**Cost.** A linked store that is moved with all its files also loses its mark. One more `access` per scrub, or one small read for a linked store.

**What remains.** If the previous log is deleted or unreadable, or a database is put into a new data directory alone, the store is only
unmarked, like any restored copy.

**No fix exists for a link that is replaced between a crash of 0.4.0 and the upgrade** (`known_bug_unlinked_database`). Compare two histories
of 0.4.0. In the first, a node stops cleanly. In the second, its database is then moved and linked, the node confirms a job and is killed,
and the target replaces the link. A run of both left the same names and bytes in the data directory: the job is only in the log, and 0.4.0
writes the log's path nowhere. Inodes and times are those of any moved directory. The first history is the ordinary upgrade, which must
serve and answer 404 for an unknown ID, so the second does too. The log can have any name on any volume, also an unmounted one.

**Tests.** `SqliteRecordStoreTest.SalvagesTheLogBesideThePreviousTargetOfASymbolicLink` and the four tests after it.

## Bugs that a model found by testing the fix

| Symptom | Cause | Fix | Test in `SqliteRecordStoreTest` |
| --- | --- | --- | --- |
| After a change of the link, the node exited if the link's volume was full. | The start required the write of `jobs.db-location`. | The node removes the outdated file, and each scrub retries. Until that succeeds, a start unmarks the store and a further move finds no log. | `OpensWhileItsLocationCannotBeWritten` |
| After the link to a failing disk was removed, the node never started. | The readable log caused a salvage, which failed on the unreadable database. | The check reads both files, and skips both after an error. Without a `jobs.db`, the store is recorded as lost, so it founds no empty cluster. | `RecordsALostStoreIfThePreviousTargetIsUnreadable` |
| The link was changed to an older copy just before a restart, and later jobs got 404. | The stop had moved the log into the previous database, which was not compared. | It is compared too. The first start after a change of the link reads it in full, and holds one version per job in memory. | `SalvagesThePreviousTargetIfTheLinkLeadsToAnOlderCopy` |
| A node exited with "cannot salvage" on a copy of the `jobs.db*` files of a linked node that was running. | The copied `jobs.db-location` named that node's database. | A previous target with SQLite's exclusive lock is skipped like an unreadable one. A writer without that lock, such as `cp`, still fails the salvage. | `CopyOfALinkedStoreIgnoresItsOpenSource` |
