# Balancing the traffic of units

**Problem.** In `stairwell-piece` on 500 machines, bytes cost more than the search, and the last members had the most traffic. The balancer counted only search time,
and took index distance for adjacency. A trace of 499 machines showed two more faults. One machine, about four times slower than the median, was last for ten depths:
a fixed budget let it shed only 9% of its work per depth. And the driver spent 15 to 30 ms on a plan in every wide depth, where a member's search can take 16.

## Method

I recorded each band's work, bytes and targets in seven searches on one machine, and replayed them through the balancers. The model has a barrier per depth, 8 ns per byte at each end,
relays, tables, moves, and speeds that differ by 12% and vary by 8%. Traces are scaled up to stand for larger designs. Repeated replays differ by about 3%. The replay program was not kept.
*Piece* is `stairwell-piece` with seven rows, and smaller bands. Only the `slide` tray had no part in the choice of the constants, so the other gains are optimistic.

| trace, scale, members | seconds: the sum of each depth's slowest member | the mean member | bytes per position: products | moves |
| --- | --: | --: | --: | --: |
| Piece, × 39, 500 | 84.7 → **65.6** | 56.4 → 48.1 | 1.14 → 0.88 | 0.025 → 0.049 |
| A deep `piece` tray, × 40, 500 | 95.9 → **77.6** | 67.3 → 54.5 | 1.24 → 0.89 | 0.017 → 0.025 |
| `sliding-step-40g`, × 25, 500 | 52.0 → 48.0 | 35.6 → 33.0 | 0.65 → 0.56 | 0.016 → 0.014 |
| `sliding-step-40g`, 32 | 17.6 → 16.9 | 12.9 → 12.6 | 0.27 → 0.26 | 0.013 → 0.011 |
| `sliding-step-40g`, 4 | 80.9 → 80.7 | 72.3 → 71.7 | 0.10 → 0.10 | 0.002 → 0.002 |
| `tiles-2x7-44g`, × 60, 256 | 102.6 → 103.1 | 64.0 → 60.9 | 0.19 → 0.17 | 0.040 → 0.037 |
| A `slide` tray, × 30, 500 | 54.2 → **43.3** | 38.2 → 32.6 | 1.07 → 0.83 | 0.019 → 0.037 |
| The same, unscaled, 64 | 10.2 → 9.5 | 7.4 → 7.1 | 0.65 → 0.59 | 0.020 → 0.025 |
| A deep `step` tray, 500, a plan every 4 depths | 3.2 → 2.8 | 1.7 → 1.7 | 0.75 → 0.67 | 0.004 → 0.007 |

Moves are 1 to 5% of a tray's bytes, and repay even in short depths: without them, `sliding-step-40g` on 500 members took 3.4 instead of 3.1 s with the old balancer.
In `balance_benchmark --matrices --members 64 --positions-per-thread 2000`, three small trays that chose no constant gave modeled times of 0.85 → 0.77 s (`tray-2-3-slide`),
0.78 → 0.77 (`tray-3-1-step`) and 0.60 → 0.53 (`tray-3-0-piece`). On 4 loopback nodes, the processor time of two designs of 2 billion changed by −10 to +4% in six alternating pairs; the machine was too busy for wall times.
[The runs on 499 machines](figures-after-0.5.0-cluster.md) include this change among many, so they do not isolate it.

## The design

| part | rule |
| --- | --- |
| samples | A step reports each unit's candidate bytes, and the targets of three random ones. The driver keeps a unit's 16 heaviest neighbors. |
| cost | A member's work is its search, its traffic with other members in both directions, and its moves. The driver lowers the sum of that work and of a penalty on each member above the mean. |
| moves | A move's tables and measured records count as work of the depth that transfers it. That limits the rate, so there is no budget. |
| speed | The load includes the sent bytes. A slow round of a second or more has a weight of up to 0.4, and any other round 0.12. |
| interval | Units are reported and planned every 1 to 8 depths, so that the plan takes at most about a tenth of the measured time. |

## Each change by itself

These are replays of the deep `piece` tray on 500 members, at successive stages of the constants, unless a row says otherwise.

| change | seconds |
| --- | --- |
| Each unit's measured traffic, with index distance for adjacency, and two intervals per member | 96.9 → 85.1 |
| The sampled neighbors; the true graph instead | 85.1 → 77.9; 75.8 |
| No penalty on members below the mean, which had pulled units away from their neighbors | 79.0 → 76.8 |
| The moves as work instead of a budget, and the heaviest neighbors instead of the latest | 77.9 → 76.2 |
| A plan every 4 depths instead of every one | 82.7 → 84.9 |
| Piece, with 5 members four times slower for 25 of every 40 depths: the new balancer; and the faster speeds | 162 → 108; 95 |

## What failed

| attempt | result |
| --- | --- |
| Other orders of the bands of `stairwell-piece`: by the side with more empty cells, or by the large pieces next to the cut | With 500 intervals, 0.50 of the bytes are remote. The first kind of order gave 0.497, and eight of the second 0.51 to 0.64. |
| A first partition of the graph | METIS reaches 0.47 on the units and 0.36 on the bands, but its members then differ by 1.8 times over the depths. With moves along the sampled graph, first partitions of 2 to 6 intervals ended within 2%. |
| Four times the units | 3% less time, for three times the plan. Not built. |
| A transfer that costs one depth of a unit's work (commit "Balance the traffic of units, and move them to their neighbors") | Right for trays. Numbered tiles, which I had not tuned to, have larger records per work, and took 15 to 40% longer than before. |
| Traffic from bytes alone | Thin depths then have almost none, so early moves scattered the units, and a simulated search sent 0.83 bytes per position against a limit of 0.7. A part of the search time now counts as traffic. |
| A weight of 0.4 for fast rounds too | 122 s in the last row above: machines regained their work just before they slowed down again. |
| An interval from the estimated work | The first ten depths of `stairwell-piece` have little work and long rounds, and would have had one plan. |

## What remains

**The aim of a slowest member at 1.2 times the mean is missed.** The replays give 1.33 to 1.46, and about 1.3 without noise. On the real machines, a member's time per work
three depths ahead has an error of 17% with the best weight, so the third slowest of 499 took 1.6 times its forecast. No owner chosen three depths ahead can remove that.

In the later run of `stairwell-piece`, the last member was usually the same for two to four depths, and sent 1.2 to 2 times the median bytes. I have not separated its relays from its moves.
The balancer counts neither relays nor the rows and columns of the grid. In the replays, relays are 3 to 16% of a large job's bytes, and over half of a short one's.

**Cost.** The map has two to three times as many ranges: about 9,000 on 500 members. A large job moves up to four times as many units, and builds up to twice the tables.
A unit's report has about 20 bytes instead of 5, and travels only to the driver.
