# A restart of its driver failed an analysis

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** On nodes of 1 GiB, 64 MiB and 1 GiB, an `analyze` job failed whenever the small node succeeded its driver.

**Cause.** The analysis runs on the driver, and its lack of memory was taken for a limit of the puzzle.

**Fix.** A successor whose analysis lacks memory asks the ready nodes for their capacities, and sends the search's outcome
to the largest. The job fails only if no node has more memory.

**Cost.** One more request in the wire protocol. The analysis starts again.

**Test.** `MemberLimitTest.ASuccessorThatCannotHoldTheAnalysisPassesItToALargerNode`.

## Every larger node is down

**Found by** a model that tested that fix. On nodes of 1 GiB, 64 MiB and 64 MiB, a restart of the first failed the job.

**Cause.** Only ready nodes were asked. The fixing model found the same for a forced representation on a small successor.

**Fix.** The heartbeats announce the greatest capacity of any node. While a node does not answer and that capacity is
greater than the driver's, or unknown, the job stays `queued` and asks again every 2 s. It holds no thread, search slot or
search memory. Each handover goes to a strictly larger node, so the job ends once the largest is up.

**Rejected.** Waiting for every node: on equal nodes, one lost node would keep each oversized analysis from ending.

**Cost.** Two fields in the heartbeats. The job waits for that node, up to [10 minutes](lost-largest-node.md). So does one on equal nodes, if no
running node has heard of all nodes, as after a start of the cluster with one missing. That is still open
(`known_bug_unknown_node_capacity`): it needs the capacities on disk.

**Tests.** `MemberLimitTest.AnAnalysisWaitsForTheOnlyNodeThatCanHoldIt`, `AForcedRepresentationWaitsForTheOnlyNodeThatCanHoldIt` and
`AnAnalysisDoesNotWaitForALostNodeOfEqualMemory`.

## Regressions of the wait

**Found by** a model that tested that fix.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Nine waiting jobs blocked their driver's queue. | They counted as running searches, with their memory and their slots. | The scheduler stops the search and keeps the job in `OversizedJobs`, which asks once for all of them. | `OversizedJobTest.WaitingJobsDoNotBlockTheQueue` |
| SIGTERM took 45 s. | The failed analysis counted as running. | The same. A stopping node sends the outcomes to other nodes. | `OversizedJobTest.AWaitingJobDoesNotDelayAStop` |
| On equal nodes, a restarted one waited for the lost coordinator. | A new coordinator announced no capacity until all nodes had replied. | Each reply repeats the last announcement. | `MemberLimitTest.ARestartedNodeLearnsThatALostCoordinatorHasNoMoreMemory` |
| `labels` on a sliding puzzle waited. | Every error of a representation counted as a lack of memory. | Only limits that depend on `--memory` do. | `MemberLimitTest.ARepresentationThatNoMemoryHoldsFailsOnASmallSuccessor` |

**Cost.** One more field in the heartbeat replies. The outcomes and histograms of waiting jobs get 1/16 of a node's
capacity. A job beyond that shows no depth, and the larger node repeats its search.
