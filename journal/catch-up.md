# Catch-up, fencing and faults of the job store

## Problem

Release 0.3.0 lost completed jobs inside its own fault model. Scripts with real processes in network namespaces showed it:

| scenario | 0.3.0 | now |
| --- | --- | --- |
| Of 3 nodes, C misses a job. All stop; B is wiped; A starts 6 s late. | B is healthy after 3.1 s, and answers 404. | 503 until A is up, then 200 on all nodes |
| Three minorities of 9 fail in turn. | The job is lost in 6 of 41 rounds. | It is lost in 0 of 200. |
| The stores of 3 paused nodes are rolled back in turn. | All stay healthy; 601 of 606 jobs are lost. | Each is unhealthy for 2 to 3 s; none is lost. |
| One node's fsync hangs. | It stays healthy, and its jobs stay queued. | It is unhealthy, and all jobs end. |
| A replaced process resumes. | 404 for a completed job | 503 |

The first two have one cause: after 3 s, any majority could catch up from itself, empty stores included.

## The rule

`docs/job-records.md` has the rule. It came from an exhaustive model of 3 to 5 nodes, which also rejected these alternatives:

- Marks alone, with one survey. Wiped nodes that recover in turn can each be seen empty, and then found a second cluster.
- A cluster identity from `cluster init` instead of founding. A wiped node has the same configuration as a new one.
- Founding by all nodes. It is safe, but one absent machine blocks the first start.
- Rebuilding a hung store. A hang can hit any number of nodes, and would turn into data loss.

## Choices of the implementation

**The replica has its own boot ID**, the process's plus a reset count. The process's ID also names connections, drivers
and attempts, none of which a damaged store concerns. A count, unlike a random ID, keeps the replies of healthy nodes
identical, so a gather still combines them.

**One request runs both rounds on the coordinator**, and the relay is a part of the second. A relay costs every source
one dial per absent node, so the coordinator asks for it only if the first round shows that it can lead to a catch-up.
The second step of founding needs none, since it affects only liveness. A node whose mark completes the marked majority
writes the mark and its boot record in one transaction, so a single node starts with one more sync than before.

**A boot record has 16 bytes**: two numbers of 44 bits of milliseconds and 20 random bits. A survey carries all of them,
18 KB for 1,000 nodes, and replies carry only the differences. With digests, each reply of a simultaneous start would
attach a table of its own.

**Suspected damage reloads the store instead of discarding it.** The index in memory tells whether anything is lost.
Discarding would let a `touch` on all nodes, or a passing read error, empty the cluster. SQLite reports a read that fails
with `EIO` as corruption, so the store checks the file's last `errno` first.

**The files' inode, size and modification time are compared before every operation and every 250 ms.** SQLite's page
cache hides a rollback, and an idle node reads nothing. Scrubbing all records in the background would also find silent
corruption; it was not built.

**The hang timeout counts timer ticks**, 16 of 250 ms, because a paused process would see any deadline expire.

## What went wrong

- A wiped coordinator never caught up, in 16 of 3,000 simulator seeds. Its own survey dropped it as superseded, so the
  second round never brought it the boot records. A node now merges them from a survey that omits it.
- The first fence assumed that the coordinator reaches only one of two live processes. But a peer keeps one connection
  per node ID, so the two take it from each other several times a second. Each saw itself in its surveys and superseded
  the other, and both answered 200 to over 95% of health checks. Now a closed connection extends the fence by 5 s: the
  older process is unhealthy after about 2 s, and stays so. It still takes connections from the other.
- A replaced process that resumed would have been healthy until its next anti-entropy exchange. Health now waits for one
  comparison of boot records after a gap in the heartbeats. A majority read would be exact, but after a change of
  coordinator all nodes would run one at once.
- The test of the confirmation round stopped reaching it: the other replies carry the wiped node's new boot record, which
  rejects its acknowledgement first. Boot records may make that round redundant, which would halve a write's rounds.
  That is not proved, so it stays.
- With all file I/O of a driver blocked, not only fsync, its job moves to another node but stalled there in 3 of 6 runs.
  The new driver still uses the hung node as a member and as a source of shards. The job store's timeout cannot fix
  that: position files need one of their own.

## Cost

Seconds until the started nodes are healthy: 5 processes, three alternating runs, at a load average of about 30 on 32 cores.

| start | 0.3.0 | now |
| --- | --- | --- |
| one node, with its disk | 0.03 to 0.07 | 0.03 to 0.07 |
| one node, wiped | 0.03 to 0.14 | 0.04 to 0.12 |
| a new cluster | 0.04 to 0.23 | 0.06 to 0.17 |
| 3 nodes after a stop of all; the others refuse connections | 3.1 to 3.2 | 3.2 |
| the same, a new cluster | 3.1 | 3.4 to 3.5 |
| 3 nodes after a stop of all; the others are silent | 7.0 to 7.2 | 6.1 to 9.3 |
| the same, a new cluster | 7.1 to 7.2 | 13.1 to 13.3 |

`neroli solve` of a small puzzle under the same load, as the median and the maximum of 21 alternating runs:

| nodes | 0.3.0 | now |
| --- | --- | --- |
| default | 68 ms, 85 ms | 69 ms, 82 ms |
| 3 | 104 ms, 142 ms | 121 ms, 166 ms |
| 8 | 196 ms, 340 ms | 244 ms, 435 ms |

## The replica query

The coordinator serves all waiting nodes with one replica query of two gathers. In the first, the nodes sync the new boot records. In the second they report their root digests. Before a write, a note admits the old and the new content, and before the acknowledgement only the new one.
