# A data directory's identity was checked once, and had one copy

**Found by** a model that tested 0.4.0.

**Symptom.** One flipped bit in `identity` kept a node from starting. Nodes whose cluster directory was moved while they ran opened the stores of the next cluster at that path, and served its jobs.

**Cause.** A damaged identity read as another node's. The lock and the identity were checked only at the start.

**Fix.** The identity has two copies, and either one suffices. Each reopening of the store checks the lock and the identity again. A node does not create the parent of its data directory again.

**Cost.** One more file, `identity.copy`.

**Tests.** `DataDirectoryTest.RepairsAFlippedBitInItsIdentity` and `IsNotRestoredWithoutItsParentOrOverAnotherClustersDirectory`.
