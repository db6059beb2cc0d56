# An idle `sqlite3` prompt kept a restarted node down

**Found by** a model that tested the [fix for restores under a running node](bug-restore-under-running-node.md).

**Symptom.** With `sqlite3 jobs.db` waiting at its prompt, `cluster restart` stopped the node, and its start failed.

**Cause.** The prompt has the file open for writing, and a lease cannot distinguish that from a stalled restore.

**Fix.** A start skips the check if the database is the node's own file, consists of whole pages and has no log. A partial copy over such a file is damaged, and its salvage still refuses a writer.

**What remains.** A start after a crash, and a reload, still wait for an idle writer. Their checkpoint would write into a database that may be partly restored.

**Tests.** `SqliteRecordStoreTest.OpensACleanlyClosedStoreBesideAnIdleWriter` and `RefusesACleanlyClosedStoreWhileItIsOverwritten`, and the expected failure `known_bug_idle_store_writer`.
