# A reboot failed a job that had waited long for disk space

**Found by** a model that tested the fix for [full disks beside a lost node](full-disks-beside-lost-node.md), which caused it.

**Symptom.** Two disks were full, and the third had hung for 11 minutes. Seconds into the reboot of the third node, the job failed with "no other node has been ready for 10 minutes" (P34, P58).
In another run, a job was still `queued` 780 s after the loss of that node.

**Cause.** The count of storage failures stood for the duration of the absence. It also grows while the node is ready, and any progress resets it.

**Fix.** Each node measures how long every other node has been unready. The job fails at a retry without progress if all nodes that might spill have been absent for 10 minutes, and its first wait is as old.

**Limit.** Both times are in memory, so a restart extends the wait. A job does not fail while another node is ready and its disk hangs.

**Tests.** `RecoveryTest.RebootAfterALongWaitForDiskSpaceDoesNotFailTheJob` and `RecoveryTest.ProgressOfARetryDoesNotRestartTheTimeoutForAnAbsentNode`.
