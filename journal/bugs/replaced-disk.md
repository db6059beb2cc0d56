# A node stayed unready after its failed disk was replaced

**Found by** a model that tested the operator's procedures. 0.4.0 recovered.

**Symptom.** An XFS volume failed under a running node, and an empty one was mounted in its place. The node logged `cannot salvage job store: ... Input/output error` every second until it was restarted.

**Cause.** The [salvage of deleted stores](loss-1-deleted-store.md) reads the previous files through their open descriptors, and any read error failed it. The same held for a `jobs.db` with one bad sector that the operator had deleted or moved away.

**Fix.** The first three read errors of such files fail the salvage, so a transient one loses nothing. After that, an unreadable page counts as zeros, and a file without a size as empty. Files that still have their names are never skipped ([why](loss-3-read-error.md)).

**Cost.** The recovery takes 3 s longer than in 0.4.0. Records that stay unreadable for that long are discarded, as by a restart; the new store is unmarked and catches up.

**Tests.** `SqliteRecordStoreTest.SalvageRetriesAndThenSkipsUnreadablePartsOfDeletedFiles`. `KeepsTheRecordsOfDeletedFilesAfterEachTransientReadError` guards the retries.
