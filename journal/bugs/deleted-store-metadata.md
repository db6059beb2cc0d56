# An idle node missed the deletion of its store's metadata

**Found by** a testing model.

**Symptom.** After `jobs.db-origin` or `jobs.db-meta` was deleted, the node stayed healthy. Its next start took the store for a copy, so two of three nodes could not start alone.

**Cause.** Only a write renewed the two files, and only a start read them.

**Fix.** The scrub writes a missing file again, if the database and its log are unchanged. A modified `jobs.db-origin` can be the first file of a restore, so it is not renewed: the node reloads the store and catches up.

Two more cases had the same effect. Damage inside `jobs.db-meta` lasted until the next write, so the scrub now reads the file. One that
fails its checksum holds no more than a missing one, and is written again under the same condition. The valid file of another store can be the first
of a copy, and causes a reload. Second, a busy node created a deleted `jobs.db-meta` without a sync, and a power loss left it empty. A write now
replaces a missing or invalid file durably.

**Rejected.** Unmarking the store after a deletion: that stops a cluster which has one node down, although nothing is lost.

**Cost.** Two more `stat` calls per store operation, and a read of 65 bytes per scrub and write.

**Tests.** `SqliteRecordStoreTest.ScrubRecreatesDeletedMetadataFiles`, `DetectsAModifiedOriginWhileItIsOpen`, `ScrubRewritesDamagedMetadata`,
`ScrubKeepsDamagedMetadataOfAModifiedStore`, `DetectsTheMetadataOfAnotherStoreWhileItIsOpen` and `WriteReplacesTruncatedMetadataDurably`.
