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

## What is left

Pushed tiles take 2.7 times as long as `step`, not twice. The generator has 30% of that. The rest is the engine, with five moves per
position instead of 2.8, and no parity. The Heart puzzle stays at 0.65 million positions per second: the generator has three quarters
of the time, and follows each path through the anchors between two stops.

## Wrong guesses

**That a car's interval could shrink to its own stops.** A row could then have a movable car but one placement, which the selector
skips, so it misnumbered the later cars. The intervals now leave room for the lane's other cars.

**That state 0 of each lane group lists the cars in lane order.** With stops it does not, and the keys confused identical cars. About
one random lot in 1,000 showed it, as a solution that could not be traced.

**That the scalar generator kept 255 tiles on 32×32 cells at depth 0 with `--solution-only`.** The displayed depth still stays for 18 s,
and it does under `slide` too. Hashing, sorting and encoding the wide keys take more time than the generator.
