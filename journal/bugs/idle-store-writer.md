# An idle `sqlite3` prompt kept a restarted node down

**Found by** a model that tested the [fix for restores under a running node](restore-under-running-node.md).

**Symptom.** With `sqlite3 jobs.db` waiting at its prompt, `cluster restart` stopped the node, and its start failed.

**Cause.** The prompt has the file open for writing, and a lease cannot distinguish that from a stalled restore.

**Failed attempt.** A start skipped the check if the database was the node's own file, consisted of whole pages and had no log. A node then
started during a stalled restore in place, and the resumed copy overwrote jobs that it had accepted. That is worse, so the change was undone.

**Rejected without an attempt.** Telling `O_RDWR` from `O_WRONLY` in `/proc`: a service cannot see the descriptors of root, and a restore can
use either. Continuing on a copy of the file: the rest of a stalled restore would go to the unlinked original.

**Fix.** `jobs.db-meta` holds the inode and the change time of the database after the node's own writes. No copy can set that time, so while both match, a
program that has the file open has written nothing, and the node starts. A restore that begins to write later is one under a running node, which it detects.

**Cost.** Three calls of `stat` per write. The node still waits after a `chmod`, after a crash within 250 ms of a checkpoint, before a salvage, and while the other program holds SQLite's lock or the log.

**Test.** `SqliteRecordStoreTest.OpensBesideAWriterUntilThatChangesTheDatabase`; `WaitsUntilAnotherProgramHasRestoredAFile` guards the restores.
