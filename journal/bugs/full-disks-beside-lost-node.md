# A job waited forever for a lost node that could spill

**Found by** a model that tested the core before the release.

**Symptom.** With one of three nodes lost for good and the disks of the others full, a job stayed `queued`, also with `max_seconds` (P22, P58).

**Cause.** `respond_to_storage_failure` failed a job only once every node of the cluster had reported a repeated storage failure.

**Fix.** It also fails the job once a majority has failed 20 retries without progress, which take 10 minutes, and no other ready node can spill.
That is the timeout of the [wait for a larger node](lost-largest-node.md), so a reboot does not fail the job.

**Cost.** A longer outage of the only node with free space fails the job.

**Regression.** The count of retries [was not the duration of the absence](reboot-after-wait-for-disk.md), and a measurement has replaced it.

**Test.** `RecoveryTest.JobWaitsTenMinutesForTheOnlyNodeThatCanSpill`.
