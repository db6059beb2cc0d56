# A read error discarded an intact store

**Found by** a model that tested 0.4.0.

**Symptom.** One `pread` of each node's start failed with `EIO`. The nodes set their intact stores aside, became healthy and answered 404.

**Cause.** `PRAGMA quick_check` reports a failed read as a row of its result, which the node took for corruption. A second damaged store also overwrote the first `*.corrupt`.

**Fix.** The databases use a VFS that records every failed read, of the database or its log and with any `errno`. `check_result` then throws `StorageError`, whatever SQLite has returned. A store is set aside under an unused name, and a failed open writes no checkpoint. The next `user_version` is refused even if the schema is known. A first version refused every later one, so that one flipped bit kept a node from starting; a testing model found that. Damage that a start repairs counts as a store error.

**Cost.** A node whose start meets a read error exits, and must be started again.

**Tests.** `SqliteRecordStoreTest.StaysWholeIfAnyOneReadFailsAtItsStart` fails each read in turn; `NeverOverwritesAStoreThatItHasSetAside`.
