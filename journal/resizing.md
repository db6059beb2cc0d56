# Resizing a running cluster

## Problem

Growing from 5 nodes to 7 meant a new cluster, with new tokens and no reusable results. 26 files computed a majority from
the node count, IDs were grid positions, and the cluster ID hashed the count. `docs/job-records.md` has the protocol that
replaces this.

## Choices

**A joint configuration, not one node at a time.** Single steps keep adjacent majorities intersecting, but there is no log
that a new voter must hold. A record on A, B and C of five nodes is on one of three after A and B leave, so every step
would need the transfer anyway, and 9 to 64 nodes would take 55 of them. NuRaft and braft assume durable votes, and start
threads that the simulator cannot run.

**The configuration is a record.** The replica state was the other candidate, but a salvage drops it. As a record it gets the
confirmation round, the catch-up, the note and anti-entropy for nothing. Its successor is chosen by the Paxos of the claims,
whose promises are in memory, so no synced vote was added.

**The gather layer spreads it.** The plan was an epoch in each record request, and a refusal that names the newer one. That
leaves out workers, heartbeats, claims and relays that lack an address. Now no gather message is processed before its
sender's configuration, and an operation only checks that its own has not changed. That is one comparison in each of a
batch, a list, a ballot and a catch-up.

**Four epochs per resize.** `joining` lets new nodes use the ordinary catch-up, and lets an operator abandon a mistyped host.
`leaving` keeps the old nodes as members while the planned stop moves their searches. If they exited when they stopped
voting, a crash of the new nodes before that epoch was committed would leave a joint configuration without its old half.

**The command has no state.** Each request takes one step from a given epoch, and `cluster.toml` is a cache of the reply.

**Founding stays automatic once.** A wiped node with a stale file is the same as a new one, so only the file can tell them
apart. A separate founding command would break every script that runs `cluster init` and then the services. Instead
`cluster up` writes `may_bootstrap = false` once the cluster is healthy, and so does a resize. Dialing the removed addresses
forever was rejected: it fails in a partition, and the addresses may have new owners.

**One key, several certificates.** The generated certificate cannot sign others, and replacing it would cut off every client
at once. A resize appends one for the new hosts, and each node presents the first that names its host.

## What the models showed

- Two traps of the review did not apply. The `is_committed` bits stay valid, because the transfer covers every committed
  record. The transfer needs no confirmation round, because any later catch-up reads the old majority or the transferred one.
- Counting a reply under a newer configuration is unsafe, although the quorum is then the right one: a new voter can have replied
  before the transfer. The same holds for the sources of a catch-up.
- In the joint phase, the old majority holds every record, but a catch-up from it alone is unsafe: the next epoch can already be
  in use among the new nodes.
- New voters lack the old promises, so a slow ballot of an earlier epoch could overwrite a chosen value with a higher term.
  The first ballot of each epoch therefore reads the term record.
- With a single old node, the transfer's own requests fence it, and omitting the commit of the joint epoch has no counterexample.
  It takes three old nodes and a wipe.
- Five nodes exceed 2 GiB of states, so the model has four.

## What went wrong

- A leaving node could choose the configuration that removes it, and exit before any other had learned of the choice. Two of
  2,300 seeds then never finished. Such a node now refuses that step.
- Three of 600 seeds lost a job. In each, a cluster of one node had moved, and that node returned with its old disk and its old
  file, as a complete cluster. Nothing can tell that from a restore. It is a stated limit, and the test's fault budget excludes it.
- One of 1,500 seeds formed a second cluster from two wiped removed nodes and one that had been down throughout the move. The
  nodes cannot refuse that, because the guarantees promise a start after the loss of two of three disks. The command therefore
  writes a marker into each removed data directory that it can reach, and so does a node that learns of its removal.
- The step to the joint phase first needed only a ready majority of the new nodes. In one of 400 seeds, the staying nodes were that
  majority, and one of them failed: the joining ones then had too few sources to catch up. The step now awaits each one that answers.
- A node that has handed its searches over starts no further one, so an interrupted resize would have stalled its queue. It now
  reports itself unready.
- `ClusterConfig::nodes` is still a vector, and new code soon indexed it by ID again. `cluster restart` over ssh then crashed after a
  move, which the test of that move showed.
- Members took the exchange grid from the larger of the driver's roster and their own node count at their start. After a resize,
  these differ among the members, so only the driver's counts.

## Measurements

`ResizeFaultTest` passes 6,000 seeds, and `ResizedSearchTest` 1,000, of which the 500 without a fault repeat no work. The
first version of the former missed an omitted transfer in 200 seeds, because reads and anti-entropy repair a record within a
second. It now shrinks to the nodes that lack a record, and pauses its reads, and finds that bug at seed 6.

Single runs of `tests/cli/resize_scale.py` on 8 to 12 cores of a machine with a load average of about 55 on 32. Two clients solve
small jobs throughout. The time of a job runs from its first request to its result, with any failover.

| change | command | longest job | longest job after the change |
| --- | --- | --- | --- |
| 9 to 64 nodes | 1.5 s | 0.89 s | 0.13 s |
| 64 to 9 | 0.8 s | 0.44 s | 0.06 s |
| 9 to 64, beside a search of 2 billion positions | 1.5 s and 1.4 s | 1.42 s and 1.53 s | 0.53 s and 0.73 s |
| 64 to 9, beside that search | 4.0 s and 2.2 s | 1.31 s and 0.42 s | 0.07 s and 0.04 s |
| any change with a node killed or wiped | 0.3 to 1.5 s | 0.08 to 0.69 s | |
| any change with a node paused | 1.4 to 12.3 s | 1.06 to 3.49 s | |

Without a fault, the search ended with the right result and no recovery. A paused node costs the clients' timeout of 3 s. A
cluster of release 0.4.1 with 20,000 jobs, upgraded, moved to five new nodes in 1.1 s.
