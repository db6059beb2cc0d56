# Job records at 600 nodes

## Problem

A job must be on a majority of all nodes, confirmed by a second round, before it is accepted, and its result likewise. On the production machines a message costs about 0.2 ms of CPU, and the cores are busy with a large job. Ten small jobs per second, done literally, are 40 rounds per second. With a two-level grid tree the origin handles 94 messages per round, which is 75% of its core: it would become the straggler of the large job. (Calculated, not built.)

## Decisions

**The record names the driver.** The alternative was a coordinator that assigns each job. That costs a round before the search starts, and a table to rebuild after each election. With the driver's node and boot ID in the record, the accepting node starts at once, a pack needs no dispatch messages, and an election disturbs no running job. The price was a second search when a duplicate submission reached another node before the record did; [claims](#one-search-for-concurrent-submissions) removed it.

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

### Disk writes of a pack

10,000 rows are 10 MB of records, but each of 8 nodes wrote about 100 MB, and 64 nodes 4.5 GB to their one disk. Rows were inserted in ID order and dealt to the drivers one by one, so every batch of results touched nearly every page. MB written by 8 nodes, for the first and the second pack on one cluster; each row adds to the one above unless it says otherwise:

| change | MB |
| --- | --- |
| before | 789, 989 |
| update in place instead of `INSERT OR REPLACE` | 893, 989 |
| rows inserted in submission order | 879, 1,152 |
| one contiguous slice of a batch per driver | 355, 523 |
| a WAL of 4,096 pages instead of 1,000 | 289, 449 |
| blocks of 16 jobs instead of slices, which balance a sorted pack | 359, 502 |
| the same with `INSERT OR REPLACE` again | 460, 715 |
| blocks of 16, update in place, the default WAL (chosen; three first packs) | 433 to 434 |

The first two changes gain nothing until a driver's jobs are adjacent. The larger WAL was dropped, because allocating its page cache took 10% of all CPU on 64 nodes. What remains is mostly the index by puzzle hash, whose pages are random; an index in memory was not built.

Three alternating runs at a load average of 15 to 42: 8 nodes took 3.6 to 5.0 s before and 3.9 to 4.9 s after, and 64 nodes 7.5 to 9.9 s and 6.8 to 9.3 s. So the writes fell by a fifth to 45%, and the time only where 64 nodes share a disk. The earlier 10 s and 16 s had been measured at a load average of up to 160.

660 rows cost 1.0 s of CPU, and their time under load is that CPU's share of the machine. The profile is flat: search 31%, trace 15%, job store 14%, HTTP 6%, and the rest on the event thread. Reusing the trace's sort buffers and reading `/proc` at most every 10 ms together took about 7% off the CPU (1.07 to 0.99 s, means of six noisy runs). Parsing records in a protobuf arena gained about 3% on 64 nodes, in one run. At a load average of 46 the 660 rows take 0.56 to 0.87 s, against 0.77 to 0.97 s.

## Replacing the driver

Losing the machine that was coordinator and driver cost 9 s on 600 machines. In the simulator with 600 nodes, the first frame of the new attempt followed the silent loss after 5.46 s. By the timeouts involved:

| step | s |
| --- | --- |
| election timeout and campaign | 1.9 |
| the new coordinator's ping of the driver | 0.5 |
| the invitations wait for the lost node | 3.0 |

The guess had been the election. The largest part was that a new coordinator's first heartbeat carries no states, so its own view still listed its predecessor.

| change | outage in the simulator, 600 nodes |
| --- | --- |
| The winner of an election applies the states of its campaign. | 2.47 s |
| Members ask a successor to take over, with their timeout at 1 s. | 1.13 s |

With 12 local processes and SIGSTOP, the search resumed after 1.28 s (one run).

The reporter does not simply take over: dozens of neighbors can report at once, and a slow or cut-off member also finds its driver silent. A cut-off member's record of the next generation would displace the working driver when the partition heals, so the successor first reads from a majority. That read runs beside its ping and costs no time.

A very slow driver (seed 62729 at 986e498) often answers one ping, so the successor's check does not remove it. It resigns instead, when its links to three members have failed without progress. The attempt's ID selects the successor, so a slow successor is not asked again and again.

## One search for concurrent submissions

| option | verdict |
| --- | --- |
| Start the search after the commit. | Both records can commit, because the higher digest wins. |
| Derive the driver from the job ID. | A pack would have as many drivers as nodes, each writing its own batches. |
| Lease the ID at the coordinator. | The loser must poll, and wait for the lease of a dead winner. |
| Send the record to the coordinator, which keeps the first (built). | One round trip without a sync. Both nodes then write the same bytes. |

Seed 3069 found a fault in the first version: without a coordinator, two submissions on one node both read "absent", and the second record restarted the search that another node's record had stopped.

A job moved between the pages of a list only because two records of it had different submission times, so claims end that too, unless the coordinator fails at that moment. Closing that case takes consensus on the time: a durable promise round for every submission. Merging records to the earlier time would turn misses into repeats, and would change committed results' versions. Neither was built. An export, where a miss loses data, now pages by ID.

## Faults that tests found

- Rerouting merged the subtrees of several dead relays and split them again, which added levels: with 499 of 1,000 nodes silent, a heartbeat missed up to 11 survivors. Each subtree is now rerouted by itself.
- A link that refuses connections made every heartbeat request the next one, 3 ms later. The test passed, and only its running time showed the loop. It now bounds the message count.
- Records were verified only when read, so damage could accumulate on nodes that counted as healthy. They are now verified at every start.

Removing the confirmation round, the write-back or the catch-up each makes a test of `tests/cluster/replication_test.cc` fail.

## What remains costly

When 299 of 600 nodes vanish in the simulator, one node dials up to 400 peers outside the grid. If the coordinator and the driver are among the lost nodes, the job resumes after 2.8 to 3.2 s, but the view is exact only after 4.1 to 4.5 s, because the new coordinator needs one heartbeat timeout of its own.

## A refused submission replaced a complete record

The history checker saw `submitted_at` of a complete job change after a partition. A node of the minority had its claim answered by the old coordinator, answered 503, but searched the job and stored a complete record, whose higher digest won after the heal. Now a node answers claims only while it coordinates, and in a full mesh a driver stores no outcome before it has committed the submission. `RefusedSubmissionDoesNotReplaceTheRecordOfACompleteJob` failed for 10 of its 24 seeds before the change. Each driver of a pack now offers its submitted records once more; that cost was not measured. Three cases remain, while a cut-off coordinator has not stepped down or when the partition follows the claim: on a grid, where the same rule would double a small job's rounds; a reused result, which is complete from its first write; and a job that is unfinished at the heal, where the digest decides between two submitted records.

Of simulator seeds 1 to 3,000 on that change, 2417 fails in the engine: after a lost parcel, every attempt of a `hardest_start` job reads 15 of 16 keys at depth 0 and resumes from a checkpoint again, so the job never ended. No step reads the goal runs, so the loss had entered every later checkpoint. Each round now verifies their digests too.

### A read before the claim

The three remaining cases have one cause: a node stores its record before it knows that no majority holds another.

| option | verdict |
| --- | --- |
| Agree on the time by Paxos. | Sound, but a further sync on a majority for every keyed submission, and the command line always sends a key. |
| Merge to the earlier time. | A list could no longer miss a job, but the usual retry after a 503 would then always change the time. |
| Rank records by the coordinator's term, and rewrite the loser's time in the merge. | No further round, but wrong when a new coordinator lacks a committed record, and terms are not stored. |
| Mark the time as fixed in the confirmation round. | Sound only until a marked node restarts, unless that round syncs. |
| Read from a majority before the claim (built, in a full mesh). | A cut-off node stores nothing, and a submission that starts after a reply has shown the job always finds it. |

The read is one round without a sync. Huarong Dao with a key, median of 300 alternating requests in ms, at a load average of 30:

| nodes | without the read | with it |
| --- | --- | --- |
| 1 | 11.5 | 11.2 |
| 3 | 12.8 | 13.0 |
| 9 | 14.6 | 15.4 |

On a grid it would be a third round over all nodes for a small job, beside a large one, so it is not made there; that cost is calculated, not measured. A cut between the read and the write still leaves a second record, in any cluster.

## The drivers of a batch

A batch is spread, in blocks of up to 16 consecutive jobs, over the accepting node and its grid neighbors: one driver per 16 or N/2 jobs, but at least one per 12 nodes while each gets two jobs. A driver with a backlog writes its results every 500 ms, and when it has finished.

## Rounds per request

| request | rounds |
| --- | --- |
| a result that this node has committed | 0; also answered without a majority |
| an unknown ID (404), or an unchanged record that this node has committed | 1 |
| a write, or the first read of a record that a majority holds | 2 |
| a submission with a key | 5 for the [claim](../docs/scheduling.md#scheduling), then a write |
| a submission that reuses a result | 1 more, to read the original job |
| a page of the list or of an export | 1 for the keys, then one read |

## Lost claims

Lost ballots are repeated with an exponential backoff, first by the submission whose time is claimed. A submission that loses waits up to 1 s for the winner's record, and otherwise takes its time.

## Sizes of offers and pages

A batch has up to 2,048 jobs or 1 MiB. A node declines an offer while 1/16 of its `--memory` waits to be written. After an offer without a majority, records of over 4 KiB wait for an offer of versions alone. A start or a timeout reduces the offers to 64 KiB until they are quick; a larger record gets time for 0.5 Mbit/s.

A node remembers in memory which ones it has committed. A read by ID gets such a result without a round, unless the node has since received a higher record, or is unready beside a ready majority.

Each node selects a page's keys from its index in memory, and the records of their union are read and selected again. A page of a list by state can be short while the nodes disagree. An export is ordered by ID.

The first page of a [list by a result](../docs/guarantees.md#limits) fixes the set of matching jobs that are not complete. Every page sorts these as if they had no result, and omits later jobs until they are complete. Nodes keep recent sets in 1/32 of `--memory`.

## The checks before a change of driver

| trigger | who writes the record | check before the write |
| --- | --- | --- |
| A member of an attempt finds its driver silent. | The successor | It reads the job from a majority, and the driver misses its ping for 150 ms. |
| A driver's links to three different members fail while the search makes no progress, a [link check](../docs/recovery.md#exclusion) finds it cut off, its [disk is faulty](../docs/recovery.md#faulty-nodes), or [another node is fitter](../docs/recovery.md#who-drives). | The successor | It reads the job from a majority. |
| Above 32 nodes, a driver that hears the coordinator has not stored a job's outcome 10 s after the search. | The successor | It reads the job from a majority. |
| A driver is dead, restarted or unable to store records, by the heartbeats. | The coordinator or, once that has been unready for 1 s, the first ready node | The driver misses a ping for 500 ms. |

The successor is a ready node that the attempt's ID selects, so all members ask the same one. A working driver chooses among the fittest nodes. It names itself, inherits the job's share and leaves a failed driver out of its first attempt. It needs no coordinator.
