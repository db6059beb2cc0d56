# A job waited forever for a lost node with more memory

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** On nodes of 64, 64 and 65 MiB, with the last one lost, an analysis that fits none of them stayed `queued`.

**Cause.** The [wait for a larger node](analysis-on-small-successor.md) had no deadline. Forced representations, and
clusters that have never heard the absent node's capacity, use the same wait.

**Fix.** `OversizedJobs` fails a job after 10 minutes, with an error that names the absent nodes.

**Rejected.** The 60 s of the other waits: a reboot of the only large node must not fail the job.

**Cost.** A longer outage of that node fails the job. The deadline is not stored, so a new driver waits again. A job still
waits those 10 minutes for a node of unknown capacity that is no larger (`known_bug_unknown_node_capacity`).

**Test.** `MemberLimitTest.AnOversizedJobFailsIfTheAbsentNodeNeverReturns`.
