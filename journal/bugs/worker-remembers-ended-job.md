# A worker that outlived a restore remembered a job as ended

**Found by** a model that tested the operator's tools of the unreleased 0.4.1.

**Symptom.** After the import of a backup in which a job was unfinished, a worker that had seen the job end aborted every attempt that used it.

**Cause.** The worker cached the nodes' answers. Entries expired only in a query, which a cache hit never starts.

**Fix.** A lookup ignores an expired entry. The cache is cleared when the coordinator's ballot changes, as it does in every restore.

**Cost.** A worker repeats its query after each election.

**Tests.** `tests/cluster/worker_service_test.cc`.
