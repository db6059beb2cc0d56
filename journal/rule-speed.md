# Speed of thin walls, stops and groups

## Problem

The [rule keys](rule-keys.md) ran on a scalar generator that allocated per successor: 1.3 million positions of the Heart puzzle took
15 to 18 s on two cores. Thin walls had only the lane and bit-sliced generators. Neither bit matrices nor labels took any of the keys.

## Decision

| code | change |
| --- | --- |
| Bitboards | The flood fill masks its vertical steps too. One compaction drops the moves that end on no stop. |
| Bit-sliced | Such moves stay listed with no required key, because a back move's passed cells decide what commutes with it. |
| Lanes | A state has only stops. |
| Bit matrices | Only stops are items. Paths follow the rule table, and a cell on which no piece can stop has no bit. |
| Weighted positions | Nothing but the declaration for thin walls. With stops, a delay is no longer a distance in the yard. |
| Labels | A thin wall ends an interval. Columns list only stops. Rows list all offsets, and the selector masks the ends of a slide. |
| Groups | A generator on keys with bitboards of zones, which turn the Heart puzzle's 324 cells into two words. It finds pushers backward from the empty zones. |
| Numbered tiles under `push` | Arithmetic on all fields of the key, without decoding. It omits a line whose moves include a back move. |

CPU seconds on one core of a loaded machine, one run each:

| design | positions | seconds |
| --- | ---: | ---: |
| `sliding-piece-150m`, without and with a thin wall | 162M, 162M | 6.1, 6.0 |
| `sliding-slide-30m`, without and with stops | 31M, 36M | 1.5, 1.5 |
| `distinct-two-empty` (matrices): plain, thin wall, stops | 240M, 240M, 200M | 1.1, 1.0, 1.2 |
| `parking-slide-2g` (labels): plain, thin wall, stops | 1,600M, 1,073M, 253M | 4.6, 3.3, 1.2 |
| The Heart puzzle | 1.3M | 2.0 |
| 3×4 tiles as positions: `step` | 240M | 6.0 to 6.6 |
| The same under `push`: group generator, then tile generator | 240M | 42, 16 |

## Second pass

Seconds of one thread, on the same loaded machine:

| change | design | before | after |
| --- | --- | ---: | ---: |
| Keys of groups rank only stops: one word instead of two. A cache keeps each path search with the zones that decide it. | The Heart puzzle | 2.1 | 0.9 to 1.1 |
| One test of a carrier's first steps serves all its subsets, and its result enters the cache's hash. | The same | 1.0 to 1.1 | 0.9 to 1.0 |
| The tile generator has one key per vector lane. | 3×4 tiles under `push`; `step` takes 5.9 | 16.7 | 12.2 |

The first two changes were measured only together. Before them, writing the wide keys had 15% of the time, and the paths 70%.

Two designs were rejected on paper. A graph of stops with the minimal zone sets of its edges has exponentially many edges where a
corridor passes between stops. A cache by the whole set of covered zones would rarely hit, because few positions share that set.

**Small designs with stops** cost up to 3.4 times as much per position as their large originals, but size is the cause. `auto` spends
about 0.55 s on positions before it converts, with or without stops:

| numbered tiles, two empty cells | positions | `auto` | positions forced | matrices forced |
| --- | ---: | ---: | ---: | ---: |
| 12 cells | 240M | 1.26 s | | 0.69 s |
| 12 cells with stops | 50M | 0.91 s | 2.58 s | 0.35 s |
| 11 cells | 20M | 1.06 s | 0.91 s | 0.13 s |
| 12 cells with fewer stops | 5.8M | 0.27 s | 0.22 s | 0.10 s |

## What is left

Pushed tiles take 1.6, 1.8 and 2.07 times as long as `step` in three runs, the last under the profiler and more load. The generator has
12% of that. It omits a line only if the filter of the previous
depth has one of its positions, which leaves 3.4 of five successors. Omitting all would need the last move's axis in the key.

Groups reached only 1.3 to 2.3 million positions per second, until they were [bit-sliced](sliced-groups.md).

## Wrong guesses

**That a car's interval could shrink to its own stops.** A row could then have a movable car but one placement, which the selector
skips, so it misnumbered the later cars. The intervals now leave room for the lane's other cars.

**That state 0 of each lane group lists the cars in lane order.** With stops it does not, and the keys confused identical cars. About
one random lot in 1,000 showed it, as a solution that could not be traced.

**That the scalar generator kept 255 tiles on 32×32 cells at depth 0 with `--solution-only`.** The cause was the
[expansion of the goal's depth](goal-depth.md).

## The generators of stops and groups

The board generators drop the moves that do not end on a stop. The states of lanes and the items of bit matrices have only stops.

`GroupFinder` lists the pieces that move together under `carry` and the `push` metric. The search's keys rank only stops, and its
bitboards have one bit per *zone*: a set of cells that every stop covers wholly or not at all. `sliced_group_generator.cc` moves each
group in 1,024 keys at once. `tile_generator.cc` pushes numbered tiles with one empty cell. `group_generator.cc` expands one key at a
time, in small batches and in puzzles with too many pieces or groups.
