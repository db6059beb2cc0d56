# ANS-9: a list sorted by a result missed or repeated jobs

**Found by** two models that tested 0.4.0. Three further models found the faults of the first fix.

**Symptom.** `jobs --limit 0 --sort optimal_moves` left out 147 of 4,000 jobs, which completed while it read the pages.

**Cause.** A result changes the job's sort key, and so moves it across the cursor.

**Fix.** The first page collects the IDs of all matching jobs that are not complete, and every page sorts exactly these as if they had no result. The nodes keep that snapshot in memory, and the cursor has its digest. A lost snapshot is taken again, and used if its digest is equal.

**Failed attempt.** The cursor carried the submission times of the unfinished jobs, as intervals. Complete jobs sorted too low if they had an equal time, or if intervals were joined to fit, and a cancelled job that an import completed was missed. No bounded cursor can do without these faults: it needs at least a bit per job.

**Rejected.** A time of completion in the cursor: a result can become visible long after its time stamp. A snapshot on one node: the next page can go to another node.

**Cost.** The first page takes one more round per 1,500 jobs that are not complete, and one to store the snapshot. Each page's request to the nodes has 8 bytes per such job. A cursor gets 400 if every node that answers has restarted or evicted its snapshot, and a job has completed or been submitted since.

**Tests.** `StableListingTest`: `ListKeepsItsOrderWhileAnImportCompletesThousandsOfCancelledJobs`, `ListSortedByResultHasEachJobOnceWhileJobsComplete`, `LaggingNodeDoesNotMoveCompleteJobsToTheEnd` and `LostSnapshotEndsAListOnlyIfItsJobsHaveChanged`.
