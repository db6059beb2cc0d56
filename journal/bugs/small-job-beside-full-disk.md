# A small job failed beside a large one on a full disk

**Found by** a model that tested the core on real processes.

**Symptom.** On one node whose disk was full or memory-backed, 3 to 5% of small jobs, such as Huarong Dao, failed with "cannot store
the positions" while an oversized job ran.

**Cause.** `RunStore::spill_if_over_limit` spilled the new run of any job once the memory for runs was full. The failed spill ended that
job, and a single node does not retry.

**Fix.** Each attempt counts the bytes of its runs on a node. Up to 4 MiB and 1/16 of the memory for runs, its new runs stay in memory
while the accountant has headroom. They remain charged and evictable, and a failed eviction ends no job. On real processes with 128 MiB, 43 of 832
small jobs failed before and 0 of 846 after; on tmpfs, 37 of 912 and 0 of 912.

A job with more runs than that, or one that finds the whole headroom in use, can still fail beside a larger one. Another model saw that for 3 of
1,066 jobs on a node with 64 MiB, against 140 of 1,054 before. On three such nodes, 15% of the jobs counted a recovery instead.

**Test.** `RunStoreTest.FullDiskFailsOnlyTheLargeAttempt`, and the expected failure `known_bug_small_job_without_disk` for what remains.
