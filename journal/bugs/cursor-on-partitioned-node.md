# A partitioned node reported a valid cursor as expired

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** A node that was cut off for over a second answered a cursor with 400, and accepted it a second later.

**Cause.** A timeout of `fetch_snapshot` counted as proof that no node has the snapshot.

**Fix.** The cursor expires only if a majority answers without the snapshot. Otherwise the status is 503.

**Limit.** If a majority has lost the snapshot and the remaining holders are silent, the status is still 400.

**Tests.** `StableListingTest.PartitionedNodeDoesNotReportAValidCursorAsExpired`.
