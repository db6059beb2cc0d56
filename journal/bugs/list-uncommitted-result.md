# A sorted list omitted a job whose result only one node held

**Found by** a model that read the code. The simulator shows it; nine attempts on real processes did not, because the driver repeats its write as soon as a link returns.

**Symptom.** A job is complete on node 0 alone, absent on node 1 and submitted on node 2. Nodes 0 and 1 answer the first page of a list by
`reachable_positions`, and nodes 1 and 2 the others. No page has the job.

**Cause.** The snapshot had the jobs that some node reported as not complete, and neither node 0 nor node 1 did. Later pages omit
unfinished jobs that are not in the snapshot.

**Fix.** Each node adds a digest of its job IDs to its reply. Unless all are equal, the snapshot has all matching jobs, except those that
the whole majority, or a read, shows as complete.

**Cost.** While the digests differ, as during submissions, the first page takes three rounds per 1,500 matching jobs.

**Rejected.** Always listing all jobs: the first page of 50,000 took 0.7 s instead of 0.03 s.

**Test.** `StableListingTest.SortedListHasAJobWhoseResultOnlyOneNodeHolds`.

## A list by state

**Symptom.** In the same state, a list with `state=queued,running` from nodes 0 and 1 omitted the job. If node 0 was then cut off, a read
showed the job as unfinished.

**Cause.** Each node applied the filter to its own record, committed or not.

**Fix.** Every reply to a list by state has a digest: of the job IDs if the list has the unfinished jobs, and otherwise of the records.
Keys count only if the digests are equal. After four attempts, the page takes the keys of all states, and filters the committed records.
The next page tries the filter again. A list of only `complete` jobs is unchanged, since only a quarantine outranks a result.

**Cost.** While the nodes differ, a page takes up to four more rounds, and can be short or empty with a cursor. If they differ throughout,
the list reads every job.

**Tests.** `StableListingTest.ListByStateHasAJobWhoseResultOnlyOneNodeHolds` and `ListByStateIsWholeWhileANodeLacksThousandsOfJobs`.
