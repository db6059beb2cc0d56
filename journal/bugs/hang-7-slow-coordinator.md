# A slow coordinator never declared a node dead

**Found by** a model that tested 0.4.0.

**Symptom.** The coordinator ran for 0.1 s after each pause of 1.2 s. The jobs of a paused driver never ended.

**Cause.** A heartbeat round that ends late may have unread replies, so it was discarded. Every round ended late, while the heartbeats were frequent enough to prevent an election.

**Fix.** If a round that began after a late one is late too, and a machine has answered neither, the coordinator resigns and lets the others campaign first. The only node of a cluster applies the round instead.

**Cost.** About 2 s without a coordinator.

**Test.** `MembershipTest.JobOfASilentDriverEndsWhileTheCoordinatorRunsInShortSlices`.
