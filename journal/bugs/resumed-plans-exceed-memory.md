# A planned stop with many searches of matrices exceeds `--memory`

**Found by** a model that tested 0.4.1 before its release. The bug is open.

**Symptom.** The driver of ten jobs with `representation=matrices` got SIGTERM. The two other nodes took 73 to 83 MiB of 64.

**Cause.** The handovers run [all started searches at once](stop-with-many-jobs.md), and each of their members builds the
plan. The table budget limits only the plan of a new choice.

**Partial fix.** The members of paused searches [no longer pin their plans](paused-members-pin-plans.md). The peak was then
70 MiB in one run. With twelve jobs, it fell from 90 and 98 MiB to 70 and 71 MiB.

**Rejected.** Applying the budget to a resumed search: a refusal starts it again at depth 0, and a task that waited for the
budget would hold a thread that the holders of the other plans need. The successors would have to agree on an order of the
handovers, and still finish within the stop's 60 s.

**Test.** `known_bug_resumed_plan_memory`, an expected failure.
