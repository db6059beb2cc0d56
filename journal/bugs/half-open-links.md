# Jobs without a fault lost attempts after a partition or a reboot

**Found by** a model that tested 0.5.0 on 499 machines.

**Symptom.** Minutes after a partition had healed, two jobs had six recoveries, and excluded healthy nodes. A reboot and a firewall that forgets idle
connections did the same, from 33 nodes on.

**Cause.** Only connections to grid neighbors had keep-alive, so an idle one survived at one end. Its first frame was lost, and the engine took the gap for a faulty peer.

**Fix.** Every connection has keep-alive, and the transport [repeats unacknowledged search data](../resumption.md) on the next connection. The wire protocol is version 9.

**Tests.** In `tcp_network_test.cc`: `SearchDataArrivesOnceAndInOrderAcrossFailedConnections`, `SearchDataForAHalfOpenConnectionReachesTheRestartedPeer` and
`ConnectionToANonNeighborHasKeepAliveAtBothEnds`; `spec/resumption.pml`.
