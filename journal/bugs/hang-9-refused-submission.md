# HANG-9: a refused submission ran unlisted

**Found by** a model that tested 0.4.0.

**Symptom.** A job that got 503 was searched on all of 33 nodes, and could be neither listed nor cancelled. Refused packs filled the queue until an idle cluster answered 429.

**Cause.** The accepting node queues and starts a job before its write. A write that fails while it waits behind another batch reaches no store, and nothing repeated it.

**Fix.** The node repeats the write of such jobs until a majority has them. They are then ordinary jobs, which the API allows after a 503.

**Rejected.** Forgetting the jobs: the node cannot tell whether a store is about to sync one.

**Cost.** A client that retries without a key gets each attempt searched.

**Test.** `StableListingTest.RefusedPackLeavesNoUnlistedJobInTheQueue`.
