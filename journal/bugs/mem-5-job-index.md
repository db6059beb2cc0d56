# The job index exceeded the memory limit

**Found by** a model that tested 0.4.0.

**Symptom.** With 60,000 jobs whose names had 1,000 bytes, an idle node took 93 of 64 MiB.

**Cause.** The index held whole names, in strings that doubled.

**Fix.** It holds the first 128 bytes, and the remainders only within a budget. A job with a truncated name passes every name filter of the index, and the list selects its record again, as it does for stale keys.

**Rejected.** Truncating every long name. A testing model showed that a name filter then timed out on 150,000 jobs, although the node had the memory. A request now also returns an empty page with a cursor after it has skipped 20 pages. Charging the index to the memory accountant: the memory monitor had already charged it during the load, and both together shut out all requests.

**What remains.** Jobs are never deleted, so enough of them exceed any limit. Refusing submissions at that point would stop a cluster that works. Dropping all names from the index would only double the number of jobs that fit; a fix needs an index on disk, which every synchronous lookup of a version would have to wait for.

**Cost.** A name filter reads every record with a truncated name.

**Tests.** `RecordIndexTest.KeepsAPrefixOfALongNameAndPassesItsJobToEveryNameFilter`; `KeepsWholeNamesWithinItsLimit`; `tests/cli/job_index_test.py`.
