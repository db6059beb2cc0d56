# One admission queue per node

## Problem

Slots, size classes, the list of oversized jobs, the analyses' load counters and the table budget each decided what could run, and none could take anything
back. Nine known issues had the form "A holds what B needs, whatever their priorities".

## Decisions

- A phase declares memory and threads in an `AdmissionClaim`. One function holds the budgets of all phases.
- Members pause between two tasks. Our first design paused them between rounds. That deadlocks: a member in the middle of a round waits for a peer that
  another node has paused, and can then never release its own grant. Between tasks, a release depends on nothing remote, and all nodes rank jobs alike.
- An analysis that lacks memory always runs once more with the whole node, where it may use the headroom for what others hold. Its outcome then depends only on the
  capacity. The cost is a second run before a failure. We rejected reserving the capacity in advance, because small analyses would all have failed beside it.
- A search that has passed the queue and waits for a share is suspended, and declares 16 KiB instead of 0.5 MiB. So jobs with any forecast can pass.
  We kept the forecasts: trying the newest job first would make a small job wait for the first depths of all later ones.
  We did not suspend the searches that start in order. That would only put more frontiers on the disk.
- The table budget stays as the measure of tables that grow on compute threads, whose size nobody knows in advance. A known plan is declared.

## Wrong guesses

- Granting phase by phase looped forever: a paused analysis was granted again before the search that had paused it. The first claims of all phases are now merged by rank.
- A stopping driver polled only itself for a job that its successor had queued, gave up after 3 s, and lost the search. It now asks the node that the record names.
- A search that was parked after its node had begun to stop was never resumed, so the stop took its whole 60 s. A test of random stops and crashes found it.
- A small job failed beside large ones on a node that cannot spill, although its runs had 168 kB: the large jobs' tasks held the headroom. Exempting 512 KiB from
  spilling was not enough. Small attempts are now exempt whatever the headroom, within the limit of all runs.
- We expected admission to keep three nodes of 64 MiB with 90 large jobs within their memory during a stop. The stop now takes 12 to 14 s and hands over all
  searches, where 0.4.1 had moved 13 after 24 s. But the peaks are still 68 to 72 MiB, with four concurrent handovers or with one. Both versions reach 57 to 67 MiB without any
  stop, so the cause is not the number of started jobs. It remains a known issue.

## Results

| case | 0.4.1 | now |
| --- | --- | --- |
| Peak of a 64 MiB node that receives 12 searches of matrices | about 70 MiB | 55 MiB |
| A high-priority analysis beside a low-priority search | waits for the search | completes |
| A one-move puzzle with a huge forecast behind 60 large jobs | queued after 10 s | completes |

## Independent check

The seeds of the simulator have unlimited memory and never pause a claim, so `AdmissionFaultTest` draws small nodes, priorities, representations,
analyses, stops and crashes. In 502 seeds, one ended at the stop below; in the others, no result was wrong, and no job or claim was left. In 101 of them, which stop one node at a time, no job counted a recovery.

- **Fixed.** A small analysis ran ten slices without a claim, also beside an exclusive one. With 20 MiB and a headroom of 2.9 MiB, an analysis completed alone and
  failed beside one later small one. The queue's commit had removed the test of that case. A small analysis now claims after its first slice while an exclusive
  one is granted. Making it claim before that slice would put every tiny analysis behind one that takes minutes. Our first reproductions passed: with equal
  progress, the small analyses meet the limit first, and free their memory.
- **Open, from reading.** Waiting searches may declare a sixth of the capacity, and the headroom is an eighth. The rest is missing from an exclusive analysis.
- **Open.** One stop handed about 20 jobs to the only other node, and took 69 s. One stop of all nodes never ended by itself: an analysis that lacked memory had
  just moved to a stopping node, which probably awaited it. We first suspected a parked search that kept its share, but no claim was waiting.
- **Three retuned tests showed no fault of the system.** At depth 80, a single node had finished its trace before its files were zeroed. The snapshots after a fallback
  are 31 depths apart, and the power loss came within one depth of one. A fourth recovery after three power losses was a torn entry. These tests now
  trigger by progress, and again cover the trace and the power loss.

## The grants of each phase

| phase | threads | memory, of the node's capacity | pauses |
| --- | --- | --- | --- |
| A search starts. It declares 0.5 MiB, and returns its thread when it becomes large. | 2 per core, at least 4 | 1/6 | |
| A search passes the queue. | 2 per size class | 1/32 per class | those that wait for a share |
| A search resumes after a handover. | 1 per core | 1/8 | those that wait for a share |
| A member runs tasks. It declares its matrix plan. | | all | lower ranks |

While large jobs delay the queue, the driver [forecasts](../docs/designer-guide.md#size-and-time) the queued jobs, and the newest pass first. The size classes end at 0.5, 2, 8 and 67
million positions. Greater jobs pass one at a time, unless they are in a pack. Only 64 searches that wait for a share make room for packs.

A paused search keeps its work. A member stops between two tasks, and its tables become evictable. A search that waits for a share keeps only its runs, which can spill,
and declares 16 KiB; once those fill a class, its further jobs keep their rank.
