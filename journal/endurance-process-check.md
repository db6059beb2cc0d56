# Endurance, checked with real processes

A model that had written none of the code ran default settings on one overloaded machine, with a load average of 90 to 120 on 32 cores. Times therefore mean little.

## What ran

Twenty searches of 0.4 to 31 billion positions, mostly trays, on unequal nodes and workers of 64 MiB to 1 GiB. The faults were SIGTERM of slowed and spilling members, kills during
handovers and replays, the loss of all workers, wipes after a recovery, and stops of a single node. One case had snapshots of up to 380 MiB, and one had 36 nodes.

Every complete result had the expected counts and optimum. The hardest starts and the analysis were not compared. No process crashed, logged a digest mismatch,
exceeded `--memory` or `--disk`, or left a file behind. A stop took at most 25 s where it was read.

## A full disk cost the whole search

With a marginal `--disk`, two searches returned to depth 0 right after a member had left with a full disk.

| cause | change |
| --- | --- |
| The first round of a replay loads a member's sources into its own run store, to sample them. On the full disk that spill failed, and a failed transfer removed the member's whole log, as for a read error. | A draining member with a storage failure reads its sources one round later, straight to their owners. A first failure to write keeps the log. `RecoveryTest.EachFullDiskCostsOneRecovery` failed for 2 of 40 seeds before. |
| With only that change, one run failed: after a new start, its disks filled ten depths earlier. The likely cause is the old history's entries, which the removal of the log had hidden. | A short disk removes the entries of abandoned histories. The next run filled every disk, resumed and completed with 1.15 expansions per position. That is one run, and it had no new start. |

**Open.** A member that has left with a full disk stays out until all disks have filled, so one search spent three minutes on one of three nodes. After the retry, a second
failure still removes the log, because a new start can fit where the old state does not.

## Wipes every 2 s

Three nodes on three busy cores started again at depth 0 in both runs, once after 71% of `sliding-step-2g`. In that run's log, a recovery took 1 to 2 s, and the node that
held the state was wiped 0.9 s after the last one. The known issue says so again.

## Changed fault tests

`FullDiskTest.test_node_removes_its_files_without_a_majority` checked only a later start with a majority. It now requires that the file is gone before that.
The other changes are at least as strict, and the removed script for a stop during a hung spill passes.

## Small jobs beside three large ones

The 99th percentile of 200 requests at 20 per second, in ms, on three nodes with three threads each. The versions ran alternately, and other programs shared the cores.
The goals are 80 and 140 ms. Both versions have outliers, the new one more of them, so this needs a repetition on an idle machine. The load fell toward the last runs.

| version | undisturbed | through the kill of a node |
| --- | --- | --- |
| 5f97a023 | 95, 97, 88, 54, 120, 69, 57, 52 | 144, 164, 118, 101, 377, 123, 6454, 107 |
| With these changes | 59, 121, 401, 55, 46, 480, 51, 46 | 199, 886, 1660, 121, 132, 218, 86, 149 |
