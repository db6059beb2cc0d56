# Job records at 600 nodes

## Problem

A job must be on a majority of all nodes, confirmed by a second round, before it is accepted, and its result likewise. On the production machines a message costs about 0.2 ms of CPU, and the cores are busy with a large job. Ten small jobs per second, done literally, are 40 rounds per second. With a two-level grid tree the origin handles 94 messages per round, which is 75% of its core: it would become the straggler of the large job. (Calculated, not built.)

## Decisions

**The record names the driver.** The alternative was a coordinator that assigns each job. That costs a round before the search starts, and a table to rebuild after each election. With the driver's node and boot ID in the record, the accepting node starts at once, a pack needs no dispatch messages, and an election disturbs no running job. The price: a duplicate submission that reaches a second node before the record does starts a second search for a few milliseconds. One of 100 simulator seeds hit this when a test resubmitted on every node immediately.

**Fan-out 5 per grid axis**, and a submission that waits 25 ms for its result on a grid, so that one write serves both. In the simulator at 600 nodes and 10 jobs/s, a job costs 6 messages per node (sent and received) and 38 on the busiest: 1.2% and 8% of a core at 0.2 ms each. The idle coordinator handles 37 per second, or 0.7%.

The same wait on small clusters was tried and dropped. Huarong Dao, median of 100 jobs in ms, three alternating runs on an overloaded host with syncs of 4 ms:

| nodes | without the wait | with it |
| --- | --- | --- |
| 1 | 10.5, 12.1, 14.1 | 11.5, 13.4, 12.9 |
| 3 | 15.7, 16.2, 17.1 | 15.5, 14.0, 15.9 |

The first write already overlaps the search, and the wait would delay the acceptance of every longer job.

## The start of a cluster was quadratic

In a153cd9 each node caught up with a gather of its own: 720,000 messages at 600 nodes. The estimate of 0.25 s per node looked harmless, and the simulator, which has no CPU limit, was healthy after 1.5 s. With 600 real processes on one busy machine, no node had caught up after 100 s: the gathers timed out, the timeouts opened connections outside the grid, and every node retried.

Now the coordinator runs one survey for all the requests that arrived before it began, and only heartbeats widen their tree after a timeout. The two changes were measured together: all of 600 processes are healthy 1.6 s after the last one starts, and all of 1,000 after 3.3 s.

## Packs

Each batch of results is a sync on every node. At first a driver delayed a result by 100 ms only while its queue was not empty, so the last searches of each backlog wrote one batch each. A delay of 500 ms until the backlog has drained cut 10,000 rows on 16 local nodes from 1,672 to 1,750 rounds to 396 to 424, and the disk writes per node from about 139 MB to 110 MB. The time barely moved (11.8 and 13.4 s against 10.7 and 11.9 s). Large clusters also use fewer drivers now; that change was not measured alone.

200 local nodes took 85 s before these changes, with 3% CPU each, while all of them synced to one disk. That size was not run again; 64 local nodes take 16 s after them.

SQLite pages of 1 KiB instead of 4 KiB wrote 83 to 90 MB instead of 109 to 131 MB on 8 nodes, in the same time (9.5 to 10.5 s against 9.7 to 11.3 s). The default stays.

## Faults that tests found

- Rerouting merged the subtrees of several dead relays and split them again, which added levels: with 499 of 1,000 nodes silent, a heartbeat missed up to 11 survivors. Each subtree is now rerouted by itself.
- A link that refuses connections made every heartbeat request the next one, 3 ms later. The test passed, and only its running time showed the loop. It now bounds the message count.
- Records were verified only when read, so damage could accumulate on nodes that counted as healthy. They are now verified at every start.

Removing the confirmation round, the write-back or the catch-up each makes a test of `tests/cluster/replication_test.cc` fail.

## What remains costly

When 299 of 600 nodes vanish in the simulator, one node dials up to 400 peers outside the grid. If the coordinator and the driver are among the lost nodes, the job resumes after 2.8 to 3.2 s, but the view is exact only after 4.1 to 4.5 s, because the new coordinator needs one heartbeat timeout of its own.
