# A resize removed nodes that still held a search

**Found by** a model that tested resizes of a running search, and by another that read the code.

| case | symptom | cause | fix |
| --- | --- | --- | --- |
| One new node does not start, and the operator gives another list. | One recovery, and 30% more expansions | The other new nodes had ranges. The next configuration dropped them without the phase `leaving`. | A node is *provisional* until its resize is joint, and gets no job, range or copy. |
| A node is killed directly after a shrink from seven nodes to three. | 85% of the work was repeated; now 4%. | A handover released its leavers before the new checkpoint had any copy. | [One release rule](../release-rule.md) |
| A leaving node misses one request. | A recovery | Only the nodes that answered within 1 s were awaited. | It is awaited until the membership counts it as dead. |
| A handover takes over 60 s. | The same | A fixed timer | The stop's own timeout, which runs only without progress. `cluster resize` waits as long. |

**The second case returned once.** A later change requested a handover's checkpoint only for leavers with ranges. Those that a drain had already emptied, such as a driver, then took their logs with them.
Stopping machines with entries of their own count again: `DrainTest.CheckpointReplacesTheLogOfADrainedDriver`.

**Not built:** draining the dropped nodes. A drain cannot be undone, so a node would stay useless if another list won the ballot.

**Cost.** The new nodes of an unfinished resize stay idle. A shrink lasts until a checkpoint is copied.

**Tests.** `ResizedSearchTest.AbandonedResizeRepeatsNoWork`, `LossDirectlyAfterAShrinkRepeatsOnlyTheRecentWork` and `LeavingNodeThatMissesARequestIsAwaited`.
