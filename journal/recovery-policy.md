# One recovery policy, and typed causes

## Problem

The driver compared the text of errors in eleven places, some of it written by other nodes, and one function searched a message for
`--memory`. Before an attempt it applied four vetoes whose order mattered, and three places waited for a larger node. `recoveries` was
inferred from the count of drivers, so a stopping node had to tell all others which of its jobs it had started.

## Decisions

- `FailureCause` has one value per distinction that any code makes, and `RepresentationError` carries the limit that it exceeded.
- `decide_recovery` orders the nodes by a fitness tuple. A job moves only to a strictly fitter node, so it cannot return while the conditions
  are constant; a seeded test checks that. The first order that we considered put "holds the matrices" before "can spill". A large node with a full
  disk would then have kept an `auto` job that small nodes could finish with positions.
- The driver and the scheduler call the same function. We considered keeping the whole wait in the engine, but thousands of waiting jobs would each
  hold a driver. The scheduler keeps them as a state of the job.
- Heartbeats carry each node's capacity when a sum shows that a receiver lacks one, which replaced a gather per oversized job. Each store keeps the
  list. Before, a job waited 10 minutes for an absent node of equal size after the others had restarted.
- `recoveries` counts only what a node or a log shows. The cost: a search that is lost before it has written or sent anything counts nothing, and
  neither does a loss of all position files. One test of three such losses now keeps its disks.
- A search on one machine needs no barrier to suspend: its state between two rounds is the snapshot. A stopping node without a successor writes it.
  That snapshot outlives its resumption, so it counts as a handover only if no log shows later expansions.

## Results

With SIGTERM 3 s into a search, the only node resumed at depth 70 instead of 0. After SIGTERM of all nodes, 0 of 90 queued jobs counted a recovery. A restart of the only node that
holds a job's matrices counted 0 instead of 1 to 3.

A distributed search still recovers from its logs when all nodes stop: suspending it would add two steps and a write to every `cluster down`.

## Further rules

Jobs that wait for memory keep their outcomes in 1/16 of the capacity; the others search again.

| event | effect |
| --- | --- |
| An entry is unreadable or corrupt. | Its node removes it, and its intervals are replayed. After a failed read in a replay, it drops all entries. |
| A spilled run has a read error. | Its node drops the snapshots that can hold it. |
| A node has two read errors in a job within 10 minutes. | It leaves and drops its files, if another node can do its work. |
| Read errors recur in three attempts without progress, or 16 while other reads succeed. | The node counts as unable to spill. |
| A node cannot spill even [without its log](../docs/recovery.md#disk-space), or its disk hangs. | It is left out of the job. |
| A node cannot hold the matrix plan. | It gets no ranges, but stores copies. |
| A driver twice finds other corrupt data, or loses a trace entry five times without progress. | It passes the job on. |
| The members' digests differ, or the trace finds no path. | The search resumes from an older snapshot, in a new history. The eighth time without progress, the job fails with that cause. |
| A trace lookup exceeds the representation. | `auto` starts again with positions. A forced representation fails. |
| Members are missing after all nodes have restarted. | The driver waits as long as their replay would take, up to 60 s. |
| Over a third of the members are missing, not only workers. | It waits a quarter of that time, up to 5 s. |
| Among 16 or more members, a failure follows a recovery. | It waits until nodes stop failing, up to 10 s. |
| Two nodes drive one job. | Their attempts are independent, and have the same result. |
