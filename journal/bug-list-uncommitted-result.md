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

**Still open.** In the same state, a list with `state=queued,running` from nodes 0 and 1 omits the job. If node 0 is then cut off, a read
shows the job as unfinished. `StableListingTest.ListByStateHasAJobWhoseResultOnlyOneNodeHolds` is the expected failure. The same fix would
list all jobs for every page of a list by state. A node cannot report just its uncommitted records: it knows only of the commits that it
has run itself.
