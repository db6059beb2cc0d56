# One damaged spill file livelocked a job

**Found by** a tester (a model), which truncated one node's spill files once, on real processes.

**Symptom.** On three nodes, a job made 119 attempts in 60 s without progress: in 1 of 18 jobs, and always if the node's
log writes had failed before. On one node with a worker, the one truncation counted as three read errors, and failed 2 of
46 jobs.

**Cause.** A snapshot whose write is pending, or a checkpoint whose write has failed, stays in `SearchLog::entries_` and
refers to spilled runs. A read error removed only `kept_snapshots_`, so each attempt resumed from the same damaged runs.
A replay that takes such a snapshot whole does not know a run's entry, and its errors count toward no limit while it loads.

**Fix.** After a read error of a spilled run, the node also removes its unwritten snapshots that hold a spilled run.
Unwritten trace entries stay: a lookup removes those that it cannot read.

**Cost.** A transient read error can remove an intact unwritten checkpoint. The search then uses its copy, or replays more.

**Test.** `RecoveryTest.UnwrittenCheckpointWithAnUnreadableSpilledRunIsRemoved`.
