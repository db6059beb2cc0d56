# A damaged log went unnoticed after a power loss

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** After a power loss and one flipped bit in a node's `jobs.db-wal`, that node and one that had missed 10 jobs were healthy, and
answered 404 for them.

**Cause.** SQLite silently drops a log from its first damaged frame on. `jobs.db-meta` names the last record to detect that, but it was not
synced, so it named a record before the damage.

**Fix.** Each write syncs `jobs.db-meta` before it is acknowledged.

**Cost.** A second sync for each transaction of records.

**Test.** `SqliteRecordStoreTest.WriteSyncsTheIdOfItsLastRecord`.
