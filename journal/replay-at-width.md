# A replay that is no slower than a new start

**Problem.** On 499 machines, a pause of ten [stopped a job](bugs/adjacent-machines-hold-both-copies.md): the driver alone repeated 22 depths, long after the ten had returned.
A replay had one map and one width, both from samples of its sources, and could take no further node. Its cost for steps without log entries was a guess.

## Steps without sources

If both copies of a checkpoint's part are lost, and the older output entries are gone, every step before the checkpoint runs whole. No source says where its positions lie.

| option | verdict |
| --- | --- |
| Samples of the conversion's input, kept in memory | The earlier fix. They are lost in a restart, describe one depth, and a search that never converts has none. Removed. |
| An ordinary search up to the checkpoint, and then a replay | Not built. It must convert at the same depth to share the history, and its snapshots would replace the newer ones that the replay needs. |
| Offers, as in ordinary rounds | Not built. Members that skip thin steps would miss the maps. |
| **Sample the step's own input, and divide it again whenever the load has changed fourfold, or after 16 steps** | Chosen. It costs two rounds of all members each time, and gives each part its own width. |

Whole steps of matrices go to the survivors that own their units, which have the tables and few borders. Lost units are still spread by their work.

The load of a step without entries was 7/8 of the next one's. It now follows the depth histogram, which the widths need.

The simulator, with nine nodes, of which two holders of one part are lost at depth 75. The figures are the time until depth 78, over the time up to the loss. A new start on seven would give about 1.3.

| | positions | matrices from depth 20 | from depth 55 |
| --- | --: | --: | --: |
| Both lose their power | 1.31 | 1.01 | 1.12 |
| Both pause, and one returns after 20 s | 0.20 | 0.32 | 0.23 |

Those runs had no wait for the holders, which adds 0.1. A later draw of the timing gave 1.53 for positions: **such a replay can still be a tenth slower than a new start,** which the loss of a minority never chooses.
With neither partitions nor the conversion's samples, four of the first six cases of `LongReplayTest` do not end within ten simulated minutes.

## A node that returns

`ReturnMonitor` keeps the listings while a replay runs. It lists each node that becomes reachable, plans again, and ends the attempt only if that halves the rest of the replay.
That counts no recovery, and the next plan also uses what the ended replay has logged.

| option | verdict |
| --- | --- |
| End the replay at any return | Not built: a node that is wiped every 2 s would end every replay. |
| Never wait before a replay, now that a return can end it | Tried. A replay on short disks can discard the logs that the return needs, and a fault test requires the wait. It remains at an eighth of the time at stake. |
| Wait as long as the replay would take, after a restart of all nodes | That made 1.7 to 1.9 of the table above. It is now a quarter. |

## The three faults, on node processes

One machine with 32 cores and a load of 80 to 300, so the waits and the CPU times mean more than the durations. The nodes had one thread and non-loopback addresses. Every finished job was exact.

| run | detection, s | invitation, s | planning, s | replay | the replay's CPU time, in depths |
| --- | --: | --: | --: | --- | --: |
| 48 nodes, positions, two stopped for good | 2.1 | 0 | 0.05 | 29 depths, 4.2% of the work | 3 |
| 150 nodes, matrices, three paused | 1.2 | 3.1 | 0.02 | 25 depths, 6.8% | 13 |
| 256 nodes, matrices, six paused; ended early | 2.9 | 4.6 | 0.2 | 9 depths, 1.3% | 3 |
| The same with positions; ended early | | 8.3 | 0.06 | 9 depths, 1.1% | |

The CPU time is the sum of each round's busiest member. **Wrong guess: listings and plans dominate.** The invitation did: the first silent machine ends the attempt, and the driver then awaited the others
for the whole timeout, although the heartbeats had given them up after 1 s. It now stops awaiting dead nodes.

With that, 100 nodes on six cores searched `tray-1-1-step` as matrices in 13.2 s. Ten adjacent ones that paused for 8 s at half of the positions made it 18.5 s, and the loss of ten with the driver 18.6 s.
The invitation took 0.7 s, and the replay of 28 depths 2 s. These are single runs.

After a partition of 40 of 100 nodes for 40 s, two jobs that began a minute later had no recovery. No run here had the bytes of `stairwell-piece`, whose sources lie with the few neighbors of the lost machines.

## Machines that delay a wide search

- A recovery made every node with a log entry a member, and gave the lost ranges to those without any. On 499 machines, those are the 60 that were omitted or retired for their steal time, because nearly all hold a copy.
  They are now only sources. This was found by reading.
- Two machines that rejoined `stairwell-piece` at its peak [cost 5 s](figures-after-0.5.0-cluster.md). Fewer than a fortieth now join a search with tables only if their share of the remaining time exceeds the time of one member's tables.
