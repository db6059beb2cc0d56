# A deleted store took the disk space that its salvage needed

**Found by** a model that tested the [salvage of deleted stores](loss-1-deleted-store.md) before its release.

**Symptom.** A node whose store was deleted stayed unready until a restart, if its volume could not hold the store twice.

**Cause.** The node kept the deleted files open until a salvage had succeeded, so their blocks stayed allocated.

**Fix.** If the salvage fills the disk and the database has lost its name, the node closes the deleted files and salvages the remaining ones. The new store is unmarked, so the node catches up. After any other error, or if only the log is deleted, the files stay open.

**Cost.** The deleted records are discarded, as by a restart. If that happens on half or more of the nodes at once, jobs can be lost. SQLite reports an exceeded quota as an I/O error, so a node on such a volume still needs free space or a restart.

**Tests.** `SqliteRecordStoreTest.ReleasesADeletedDatabaseIfItsSalvageFillsTheDisk` and `KeepsDeletedFilesOpenIfReleasingThemCannotHelpTheSalvage`.

## One deleted file

**Symptom.** If only the database or only the log was deleted, the node still stayed unready: the remaining file is never deleted, so the volume had to hold it beside the new store.

**Fix.** If the salvage fills the disk, the node first writes the deleted files back from its open descriptors, 64 KiB at a time from the end, and truncates them as it goes. That keeps every record, so closing the files is left for a replaced database. The log comes first and each header last, so a crash leaves files that the next start takes for damaged. `linkat` cannot name a deleted file again.

**Cost.** The reopened store needs room for one checkpoint, as at any start.

**Test.** `SqliteRecordStoreTest.WritesDeletedFilesBackIfTheirSalvageFillsTheDisk`.
