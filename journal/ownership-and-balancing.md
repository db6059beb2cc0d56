# Who owns a position, and how the load stays even

Baseline: tag `baseline`, commit `1cb62d58f593fcedf5a4e2fbf490ec1d5eef3ec2`, the first version that
ran the job from submission to result under `bench/run`.

Unless stated otherwise, figures are single runs on one-core virtual machines with a tunnelled
network. Identical runs of `sliding-step-2g` on 64 of them took 9.2 to 11.0 s, so a difference in
time of under 15% means nothing here. Imbalance and bytes repeat within a few percent.

## Problem

The starting design hashed an abstraction of the position (counts of pieces in rectangles) to
partitions, chose the features from a sample, and chose them again as the frontier grew. Every new
choice would reshuffle and re-sort two whole depths, and every successor would pay for a feature
update and a scatter.

## Decision: ranges of the sorted key

Keys put the rarely moving pieces in their top bits (`key-layout.md`). An owner holds ranges of the
top word. That is the same idea as the abstraction, with three simplifications:

- Runs are already sorted, so cutting or moving a range needs no sort.
- There are no features to choose. Where the top pieces never move (`sliding-skewed`), the cuts fall
  deeper in the key by themselves.
- Threads, cache blocks and nodes all divide work the same way.

The hashed abstraction was not built; the comparison is with the design's estimates.

| workload, owners | design's estimate, bytes/position | ranges, with relays, without checkpoints |
| --- | --- | --- |
| `sliding-step-2g`, 8 | | 0.33 |
| `sliding-step-2g`, 64, mesh | | 0.70 |
| `sliding-step-40g`, 600, two to four hops | 0.8 to 6.4 per hop | 1.5 to 2.2 |
| `parking-slide-2g`, 64 | 23 per hop, on 600 | 1.5 to 2.5, with the pruning of `omitted-successors.md` |

The price is correlation: neighboring keys reach their peak at the same depth, so a range's load
changes by tens of percent per depth and balancing must run at every depth.

One contiguous range per node was rejected on paper: a 2% shift of the load in the first half of the
key space moves every boundary by several nodes, so nearly all data would move at every depth.

## Balancing without a coordinator

A member that is above its target offers ranges in its end-of-depth report. All members see all
offers and assign them by the same integer rule. The ranges travel with the next depth's ordinary
output, so there is no migration round; the cost is a lag of two depths.

`sliding-step-2g`, 64 machines. Imbalance here is the sum of each depth's busiest node over the sum
of its mean, in positions.

| change, by itself | imbalance | waiting for the slowest node |
| --- | --- | --- |
| equal targets, current load | 1.33 | 3.6 s |
| equal targets, load plus twice its last change | **1.13** | 3.3 s |
| that, with tolerance 2% and ranges of 1/16 | 1.12 | 3.1 s |
| that, with tolerance 2% and ranges of 1/32 (measured with speed weights) | no gain | bytes 2.0 to 2.6 |
| targets by measured speed, slow average | 1.6 to 1.7 | 2.4 to 2.8 s |
| targets by the last depth's speed alone | 1.7 | 4.4 s, and 35% more bytes |
| speed estimate that follows slowdowns 4 or 10 times faster than speedups | 1.7 to 2.0 | 2.4 to 3.0 s |
| slow average, capped at 1.1 times the median (later 1.0; `lookahead.md`) | **1.2** | 2.8 s |

Wrong guess: that the waiting was bad balance. With positions balanced to 1.13, the slowest machine
of a depth still took 1.9 times the mean, and it was a different machine every few depths. Speed
weights recover only the persistent part of that. The asymmetric estimate gained nothing and was
not kept. The cap costs no measurable time and keeps memory even.

With nine busy loops on one of the 64 machines the job took 8.3 s, against 7.8 to 8.2 s. That node
was the slowest at one sampled depth, just after it joined. Its real slowdown was not measured.

## Fast-growing frontiers

`sliding-skewed` and parking grow by 15 to 60% per depth in places, and the two-depth lag shows.
64 local processes with equal targets:

| variant | `sliding-skewed` | `parking-slide-70m` |
| --- | --- | --- |
| trend from depths d-1 and d-2, ranges of 1/8 | 1.42 | 2.14 |
| trend from depth d and d-2, weight 1 (free of parity effects) | 1.46 to 1.59 | 1.98 to 2.02 |
| the same, weight 1.5 | 1.38 | 1.88 |
| no merging of light ranges | 1.43 | 2.19 |
| ranges of 1/16 (chosen) | 1.35 | 1.98 |
| ranges of 1/16 and the other trend | 1.34 | 1.91 |

Those figures weight a depth by its mean per node, so the few depths in which the search widens from
1 to 8 nodes count as much as wide ones. The reported statistic now weights a depth by its
positions. The guess that this would lower it was wrong: `sliding-skewed` on 64 machines gave 1.44
to 1.52 before that change and the finer ranges, and 1.40 to 1.48 after both. The excess is in the
wide depths; the next section isolates its cause.

## The cause: ranges that grow exponentially

The figures from here on are from `balance_benchmark`, which runs the members in lockstep at equal
speeds and repeats exactly. "Before" is the balancing of `af1c36a` under that benchmark. It
reproduced the fault in a few seconds: 1.35 on `sliding-skewed` and 1.87 on `parking-slide-70m`, with
64 members. A dump of the busiest member's ranges at each depth showed the cause. At depth 54 of
`sliding-skewed`, where the mean is 80,000 positions, half of its load was one range:

| depth | 50 | 51 | 52 | 53 | 54 |
| --- | --- | --- | --- | --- | --- |
| positions in that range | 8,455 | 14,996 | 25,256 | 40,862 | 63,993 |

The whole frontier grew by 2% per depth there. Three things combined:

- The trend was linear, and came from depths three and four before the one that it predicted.
- A member cut its offers from the front of a range, with one growth rate for the whole range. It
  gave away the mature part and kept the growing end, depth after depth.
- The load counted retained depths and candidates, of which a growing range has few. The busiest
  member had 1.24 times the mean load, but 1.35 times the positions. A regression of task time on
  the roles' counts gave about 90 to 130 ns per expanded position and nothing consistent for the others.

The rounds that widen added only 0.03. The tolerance, the merges and the sample count matter little;
see the variants below.

## Decision: a geometric forecast per segment, at the end of the round

Commit `024a481`. When its tasks end, a member knows depth d and the accepted part of depth d+1, so
the forecast spans one depth instead of two. It counts positions only. It builds two profiles, of
disjoint runs except for the admitted ones. The profile at the start of a round is built only if
there are tasks to divide.

Imbalance with 64 members. The variants were parameters of one prototype, and were not committed.

| forecast of depth d+2 | `sliding-skewed` | `parking-slide-70m` | `sliding-step-100m` |
| --- | --- | --- | --- |
| before | 1.349 | 1.873 | 1.195 |
| geometric per segment, from depths d-1 and d only | 1.184 | 1.778 | 1.187 |
| from the accepted keys of d+1, scaled by the global accepted fraction | 1.196 | 1.468 | 1.112 |
| from the accepted keys plus the grown admitted count, two growth factors blended | 1.118 | 1.510 | 1.123 |
| the same, last growth factor only | 1.113 | 1.473 | 1.122 |
| the same, without growing the admitted count (chosen) | 1.111 | 1.459 | 1.118 |

Each change by itself, against the 1.113, 1.473 and 1.122 of the fifth row:

| variant | imbalance | other effect |
| --- | --- | --- |
| offers without regard to growth | 1.109, 1.439, 1.113 | 4% more bytes on parking |
| ends of ranges first (kept) | 1.114, 1.473, 1.126 | up to 18% fewer ranges, up to 7% fewer bytes |
| segments twice as large | 1.131, 1.475, 1.129 | half the ranges, 3 to 11% fewer bytes; a size between was kept |
| segments half as large | 1.146, 1.478, 1.189 | 4 to 17% more bytes |
| a second-order term | 1.119, 1.460, 1.130 | |
| tolerance 1.5% or 6% instead of 3% | 1.108 or 1.133 on `sliding-skewed` | 1 or 2% in bytes |
| 32 or 128 ranges before merging; a quarter of the samples | within 0.01 | |

Wrong guesses: that finer interleaving would help, and that spreading the growing segments would.
A segment of a few chunks has a noisy forecast, and finer ones only add cuts. Growing segments go
first because they are cheaper to move.

Parking stays near 1.45. None of these lowered it by more than 0.05: a growth bound of 8 or 20, other
priors, exponents above 1, counting local candidates, and growing the share of a range in transit by
another depth. The remaining error is not isolated.

## Decision: offers go to nearby slots

Commit `88449b6`. A byte costs about 14 ns per hop and a position 80 ns, so 0.06 bytes per position
weigh as much as 1% of imbalance. After the new forecast, nine tenths of the bytes were candidates, which
cross a cut at every depth, so the distance between the old and the new owner matters for as long as the
cut exists. `sliding-step-2g`, 144 members:

| assignment | imbalance | bytes per position, times hops |
| --- | --- | --- |
| greatest deficit anywhere | 1.051 | 1.90 |
| one hop if it fits 3/4 of the offer, two hops if all | 1.059 | 1.67 |
| the second row, with owners of adjacent ranges first | 1.063 | 1.65, with 21% fewer ranges; not kept |
| the second row, with segments twice as large | 1.130 | 1.54 |
| the second row, with tolerance 4% instead of 2% | 1.062 | 1.60 |
| one hop if it fits 1/2, two hops if 3/4; greedy search; tolerance 3% (chosen) | 1.068 | 1.55 |

Both decisions together, before and at `73b72ce`, with the width rule of `39291b1`. That rule alone had
moved `sliding-skewed` from 1.35 to 1.27. The `untuned` designs were first run for this table.

| workload, members | imbalance | bytes per position, times hops |
| --- | --- | --- |
| `sliding-skewed`, 64 | 1.27 to 1.12 | 4.2 to 2.5 |
| `parking-slide-70m`, 64 | 1.88 to 1.46 | 5.2 to 2.6 |
| `sliding-piece-150m`, 64 | 1.16 to 1.10 | 3.5 to 1.9 |
| `sliding-step-2g`, 600 | 1.22 to 1.11 | 4.8 to 2.5 |
| `untuned-parking-9x9`, 64 | 1.87 to 1.45 | 2.9 to 1.1 |
| `untuned-parking-12x12`, 64 | 2.02 to 1.64 | 3.1 to 1.1 |
| `untuned-sliding-wide-key`, 64 | 1.16 to 1.09 | 4.1 to 0.8 |
| `untuned-sliding-14x14`, 64 | 1.38 to 1.35 | 31 to 24 |
| `untuned-sliding-ten-empty`, 64 | 8.4 to 6.5 | 10.8 to 7.5 |

The last design has six wide depths. It widens from 1 to 8 to 62 members in consecutive rounds, and
ranges in transit cannot be offered, so the second step takes effect a depth late. Its frontier then
collapses faster than the forecast follows. This was left.

64 local processes, with the speed weights of a busy machine, gave 1.23 to 1.25 on `sliding-skewed` in six runs.

## Work that grows with the width

Every member receives every report and keeps the whole map. `sliding-step-2g`, mean per member and
depth, with the CPU time measured on a loaded machine:

| members | merged report | ranges | CPU outside the tasks |
| --- | --- | --- | --- |
| 600, before | 15.2 KB | 16,800 | 0.69 ms |
| 600, after | 10.4 KB | 6,600 | 0.40 ms |
| 1,000 (width up to 864), before | 22.5 KB | 21,900 | 0.88 ms |
| 1,000, after | 14.9 KB | 8,800 | 0.53 ms |

With 14 ns per byte, that is about 0.55 ms of a depth at 600 members, or 1%. The round before a
narrowing is the worst: 125 KB and 4 ms, a few times per job. This remains linear. A hierarchical assignment would
shrink the report, but not the map, because a sender must know each successor's owner. Sums in place of the
per-slot times and counts would save about 3.6 KB, or 0.05 ms, and lose the per-node view. Neither was built.

## Speed estimate

Commit `73b72ce`. Per-node times of 219 wide depths on 64 machines were replayed against estimators,
assuming that a node's time is proportional to its positions. This is a replay, not a new run.

| estimator | slowest node over the mean, in time | imbalance from the targets alone |
| --- | --- | --- |
| moving average of weight 0.12, capped at 1.1 times the median | 1.73 | 1.12 |
| weight 0.05, 0.25 or 0.5 | 1.76, 1.75, 1.79 | 1.12 to 1.13 |
| cap 1.0, 1.2 or 1.5 | 1.77, 1.71, 1.70 | 1.06, 1.20, 1.46 |
| one round less of lag (not built) | 1.71 | 1.12 |
| cost times (1 + mean deviation) (chosen) | 1.67 | 1.13 |
| twice that deviation | 1.65 | 1.14 |
| jump, up or down, after two rounds at 2 or at 3 times the cost | 1.79, 1.73 | 1.12 |

The single deviation was chosen because the lookahead absorbs part of the variation, which the replay
omits. A second, much noisier log (3.1 times the mean) gave the same 3% for the deviation, but 3% more time
for the two-way jump at 3 times. Only the jump to a lower speed was kept: a starved process can look fast
on a small task, and each wrong guess would cost four slow depths. A recovered node has 70% of its share
after 35 depths. In the simulator, with one of six nodes at a tenth of its speed, the five depths after
the first five take 1.8 to 1.9 times as long as without the fault, against 3.3 to 3.5 without the jump.

The simulator had never measured a speed before, because its rounds were below a fixed minimum load.

Not tried: work stealing inside a depth. A block's input is about 5 bytes per position, which costs
as much CPU to send and receive on these machines as to search.

## Frontiers that grow quickly

A new width takes effect three depths after it is chosen, and the driver invited the others only once a depth was
large. A board with few pieces under `piece` grows 4 to 26 times per depth, so a design of 28 million positions ran its
depths of 0.2, 1.3 and 4.8 million on one of nine nodes. The width now follows the frontier times the square of its growth,
rounded down and at most 8. Growth below 2 is ignored, so the widths of the tuned workloads' large depths are unchanged.

Nine one-thread nodes on a busy machine, three alternating runs, in seconds:

| workload | before | after |
| --- | --- | --- |
| that design | 5.0 to 5.7 | 3.6 to 4.1 |
| `untuned-sliding-ten-empty` | 0.63 to 0.69 | 0.33 to 0.36 |
| `untuned-sliding-14x14` | 0.79 to 1.04 | 0.92 to 1.00 |
| `untuned-sliding-12x12` | 3.1 to 3.4 | 3.0 to 3.5 |
| `untuned-parking-12x12` | 0.40 to 0.44 | 0.36 to 0.41 |

The first design's imbalance is still 4.0, because ranges that are cut from a small depth predict a large one badly.

## The columns of `balance_benchmark`

| Column | Meaning |
| --- | --- |
| `imbalance`, `steady` | As in `bench/run`; `steady` omits the rounds in which joining members only receive runs |
| `candidate_B`, `migrated_B` | Bytes per position, counted once per hop: candidates, and ranges that change their owner |
| `task_ns` | CPU time of the tasks per position |
| `ranges`, `report_B` | Size of the partition map, and of the merged report that each member receives per depth |
| `balancing_us` | CPU time of one member per depth outside its tasks: planning, forecast, assignment and map |

On real machines, unequal speeds raise the imbalance on purpose.

## The rules of offers and targets

| part | rule |
| --- | --- |
| segments | A member halves its ranges until each part has at most 1/`segments_per_member` of the mean load. It cuts at multiples of large powers of two, which few moves cross. |
| forecast | Each segment continues its own growth factor from depth d to d+1, at most 4. The size of d+1 is its accepted keys, plus as many admitted candidates as d had. |
| offers | Fast-growing segments go first, and those at the ends of a range. A member with more than `max_ranges_per_member` ranges merges its lightest ones into their predecessors. |
| target | It is proportional to the member's thread count and speed, and the speed counts up to `max_speed_percent` of the median. It is at most what lets its runs double within its memory and a quarter of its disk. |
| speed | A moving average, reduced by its mean deviation. Two consecutive rounds that are 3 times slower replace it, so such a node loses its work within five depths. It regains it over dozens. |

## Changes of the width

The driver measures the ratio of a round's search time to its overhead, and narrows for it only while storage is ample. A frontier that at least doubles is extrapolated by two depths. A search takes the width of its expected peak before it converts to matrices.
