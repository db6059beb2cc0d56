# `cluster up` stops waiting for a node that still loads its store

**Found by** a model that tested restores. The bug is open.

**Symptom.** After 120 s, `up` reports that the node did not start, and exits with 3. The node continues, and a later `up` succeeds.

**Cause.** The waits for a first HTTP reply and for health each have a fixed timeout. A node serves no HTTP while it opens its store.

**Rejected without an attempt.** No timeout: a hung disk would hold the command and the directory's lock. Extending it while
`/proc/PID/io` or `neroli_job_records` grows: both also grow on a node that never becomes healthy. A fix needs the node to report its progress.

**Test.** `known_bug_slow_store_load`, an expected failure.
