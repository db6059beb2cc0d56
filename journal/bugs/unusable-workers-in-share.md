# A job keeps machines in its share that cannot hold its matrices

**Found by** a model that tested 0.4.1 before its release. The bug is open.

**Symptom.** Five workers of 128 MiB joined three nodes of 512 MiB, on which a job of high priority had converted to matrices.
Four of them were idle in its share of seven, while a job of low priority had a share of one. Only speed suffers.

**Cause.** The coordinator divides machines by count. Only the driver learns their capacities, from its invitations.

**Rejected.** Lowering the job's demand: the coordinator could still grant it the small machines, and would withhold large
ones that join later. A fix needs each job's unusable machines in the protocol, and an allocation that respects them. That
changes the shares of all jobs, and was not attempted.

**Test.** `SharingTest.WorkersThatCannotHoldThePlanOfOneJobGoToAnother`, an expected failure.
