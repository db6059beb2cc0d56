# An append to a deleted spill file threw out of the evictor

**Found by** a tester (a model), as a lead. A unit test confirmed it; it was not shown on real processes.

**Symptom.** `MemoryAccountant::reserve_bytes_evicting` and `restore_headroom` could throw `CorruptDataError` to callers
outside a search, such as the memory monitor. The run was never evicted again, and later spills used the same deleted file.

**Cause.** Reopening a deleted file whose descriptor has left the cache throws `CorruptDataError`.
`RunStore::evict_runs` and `spill_run` caught only `StorageError`.

**Fix.** Both catch it. The run stays evictable, and the next spill creates a new file.

**Test.** `RunStoreTest.EvictionSurvivesADeletedSpillFile`.
