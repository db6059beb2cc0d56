# An old log truncated a restored database

**Found by** the model that fixed the [restore under a running node](restore-under-running-node.md), and by a model that tested restores on killed nodes.

**Symptom.** A `jobs.db` with 6,000 jobs was copied over that of a new cluster with 30. The cluster stayed at 30 jobs, and the copied file shrank.

**Cause.** The new store's log remained, and held every page of that store. SQLite read a valid small database from it, and the checkpoint truncated the file. The log of a larger store overwrote it instead.

**Fix.** A store never shrinks, so a database with more pages than its log records is damaged. So is one that, with its log, lacks an intact record of a page that the log replaces. Both checks precede the checkpoint. The salvage keeps the records of both files.

**Rejected.** Comparing the database's inode with `jobs.db-meta`: `cp` keeps the inode.

**Cost.** A start after a crash reads the log once more, and the pages that it replaces: usually at most 4 MiB each.

**Tests.** `SqliteRecordStoreTest.SalvagesADatabaseThatIsRestoredBesideTheLogOfASmallerOne` and `SalvagesADatabaseThatIsRestoredBesideTheLogOfALargerOne`.
