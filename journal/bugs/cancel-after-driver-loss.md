# A job that was cancelled after its driver's loss had no progress

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** A large job was cancelled just after its driver was killed. It had no `progress`.

**Cause.** Only the driver was asked, and the cancellation kept any successor from resuming the search.

**Fix.** If the driver reports no depth, the cancelling node asks the ready nodes for their latest snapshots of the job.

**Cost.** One more request in the wire protocol, and up to 500 ms for such a cancellation. The snapshot can be a depth
behind the driver. A search of which no other node has a snapshot still has no progress once its driver is lost.

**Test.** `JobProgressTest.ACancellationKeepsTheProgressOfALostDriver`.

## A paused driver

**Found by** a model that tested that fix. A cancellation during a pause of the driver set the depth back from 204 to 134.

**Cause.** The driver corrected only a cancellation without progress, and this one had that of a snapshot.

**Fix.** It also corrects one whose progress is behind the last that it has reported.

**Cost.** One more write. Until the driver returns, the job shows the snapshot's progress.

**Test.** `SchedulerTest.APausedDriverReplacesTheSnapshotProgressOfACancellation`.
