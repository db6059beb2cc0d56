# An idle node missed the deletion of its store's metadata

**Found by** a testing model.

**Symptom.** After `jobs.db-origin` or `jobs.db-meta` was deleted, the node stayed healthy. Its next start took the store for a copy, so two of three nodes could not start alone.

**Cause.** Only a write renewed the two files, and only a start read them.

**Fix.** The scrub writes a missing file again, if the database and its log are unchanged. A modified `jobs.db-origin` can be the first file of a restore, so it is not renewed: the node reloads the store and catches up.

**Rejected.** Unmarking the store after a deletion: that stops a cluster which has one node down, although nothing is lost.

**Cost.** Two more `stat` calls per store operation.

**Tests.** `SqliteRecordStoreTest.ScrubRecreatesDeletedMetadataFiles` and `DetectsAModifiedOriginWhileItIsOpen`.
