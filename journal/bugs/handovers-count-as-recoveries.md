# A fault added earlier planned handovers to `recoveries`

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** Three planned restarts of a job's driver and one crash of another member gave `recoveries` 3.

**Cause.** A power loss can take the counters with it, so each recovery raised the count to the number of earlier drivers.
That number includes planned handovers.

**Fix.** A handover records its changes of driver in a counter, which a later recovery subtracts.

**Cost.** One more counter in the state of a search whose driver has handed over.

**Limit.** A planned change still counts if no node has kept that counter, or if the search had
[started](queued-job-recovery.md) but had no state to hand over.

**Test.** `PlannedStopTest.LaterFaultDoesNotCountEarlierHandoversAsRecoveries`.
