# With short disks, one fault discarded a search or failed its job

**Found by** testers (models), on release 0.5.0.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| A kill at 99.8% replayed the whole search, although the disks had been a third full for 30 depths. | A node that had once removed its output entries for a spill never logged or accepted a copy again. | It resumes after progress, once it has four times its runs and a quarter of its disk free. It reports the gap until a checkpoint is confirmed. | `ShortDiskTest.LossAfterAShortageRepeatsLittleWork` |
| That replay ran on one node. | Its width could not exceed that of the narrow open step. | The lost steps choose it. | `RecoveryPlanTest.ReplayOfWideStepsUsesMoreMembersThanTheOpenStep` |
| A job failed on small nodes whose workers had room. | A driver needed disk space for ranges of its own. | A replay can leave the driver idle. | `ShortDiskTest.WorkersRunTheSearchOfNodesWhoseDisksAreFull` |
| A pause of two of five nodes failed a job that spills nothing without it. | See below. | | `ShortDiskTest.PauseOfTwoNodesDoesNotFailTheJob` |

## The pause

Three nodes had to replay what five had held, and spilled. Each full disk excluded its node, so the others filled sooner. The one retry resumed with all ranges on the last node, and was
no fair test of the five. The simulator shows the same: over 32 pauses in 8 settings that need no recovery without one, 13 failed the job. Now none does.

1. **Full disks fail only an undisturbed search.** Each node remembers whether the search has lost a machine or data. If so, the decision to fail becomes a new start on all machines, with
   empty logs. That is the search that the user would have had without the fault.
2. **That was not enough: the new start failed at depth 13.** A node kept the entries that it had listed for an invitation until that attempt started or ended. If the driver handed the job over instead, as one with a full disk
   does, neither happened, and the runs and files stayed for the rest of the job. So each driver change made every disk smaller. A node now keeps only its last listing.
3. **A retry can advance by one depth,** which counted as progress, so one job took over 10 minutes in steps of 30 s. The search now also starts again once it has waited longer than it has run.

**A wrong guess.** One checkpoint at the end of the shortage seemed enough. On real nodes, the first run had no whole checkpoint at the kill, and the second had one. I did not find which refusal caused that. A pending checkpoint is now replaced whenever another member resumes or the snapshots
have halved, and each new one is offered again to the nodes that have refused the last.

**Cost.** A job that is too large for its disks, and has also had a fault, runs up to three more times before it fails. So faults in four searches in a row can still fail one that fits.

**Three regressions of the first version,** found by a new tester (a model).

| symptom | cause | fix |
| --- | --- | --- |
| A second shortage of 0.2 s discarded a search at 64%. | The wait counted from the first shortage, with the search in between. | Only the delays of retries count. |
| An oversized job started again forever while a worker kept restarting. | New starts had no bound, and each new worker counted as a disturbance. | There are at most three, and a new worker is none. |
| After a shortage of 1.4 s on all nodes, one worker ran the rest of the search alone. | An idle driver skipped the retry after 30 s. | It retries by a handover, with a delay that doubles. |

**What remained.** A full disk still excluded its node, and nodes that were full before a search had spread failed its job beside workers with room. See [full disks](../full-disks.md).
