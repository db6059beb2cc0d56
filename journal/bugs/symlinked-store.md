# A store behind a symbolic link did not open after the upgrade

**Found by** a model that tested upgrades from 0.4.0, which opened such a store.

**Symptom.** `jobs.db` was a symbolic link. The upgraded node migrated the store and exited, because it could not open `jobs.db-wal`. 0.4.0 then refused the new format.

**Cause.** SQLite keeps the log beside the link's target. The monitor and the salvage looked for it beside the link.

**Fix.** The store resolves the link whenever it opens its files, and derives every name from the target. It resolves it again before each operation and after each transaction, and treats another target as a replaced database.

**Cost.** One `lstat` per operation and one per transaction.

**Tests.** `SqliteRecordStoreTest.MigratesAndSalvagesTheTargetOfASymbolicLink` and `KeepsItsRecordsIfASymbolicLinkIsCreatedOrDeletedWhileOpen`.
