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
