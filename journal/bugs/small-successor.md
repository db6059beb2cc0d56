# A search with matrices lost its work on a node that was too small for them

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** On nodes of 512, 64 and 512 MiB, SIGTERM for the driver took a search with matrices back to depth 0. If the
only large node stayed down, a job that forced matrices failed.

**Cause.** Only the first driver knew how much memory the plan needs, so a successor gave ranges to the small node, or was
that node. To send those runs on, the node had to build the plan. That failed like a disk, and it removed its whole log.

**Fix.** Dividing a run of matrices no longer builds the plan. The search state has the capacity that the plan needs, so
a successor leaves smaller nodes out, and a small successor passes the job on before it takes any range. If no large node is up,
the job is `queued` with a reason. `auto` waits once, for the search's time so far, up to 60 s, and falls back to positions.
Forced matrices wait [as an analysis does](analysis-on-small-successor.md), and the nodes keep their logs.

**Failed attempt.** The recovery plan first delayed each attempt, and forced matrices then waited as for disk space. A model found that the job showed
no reason, that SIGTERM for a small node took 60 s, and that after a rolling restart with less `--memory` the job failed late or never ended.

**Cost.** Two fields in the wire protocol, and one more invitation on unequal nodes. A job that forces matrices now waits
for a lost large node for up to [10 minutes](lost-largest-node.md).

**Still open.** SIGTERM for the only large node counts a few recoveries, though it repeats no work: the small nodes take its runs, and
fail at the next step (`known_bug_large_node_restart`). Letting it stop without that replay was tried, and repeated work.

**Tests.** `PlannedStopTest.MatricesPassOverANodeThatCannotHoldThem`, `ForcedMatricesWaitForTheOnlyNodeThatCanHoldThem`,
`MatricesResumeSoonAfterARestartOfTheOnlyLargeNode`, `SmallNodeStopsAtOnceWhileMatricesWaitForALargeOne` and
`AutoFallsBackOnlyIfTheOnlyLargeNodeStaysDown`.
