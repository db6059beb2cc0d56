# A driver that could not reach the coordinator kept its large jobs queued

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** With 36 nodes and three cut links, a job stayed `queued` for good, although every node was healthy.

**Cause.** A grid's routes are not symmetric. Heartbeats reached the driver, so nobody replaced it, but its requests for a
share had no route, and their outcome was ignored.

**Fix.** After 10 s without an answer from a known coordinator, the driver asks other nodes to take its waiting jobs.

**Cost.** Such a job repeats its first depths.

**Test.** `SharingTest.DriverThatCannotReachTheCoordinatorPassesItsJobOn`.
