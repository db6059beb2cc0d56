# A deleted store took the disk space that its salvage needed

**Found by** a model that tested the [salvage of deleted stores](bug-loss-1-deleted-store.md) before its release.

**Symptom.** A node whose store was deleted stayed unready until a restart, if its volume could not hold the store twice.

**Cause.** The node kept the deleted files open until a salvage had succeeded, so their blocks stayed allocated.

**Fix.** If the salvage fills the disk and the database has lost its name, the node closes the deleted files and salvages the remaining ones. The new store is unmarked, so the node catches up. After any other error, or if only the log is deleted, the files stay open.

**Cost.** The deleted records are discarded, as by a restart. If that happens on half or more of the nodes at once, jobs can be lost. SQLite reports an exceeded quota as an I/O error, so a node on such a volume still needs free space or a restart.

**Tests.** `SqliteRecordStoreTest.ReleasesADeletedDatabaseIfItsSalvageFillsTheDisk` and `KeepsDeletedFilesOpenIfReleasingThemCannotHelpTheSalvage`.
