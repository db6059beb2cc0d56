# The job index exceeded the memory limit

**Found by** a model that tested 0.4.0.

**Symptom.** With 60,000 jobs whose names had 1,000 bytes, an idle node took 93 of 64 MiB.

**Cause.** The index held whole names, in strings that doubled.

**Fix.** It holds the first 128 bytes, and the remainders only within a budget. A job with a truncated name passes every name filter of the index, and the list selects its record again, as it does for stale keys.

**Rejected.** Truncating every long name. A testing model showed that a name filter then timed out on 150,000 jobs, although the node had the memory. A request now also returns an empty page with a cursor after it has skipped 20 pages. Charging the index to the memory accountant: the memory monitor had already charged it during the load, and both together shut out all requests.

**Cost.** A name filter reads every record with a truncated name.

**Tests.** `RecordIndexTest.KeepsAPrefixOfALongNameAndPassesItsJobToEveryNameFilter`; `KeepsWholeNamesWithinItsLimit`; `tests/cli/job_index_test.py`.

## Enough jobs exceeded any limit

**Symptom.** 170,000 jobs with names of 128 bytes took a node beyond 64 MiB.

**Fix.** The heartbeats carry the smallest node's memory. Once the index takes half of that, or all but an eighth and 32 MiB if that is more, a new job gets 503 with
`insufficient_memory`. Until then, the queue gets at most the remainder. Reads, repeated keys, cancels and deletions continue. 400,000 submissions now peak at 61 MiB.

**Rejected.** Dropping all names from the index would only double the number of jobs that fit. Every synchronous lookup of a version would have to wait for an index on disk.

**Cost.** A full cluster needs a larger `--memory`, since a deletion keeps its entries. A node that is started with less memory than its store needs still exceeds it.

**Test.** `JobServiceTest.RefusesOnlyNewJobsOnceTheIndexFillsTheSmallestNode`.
