# `cluster up` stops waiting for a node that still loads its store

**Found by** a model that tested restores.

**Symptom.** After 120 s, `up` reports that the node did not start, and exits with 3. The node continues, and a later `up` succeeds.

**Cause.** The waits for a first HTTP reply and for health each have a fixed timeout. A node serves no HTTP while it opens its store.

**Fix.** Both timeouts start again with progress. While the store is opened, that is a context switch of the thread that opens it, which has
a name of its own for that time. Afterwards, it is `start_progress` of `/v1/cluster`: the records of the first load, and those fetched while catching up.

**Rejected.** No timeout: a hung disk would hold the command and the directory's lock. `/proc/PID/io` or `neroli_job_records`: both also grow on
a node that never becomes healthy. Serving HTTP during the open: `up` would no longer report a failed open with the node's log.

**Limit.** Over ssh, a host still has 30 minutes for the copy and the open.

**Tests.** `SlowOpenTest`, `SlowLoadTest` and `HungOpenTest` of `tests/cli/slow_store_test.py`.
