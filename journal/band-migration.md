# Migration of bands

**Problem.** `auto` gave up matrices beyond 24 machines. Below that, 32 nodes of one thread took three times as long as one node
with 32, and the balancer of single positions moved ranges of bands by the size of their records, to any member.

Times are single runs. Those on 32 cores are from machines with only AVX2. Every run was exact.

## Where the time went

A profile of `sliding-step-40g` on 16 nodes gave 20% to the conversion, 12% to pruning remote products, and 16% to the event and file
threads, of whose bytes half were checkpoints. I had expected imbalance to be the largest part. It is the cost of bytes.

## Each change by itself

| change | gain |
| --- | --- |
| Converting at depth 60 instead of 90. The forecast that a conversion needs falls to 1/8 of the break-even if far more positions are legal. | The conversion's round falls from about 170 to 8 CPU seconds. Without a floor of 300 million, a tray of 76 million converted too, which an earlier entry had measured as a loss. |
| Blocks ordered by large pieces, then outline, then one-cell pieces | See the next table |
| The unit balancer | 47.5 to 44.1 s on 32 nodes of one thread |
| No pruning, merging or coding on loopback | 44.1 to 40.1 s there, and 37.6 to 33.1 s on 4 nodes of 8. Products take 1.7 to 2.4 times the bytes. |
| Narrowing by the work of a step | Not isolated: the two clusters of 64 differed by more than the expected 2 s. |

The share of the products' words that leave their owner, from traces, with one interval of equal work each:

| design, members | old order | new order | METIS on the bands |
| --- | --: | --: | --: |
| `sliding-step-40g`, 32 | 0.22 | 0.20 | 0.18 |
| The same, 64 | 0.33 | 0.28 | 0.23 |
| `orchard-step`, 32 | 0.20 | 0.15 | 0.14 |
| The same, 64 | 0.29 | 0.20 | 0.17 |
| `sliding-step-2g`, 32 | 0.51 | 0.46 | 0.29 |

Large designs are thus near a graph partition without any graph. Such a partition has a time imbalance of 1.6 to 1.8.

## The balancer

It takes its objective and its damped trends from the prototype: a quadratic and a cubic penalty on each member's excess, against
traffic, tables and transfer. Three things differ.

- **Only the driver plans.** That costs one more depth of lag, but allows floating point, and keeps the trends in one place.
- **Units are intervals,** and traffic is assumed to fall with the inverse of their distance.
- **Work is a model, speed a measurement.** A band's measured time would mix its cost with its owner's speed, and make the
  simulator irreproducible. The model is 10 µs per visit, plus 1.25 ns per line and per byte read.

The constants come from replaying traces of four trays, with assumed costs for bytes and assumed noise. The same traces chose
them, so the figures are optimistic. They are a search's time over its work, as a geometric mean:

| variant | loopback | machines |
| --- | --: | --: |
| Chosen | 1.48 | 3.51 |
| With a sampled graph of the units, 60 moves each; not built | 1.47 | 3.31 |

In the product of both columns, one interval per member loses 2% and four lose 11%. A third of the traffic weight loses 8%, no cubic term 4%,
and a third of the budget per epoch 5%. Moving groups of units, a curvature term and twice the units gained nothing. On 32 cores, more
eager constants took 38.8 instead of 40.1 s, and on 64 machines 43.5 instead of 43.6: both within the noise.

## One machine

These include the other changes of this release. The host was busy during the first cell.

| seconds | 1 × 32 | 32 × 1 | 4 × 8 |
| --- | --: | --: | --: |
| `sliding-step-40g` | 27.9 | 44.1 (1.58) | 33.2 (1.19) |
| `orchard-step` | 34.5 | 49.0 (1.42) | 41.9 (1.21) |

Members are busy for 84% of the time on 32 nodes. The rest of the ratio is mostly bytes, at about 10 ns each for TLS, the
kernel, the output log, copies and the allocator.

## Real machines

The questions, written before each test: which ways of shrinking products pay between machines, do matrices beat positions on 64
of them, and what does a thin depth cost? Does one event thread keep up with eight compute threads? Do matrices beat positions on a design of
2 billion at 32 machines, as they do on loopback?

The machines' network is a tunnel on their own cores, and their speeds differ by up to 2 times.

| seconds | 0.4.1 | now |
| --- | --: | --: |
| `sliding-step-40g`, 8 × 8 | 55.4 | 26.1 |
| A design of 147 billion, 8 × 8 | | 79.1 |
| `sliding-step-40g`, 64 × 1 | 73.4 | 50.6; 43.6 on an earlier cluster, with an earlier build |
| The design of 147 billion, 64 × 1 | | 121.7 |
| `tray-3-1-step`, 32 × 1 | 15.1 | 9.8 |

- **Pruning ties** with one exchange stage: 43.6 s with it, 44.1 without. It stays, because it saves 40% of the bytes.
- **Waiting limits 64 × 1.** A member is busy for 20 to 23 s. The hypervisor took 7% of the mean machine's time and 37% of the worst one's,
  in bursts. The speeds halve the work of such machines, but the ten members that delayed the most rounds cause only two thirds of the
  waiting, and several of them lost little time. A lookahead of one step does not hide such bursts.
- **A thin depth** took 45 ms at a width of 64, 18 at 20 and 10 at 6, whatever its work.
- **The event thread** took under a tenth of the compute threads' time on 8 × 8.
- **The least design** for m machines is now 0.75 million × m² legal positions instead of 3 million × m², and at most 100 million × m.
  Only the last row of the table supports that. Nothing was measured beyond 64 machines.

## What failed

| attempt | result |
| --- | --- |
| Caching the lines of converted positions (commit "Cache the lines of converted positions") | The conversion took 10% less: about half of the halves are new, and decoding the keys takes as long as ranking them. Removed. |
| Rounding the capacities of received runs, for the allocator | No change per byte. Not committed. |
| Narrowing by the frontier's formula alone | On paper, 8 nodes on loopback would fall to one and lose 0.3 s. Hence the explicit test of repayment. |

**Open.** In the simulator, with forced matrices on 4 nodes, moves raise the products of `sliding-slide-30m` from 0.42 to 0.66 bytes per
position. Real nodes showed no such rise, and it is not diagnosed. Each stepper still lists the owner of every band, at 4 bytes each.

## The rules of units

| part | rule |
| --- | --- |
| work | A step estimates each band's time from its lines and bytes. Reports have the sums by unit, in thin depths only at every second one. A speed is that work over the measured time, and counts up to `max_table_speed_percent`. |
| partition | A conversion, or a widening by half, gives each slot two intervals, or up to seven in a large cluster. Members build their tables while they wait for a round's end. |
| moves | The driver extrapolates each unit's work over 18 depths. A unit moves if the waiting that this saves, less the traffic with its neighbors, repays its tables and its transfer twice. The move takes effect three depths after the report. |
| width | The tables count toward it until the work has fallen to 1/8 of its peak. The search then narrows whenever the saved `slot_cost` repays the tables. |
