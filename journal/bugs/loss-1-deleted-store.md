# A store that was deleted during a write

**Found by** a model that tested 0.4.0.

**Symptom.** `jobs.db` of a busy node was deleted, and the node stayed healthy. After the same on each node and a restart, every job was lost.

**Cause.** After each transaction, the store took the inode, size and modification time of its files as the new baseline, even of a missing file. Any change during a transaction went unnoticed.

**Fix.** `StoreFileMonitor` runs the transactions and, in place of SQLite, the checkpoints. A commit counts only if both inodes are unchanged, the database file is untouched and the log holds the committed frames. Timestamps cannot show an overwrite during the store's own write, so the [scrub](loss-2-latent-corruption.md) checks the contents. The node salvages the records of a deleted file through its open descriptor.

**Cost.** One more `stat` and one unsynced write of 73 bytes per transaction.

**Tests.** `SqliteRecordStoreTest.FailsATransactionDuringWhichAFileIsDeletedReplacedOrTruncated` and `ScrubFindsAnOverwriteDuringAnyWriteAlsoOfACheckpoint` inject the faults from inside SQLite's `pwrite`; `SalvagesFilesThatAreDeletedWhileOpen`.
