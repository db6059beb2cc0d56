# Releases 0.2.0 and 0.3.0 on a cluster

Each node runs on its own virtual machine with one core (AMD EPYC, AVX-512) and 4 GiB. The machines
share hosts, their speeds vary by a factor of 2 and more, and their network is tunnelled through the
node's own core, so it is slower than a LAN. [Another entry](figures-0.3.0-one-machine.md) covers one machine.

Times run from submission to the final result, with default settings and durability on:

    bench/run sliding-step-40g --config cluster/cluster.toml --repeats 3

Every answer matched its expected values, and every solution replayed. No fault-free run had a
recovery. A range covers three runs unless the row says otherwise.

## 600 machines

Commit `36e919c`, from release 0.2.0. These runs were not repeated on 0.3.0; the [comparison on 64
machines](#up-to-64-machines) shows how it differs.

| measurement | result | target | aim |
| --- | --- | --- | --- |
| `sliding-step-40g`, 38.8 billion positions | 13.3 to 14.4 s | 40 s | 20 s |
| its [bytes between nodes](../docs/engine.md#limits) per position | 1.06 to 1.17 | 8 | 4 |
| `tiles-2x7-44g`, 43.6 billion positions | 24.7 to 26.5 s | 40 s | 20 s |
| Huarong Dao at 10 jobs/s during `sliding-step-40g`, which then took 14.0 to 16.0 s | p99 266 to 389 ms | 1 s | 250 ms |
| `parking-deep` | 0.18 to 0.19 s | 1 s | |
| from the start of the nodes to the first accepted job | at most 2.2 s | 20 s | 5 s |
| CPU of an idle node (one node, 5 s) | 0.2% | 1% | |

The timelines show what limits the two large jobs:

| part, seconds | `sliding-step-40g` | `tiles-2x7-44g` |
| --- | --- | --- |
| search and relaying after the previous depth has ended, mean over the nodes | 2.2 | 5.7 to 6.8 |
| waiting for each depth's slowest node | 8.4 to 9.4 | 14.8 to 15.9 |
| the [lookahead](../docs/engine.md#lookahead), within that wait | 4.5 to 5.2 | 6.5 to 6.7 |
| exchange after the slowest node | 2.5 to 2.8 | 3.8 to 4.5 |

Machines that are slow for several depths in a row cause most of the wait. At that commit, the tiles also sent 6.5 bytes
per position, which cost more CPU time here than their search, and their busiest node had 1.4 times the
mean positions.

### With failures

`sliding-step-40g`. The widest depth is 132, and the faults came at depths 120 to 157. Only the first destroyed
machine was replaced. Below 600 machines, 575 work, because the grid uses whole rows; a fault-free run then
takes 14.7 and 14.9 s.

| fault | machines before it | seconds | over a fault-free run of that width | expanded again |
| --- | --- | --- | --- | --- |
| one machine destroyed | 600, 600, 599 | 15.5, 16.2, 18.3 | +1.8 to +3.5 s | 10 to 15% |
| the machine that is both coordinator and driver destroyed | 598, 597, 596 | 19.0, 19.8, 18.0 | +3.2 to +5.0 s | 15 to 19% |
| 299 machines cut off, the driver among them, about 4 s after submission (one run) | 600 | 31.2 | 2.3 times | 16% |

The target for one loss is +25% or +5 s. The worst run is at that limit, and is 6.1 s slower than the median on
600 machines. It takes 1.1 s to notice a silent machine, and a checkpoint is up to about 2 s old.

## Up to 64 machines

Commit `cf4ca5c`, alternating with release 0.2.0 on the same 64 machines.

| workload | seconds | bytes per position | 0.2.0: seconds | bytes | target (aim) |
| --- | --- | --- | --- | --- | --- |
| `parking-slide-2g` | 4.6 to 4.9 | 1.8 | 5.6 to 5.9 | 2.7 | 25 s (10) |
| `sliding-piece-2g` | 6.6 to 7.0 | 2.3 | 6.9 to 7.0 | 2.4 | |
| `tiles-2x7-44g` (two runs; one of 0.2.0) | 103 and 108 | 1.6 | 176 | 4.7 | |
| `sliding-step-40g` (one run) | 59 | 0.8 | | | |

`sliding-step-2g` and `sliding-skewed` take the same time on both. On the latter, the busiest node has 1.24 to 1.27
times the mean positions (target: 1.3). A member that falls silent during `sliding-step-2g` adds 2.3 to 3.1 s. If it is the
driver and the client's node, the client waits 3.8 s longer.

On 32 machines, `sliding-step-40g` takes 120 to 126 s and 281 MiB per node at commit `04f6ea6` (target: 240 s; aim: 100 s).

[The journal](stragglers-and-recovery.md) has runs with a slow processor, disk or link.

## Scaling

![Seconds per job by machine count](scaling-0.3.0.svg)

| machines | `sliding-step-2g`, seconds | bytes per position | tag `baseline`, seconds |
| ---: | --- | --- | --- |
| 1 | 89 to 96 | 0 | 151 (two runs) |
| 2 | 55 to 61 | 0.3 | 117 to 132 |
| 4 | 35 to 40 | 0.4 | 51 to 72 |
| 8 | 20.5 to 20.8 | 0.6 | 39 to 43 |
| 16 | 11.7 to 12.4 | 0.6 | 22.9 to 23.4 |
| 32 | 8.1 to 8.8 | 0.9 | 12.7 to 13.9 |
| 64 | 5.1 to 5.4 | 1.1 | 8.2 to 10.0 |
| 600 | 4.1 to 4.2 | 1.7 | not run |

Up to 64 machines, the commit is `cf4ca5c`; for 600, it is `36e919c`. The baseline ran on other machines of the same
kind, not alternately.

1,000 node processes on 24 busy cores of one machine complete `sliding-step-2g` exactly in 39 s, without a
recovery (one run, commit `04f6ea6`).

## Checkpoints

On 9 machines at commit `5087d76`, alternating with a build that saves no checkpoint:

| workload | seconds | without checkpoints | share of the median run (limit: 15%) |
| --- | --- | --- | --- |
| `sliding-step-2g` (seven runs) | 17.9 to 20.5 | 12.8 to 18.8 | 14% |
| `parking-slide-2g` | 21.7 to 26.3 | 19.3 to 19.7 | 19%: **missed** |

On this network, the bound on their cost decides when checkpoints are saved. A loss at the widest
depth of `sliding-step-2g` therefore repeats 7 to 25% of the positions (four runs), which **misses** the limit of 10%.
[Meeting it would take longer](checkpoint-cost.md), even with that loss.

## Sizing

These rules are fitted to `sliding-step-40g` and `sliding-step-2g` on 16 to 600 machines. Per position,
parking and the `piece` metric cost about 1.4 times as much, and sliding tiles 1.7 times.

| resource | per node |
| --- | --- |
| time | 90 to 130 ns per position of the node's share, plus about 50 ms per wide depth on hundreds of machines |
| memory without spilling | 40 MiB, plus 10 bytes per position of the node's share of the widest depth |
| disk (calculated) | 20 bytes per position of that share, plus 0.5 bytes per position of its share before the first goal |

The widest depth holds 1 to 4% of a sliding design's positions, and about 8% of a parking lot's.

**Projection, not a measurement:** 650 billion positions in the `step` metric on 1,000 such machines (992 in
whole rows), with 300 wide depths and 2.2% in the widest, would take 80 to 100 s, 180 MiB of memory and at most
0.7 GB of disk per node.

## Job records and membership

Node processes on one 32-core virtual machine with one disk, beside other work.

Packs, with `neroli solve FILE --config FILE --force` on a running local cluster, 24 cores, a load average of 15 to 42 and commit f5d6da2. The rows are 660 of Fogleman's database, repeated for the larger pack.

| rows | nodes × threads | runs | seconds |
| --- | --- | --- | --- |
| 660 | 1 × 8 / 8 × 1 | 5 | 0.40 to 0.44 / 0.32 to 0.36 |
| 10,000 | 8 × 1 / 64 × 1 | 3 | 3.9 to 4.9 / 6.8 to 9.3 |

Membership and catch-up, at a load average of 30 to 160 and commit d3f4aad. Single runs unless a range is given.

| measurement | nodes | result |
| --- | --- | --- |
| from the last process start until all are healthy | 3 / 600 / 1,000 | 0.05 to 0.1 s / 1.6 s / 3.3 s |
| idle CPU of the busiest node | 600 / 1,000 | 0.5% / 0.7% of a core |
| a killed / stopped follower leaves the view | 600 | 0.14 s / 2.4 s |
| a killed / stopped coordinator leaves the view | 600 | 0.7 s / 2.5 s |
| 295 stopped nodes, the coordinator among them, leave the view | 600 | 4.6 s |
| with 100,000 records: restart / catch-up of an empty disk | 3 | 2.7 s / 12 s |

## Load balancing

[`balance_benchmark`](../docs/benchmark.md#parts-of-the-search) at commit `97af1e9`, on a loaded machine:

| workload | members | `imbalance` | `migrated_B` | `report_B` | `balancing_us` |
| --- | ---: | ---: | ---: | ---: | ---: |
| `sliding-skewed` | 64 | 1.12 | 0.15 | 1,700 | 190 |
| `parking-slide-70m` | 64 | 1.47 | 0.38 | 3,800 | 240 |
| `sliding-step-2g` | 64 | 1.06 | 0.08 | 1,300 | 220 |
| `sliding-step-2g` | 600 | 1.12 | 0.15 | 10,400 | 380 |
| `sliding-step-2g`, `--positions-per-thread 25000` | 1,000 | 1.14 | 0.16 | 17,600 | 570 |
