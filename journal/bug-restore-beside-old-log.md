# An old log truncated a restored database

**Found by** the model that fixed the [restore under a running node](bug-restore-under-running-node.md).

**Symptom.** A `jobs.db` with 6,000 jobs was copied over that of a new cluster with 30. The cluster stayed at 30 jobs, and the copied file shrank.

**Cause.** The new store's log remained, and held every page of that store. SQLite read a valid small database from it, and the checkpoint truncated the file.

**Fix.** A store never shrinks, so a database with more pages than its log records is damaged. The salvage keeps the records of both files.

**Cost.** One query and two `stat` calls per start.

**Test.** `SqliteRecordStoreTest.SalvagesADatabaseThatIsRestoredBesideTheLogOfASmallerOne`.
