# Repeated failures and partly cut links

The check of release 0.2.0 ([promise-check.md](promise-check.md)) left three liveness faults in the engine.

## A kill every 5 s

`kill-periodically --workload parking-slide-2g --memory 64` did not end in 300 s on a loaded machine. There were five
causes. The first two were known, the simulator showed the fourth, and reading the code the other two.

| cause | change |
| --- | --- |
| A restarted node was still excluded when its replica node was killed, so their shard counted as lost. | The driver asks the excluded nodes too, and copies their shards to members. |
| The exclusion doubled with each restart, and for each node that had merely reported one. | Only the excluded end is counted, and a restart resets the count once a checkpoint has been confirmed. |
| One report of a missing shard rejected a checkpoint for good, if any two failures preceded it. | It takes three such reports on that checkpoint. |
| A retained depth that was being written at a kill kept one copy. A later kill of its holder voided every checkpoint. | Its node copies it again to its next replica node. |
| A transfer to a killed node waited 3 s for its timeout, and no checkpoint is confirmed while a write is pending. | A disconnect ends the transfer. A silent loss still takes the 3 s. |

One gather to all live nodes was not built. A node that has just fallen silent is still listed as live, and
as a relay would delay a recovery by 500 ms. The excluded nodes therefore get a second gather, only if a
confirmed checkpoint is incomplete without them.

The simulator runs 12 kills on 5 nodes. With the first three changes, 2 of 150 seeds restarted at depth 0; with
the last two as well, 0 of 300. Replicating every shard that has one live copy was not built: after each loss, two
members would send all their retained depths, during the recovery that has a time limit.

Real processes, 9 nodes, single runs at a load average of 20 to 35. The later rows include the checkpoint schedule
that shortens its interval after repeated failures, and other kernels.

| commit | seed | seconds | recoveries | expanded again | restarts at depth 0 |
| --- | --- | ---: | ---: | ---: | ---: |
| d1fbc6a | 1404 | 143.5 | 25 | 201% | 1 |
| 3bfa072 | 1404 | 58.9 | 11 | 116% | 0 |
| 3bfa072 | 1604 | 52.4 | 10 | 127% | 0 |

An attempt must load, expand the checkpoint's last depth again, expand a new one and write it. If that takes longer than
the time between two kills, the search still cannot advance; only a checkpoint within a depth would change that.

## Partly cut links

In seed 703558, 10 of 23 nodes lose 60% of their outgoing links. Each attempt revealed one of about 80 failed links,
mostly blamed its healthy end, and took 4 s, which was also the length of the first exclusion.

| option | verdict |
| --- | --- |
| Exclude both ends after eight failures (d1fbc6a). | Ends the seed after 282 s. |
| Remember each failed link, and choose members among which none has failed. | Not built alone: it still needs an attempt per faulty node, or more. |
| Route around failed links. | Not built: a relay must be chosen per link, and doubles that link's traffic for good. |
| Have the invited nodes probe their links, and exclude a vertex cover. | Chosen. The seed ends after 13 s. |

A node probes only its row and column of the planned slots, so a check on 600 nodes is 48 probes per node. Excluding
nodes changes the slots, so the check repeats until it finds nothing. One lost node causes no check: with 600
simulated nodes, the search resumes 1.09 to 1.13 s after a silent loss of its driver, against 1.13 s before.

`PartialCutTest`, in simulated seconds from the cut to the result:

| faulty nodes | d1fbc6a | with link checks |
| --- | --- | --- |
| 10 of 23, connections reset | 34 s, 26 recoveries | 9 s, 1 recovery |
| 10 of 23 with the driver, silent | 241 s, 44 recoveries | 9 s, 1 recovery |
| 35 of 81, silent | 417 s, 59 recoveries | 9 s, 1 recovery |

In 1,310 seeds of 5 to 90 nodes with only partitions, link cuts and crashes, nine in ten of the partitions partial, no job
failed to end, and the longest run took 42 s. There, a faulty driver stayed in the coordinator's view, so
nobody replaced it; it probably could not reach a majority for that long.

What failed on the way:

- **Copying an excluded node's shard to any member.** The copy met a cut link, and the attempt failed on the missing shard.
  That node now checks its links when it lists its shards.
- **An unreadable shard on a node that only copies it.** No load removed it, so each attempt chose it again and blamed its
  destination, until the job waited 30 s for capacity. A failed read now removes it, and a missing shard excludes no node.
- **Resigning when the check leaves a minority.** The greedy cover left a healthy driver 40 of 81 nodes, and the handover
  cost 10 s for nothing. A driver now resigns only if its own links cost it more nodes than remain.
- **Heartbeats.** With links that refuse connections, a node was dead or live depending on each heartbeat's detour, and each
  change requested the next heartbeat. For a process that has answered after its supposed death, the coordinator now
  ignores refusals: 7,800 gather messages in 20 s on 23 nodes, instead of 20,000.
- **A late invitation** to an earlier attempt ended the current one. Invitations are now numbered.

## An attempt that hung

Seed 775906 removes a run from a frame. The receiver returns credit for the bytes that it has received: it had counted
0 of 833, so its limit stayed at the window of 576, and the sender waited for good. Both answered pings.

A byte count in each frame would detect that one case. A count of idle ticks that spreads with the pings would detect any
deadlock, but needs a rule for members that run no round. Instead, the driver asks all members for their activity when its own
member has been idle for 10 s. That needs no change to the frames, and sends nothing while depths are short.

That recovery would also hide a deadlock of the protocol from the simulator, so a seed fails if it has one without a lost parcel.
