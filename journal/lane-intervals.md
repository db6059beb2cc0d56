# Lower bounds for lots: lane intervals and landmarks

## Problem

A 12×12 lot has about 45 cars and over 10^21 placements, and each depth is 4 to 5 times the last. Lane labels reached depth 15 of the course
board's 25 in 20 s. A prototype refined intervals of each car's offsets. It took 34 s on that board, solved 12 of 14 random 12×12 lots within 22 s, and
left other lots open when one parameter changed.

From the prototype come the abstraction, the votes of replayed solutions with a decay of 0.7, the choice of the smallest table, and the rebuilding of
the coarser tables for each limit. The graphs, the landmarks and the general goals are new.

All times are single runs on a loaded machine. The random lots have a density of 0.72, with the target at the left edge of the middle row.

## Each change

CPU seconds on one thread, up to the first real solution. The numbers in the headings are seeds.

| version | course | 12×12 `slide` 7 | 12×12 `slide` 2 | 11×11 `step` 2 | 11×11 `step` 5 |
| --- | ---: | ---: | ---: | ---: | ---: |
| Prototype, with hash tables | 34 | 7 to 22 | not recorded | not run | not run |
| Explicit graphs, split without hashing | 0.63 | 4.9 | over 25 | 7.1 | over 25 |
| Landmarks as goal costs, and layers in slot order | 0.18 | 0.02 | 0.03 | 0.07 | 1.2 |

**Explicit graphs.** A refinement divides one interval of at most two cars, so a new node is an old node and a small index. The old edges stay
valid unless the smaller intervals block them, which is one AND. Only the two cars' moves are generated.

**Landmarks.** After that, up to 97% of the time went to reapplying the earlier cuts. Halfway through them, the graph has about 10 cars with cuts and a
distance 4 below the limit, and those cars spend the spare moves in every possible way. But the spare moves are not free: wherever these cars end, other cars had to leave
their way, and the graph does not count those. Charging them at the goal cut the largest graph of `slide` 2 from over 3,000,000 nodes to 1,442, and that of `slide` 7 from 668,826 to 4,960.
The goal cost includes past moves, which has two consequences. The forward search must subtract the landmarks that a new cut starts to count, and the final table needs plain distances.

**Layers in slot order.** With queues, each of the two searches took 35% of the time, against 21% for the pass that visits the same edges in order. Both now scan arrays of marks.
It was measured only together with the landmarks; the course board's largest graph shrank 2.2 times and its time 3.5 times.

**Paired steps.** Under `step`, a blocker that must go 2 up or 3 down has no step that both ways need. One landmark per distance from the start keeps 2.
Of 24 lots of 10×10 to 12×12, 5 instead of 7 stayed open after 1.5 s.

## What did not help

Geometric means of the seconds, where a lot that is open after 1.5 s counts three times its time. The first set has 21 lots and no landmarks; the second has the 21 slowest
lots of the tuning seeds, with landmarks.

| option | first set | second set |
| --- | ---: | ---: |
| 8 candidates | 0.62 | 1.07 |
| **24 candidates**, 64 samples, decay 0.7 | 0.58 | 0.90 |
| 1 candidate; 48 candidates and 128 samples | 0.74 | 0.98 |
| No decay of the votes | 0.65 | 0.93 |
| The last collisions vote most | 0.64 | |
| A penalty for a car's first cut (2; 1.3) | 0.71 | 0.83 |
| A penalty of 1.3 per cut | | 1.03 |
| New cuts for each limit | 0.82 | |
| Choosing cuts on the graph of the next limit | 0.72 | 2.81 |
| Two limits ahead, with more weight on nodes with spare moves | 1.06 | |

The guess was that better choices of cuts would make the method robust. With landmarks, no parameter of the choice changes the mean by over 20%, and the gain came from the bound.

## Lots that were not tuned to

`solve --solution-only --method bounded` on three threads, with six new seeds for each side from 9 to 14:

| metric | lots | under 0.1 s | under 1 s | under 2 s | open after 2 s |
| --- | ---: | ---: | ---: | ---: | ---: |
| `slide` | 36 | 22 | 28 | 28 | 8 |
| `step` | 36 | 14 | 25 | 26 | 10 |

Every open lot needs at least 20 slides or 36 steps, and at least two of the eight are unsolvable. Of four open `slide` lots, one needs 4 CPU seconds for its table, and three were still open after 30.
Each limit costs 2 to 3 times the last. On 30 lots of 8×8 and 9×9, the solutions equal those of lane labels.

| lot, three threads | `--method bounded` | no option |
| --- | ---: | ---: |
| Course board, 25 moves | 0.25 | 1.6 |
| `random-lot-12x12-3`, 12 moves | 0.04 | 0.4 |
| `random-lot-12x12-7`, 13 moves | 0.08 | 0.6 |

## Cost estimates

A unit of the refiner's work takes 45 to 100 ns. Where lane labels win, the probes mostly add up to 30%.
The worst case is an unsolvable 9×9 lot: 0.32 to 0.40 s became 0.53 to 0.63 s on an overloaded machine, with 30% more CPU time. The refiner had 5% of the samples there, and the beam search with the goal pieces' bound at least 9%.
On larger lots a position of the exhaustive search takes 150 ns or more, and the probes came too late: a 10×10 lot took 19 s, against 0.2 s with `--method bounded`.
The estimate is now divided by the square of (cars × moves of the start / 600), from 0.6 to 6, which gives 2.0 s there. An unsolvable 11×11 lot took 8.6 s with the probes, and 9.3 s without.

## What remains

- The search of the lot keeps every position of every optimal solution. That is mostly under 100,000, but one 14×14 lot has 30 million for a graph of 16,136 nodes, because each move has several equally good destinations.
  Only the solutions that end at the smallest goal position matter, and the graph could find that position first.
- A blocker with two ways out contributes only what both need. A disjunctive bound, or one graph per case, would see more.
- An unsolvable lot is recognized only when the limit is twice the abstraction's diameter.

## Tests

Three seeded faults each failed within the first 31 lots: no subtraction for newly counted landmarks, a pair counted together with its steps, and the landmarks of only one way out.
A fourth, identical cars sorted by cell instead of by lane, passed, and now has its own test.

## The algorithm

For each limit from 0:

1. Apply the cuts of the earlier limits, a few at a time. Each graph is a split of the one before it, so it needs no hashing.
2. An empty graph refutes the limit.
3. Otherwise replay 64 of its shortest solutions on the lot. A collision, an uncounted step or an unmet goal suggests cuts. Apply the suggestion that leaves the smallest graph, and return to 2.
4. A replay without a flaw proves the limit optimal. The search of the lot then keeps only the positions of the graph.

An abstract goal also costs one move per *landmark* without a cut: a car, or under `step` a step, that must have moved before the cars with cuts could reach their intervals.
