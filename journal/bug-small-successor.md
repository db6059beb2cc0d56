# A search with matrices lost its work on a node that was too small for them

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** On nodes of 512, 64 and 512 MiB, SIGTERM for the driver took a search with matrices back to depth 0. If the
only large node stayed down, a job that forced matrices failed.

**Cause.** Only the first driver knew how much memory the plan needs, so a successor gave ranges to the small node, or was
that node. To send those runs on, the node had to build the plan. That failed like a disk, and it removed its whole log.

**Fix.** Dividing a run of matrices no longer builds the plan. The search state has the capacity that the plan needs, so
a successor leaves smaller nodes out, and a small successor passes the job on before it takes any range. If no large node is up, it
waits for one for the search's time so far, up to 60 s. Then `auto` falls back to positions, and forced matrices go on waiting.

**Cost.** Two fields in the wire protocol, and one more invitation on unequal nodes. A job that forces matrices now waits
for a lost large node until it returns or the job is cancelled.

**Tests.** `PlannedStopTest.MatricesPassOverANodeThatCannotHoldThem`, `ForcedMatricesWaitForTheOnlyNodeThatCanHoldThem` and
`AutoFallsBackOnlyIfTheOnlyLargeNodeStaysDown`.
