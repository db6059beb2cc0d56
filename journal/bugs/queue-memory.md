# An imported queue exceeds `--memory`

**Found by** a testing model.

**Symptom.** A node with 64 MiB that imports 50,000 unfinished jobs takes 66 to 78 MiB.

**Cause.** A submission gets 429 once the queue takes a quarter of the memory, but an import accepted every job. Every node holds the
record of every unfinished job. At the peak of a heap profile, those records took 19 MB, their entries in the scheduler, the queue and the
assignments 11 MB, and the copies in messages 5 MB.

**Failed attempts.** Removing copies from the messages did not change the range: each record is already held once. Admitting whatever the index leaves of half
the memory took 83 MiB, because the running searches keep theirs, and a job takes about 1,000 bytes beside its record.
A fifth of the memory took 55 MiB, but a testing model found that the backup of a full queue then no longer fitted a cluster of the same size.

**Fix.** An import gets 503 with `insufficient_memory` once the unfinished jobs take a quarter of the smallest node's memory. `neroli import` sends them last, in small requests, so every
result is restored first, and it retries while the queue drains. The peak is now 58 to 63 MiB in nine runs, as with a queue of submissions; that is too close to the limit for a test to assert.

**Rejected.** Keeping only the head of the queue in memory: admission, handovers and reassignments all rely on a synchronous lookup of a record that may not be stored yet.

**Cost.** The backup of a larger queue needs a second import after its first jobs have ended, or larger nodes. A backup with unfinished jobs is read twice.

**Tests.** `test_import_stops_at_a_full_queue_which_can_be_listed`, which replaces a test that required the whole import, and `test_queue_that_exceeds_the_memory_keeps_back_no_result`.
