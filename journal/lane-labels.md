# Lane labels

**Problem.** Release 0.3.0 needed 542 s on 8 cores for `parking-slide-30g`. A prototype that never
enumerates one axis needed 27 s on one core, but kept a hash table of the whole search in one process,
with state IDs of that process, and AVX-512. The engine's steps are stateless, so that it can move, spill
and replay them. [Lane labels](../docs/lane-labels.md) describes the result.

Unless stated, times are user plus system seconds on a Zen 4 machine with a load of 30 to 80 on 32
cores. They varied by 20% between minutes, so compared programs ran at the same time.

## Results

| measure, one thread | compared with | labels | ratio |
| --- | ---: | ---: | ---: |
| `parking-slide-2g`, against 0.3.0 | 109 to 118 | 6.2 to 6.7 | 17 |
| `workloads/random-lots.json` (30 lots, not used for tuning), against 0.3.0 | | | median 22; 3 to 224 |
| `parking-slide-30g`, against the prototype | 39.7, 40.6, 33.9 | 36.8, 38.3, 32.4 | 1.06 |
| An 18-billion 9×9 lot, against the prototype | 13.6, 13.4, 12.8 | 15.7, 13.5, 11.5 | 0.99 |

Wall seconds of the whole command on an idle 32-core machine that has only AVX2:

| measure | 0.3.0 | labels | ratio |
| --- | ---: | ---: | ---: |
| `parking-slide-2g`, one thread, three copies at once | 104 to 106 | 4.8 to 5.3 | 21 |
| The 30 lots, one thread, one run each | | | median 17.2; 3.5 to 169 |
| `parking-slide-30g`, one thread (one run) and 32 threads | | 29.9 and 2.3 to 2.5 | 12.7 |
| `parking-deep`, which keeps positions | 0.14 to 0.16 | 0.15 to 0.17 | 0.87 |
| A pack of 660 6×6 lots, of which 659 keep positions | 0.75 to 0.83 | 0.95 to 0.99 | 0.85 |

The code of labels has 0.04% and 1% of the last two profiles, so those losses have another cause.
On six local nodes, `parking-slide-2g` sent 0.22 bytes per position, at an imbalance of 1.17.

The numbers of labels equal the prototype's. Twice its speed was not reached: the profile is flat, with
about a quarter in carrying buckets from step to step, a fifth in expansion, and an eighth each in the
join and in counting. The prototype's own roofline is 180 ns per label; this code takes 700 to 850.

## Numbering the column states

| option | outcome |
| --- | --- |
| A dictionary in the search state, as in the prototype | Not built: a replay would need the dictionary of each earlier step. |
| The closure of all states, computed in advance | Not built: it has no bound on sparse lots, and most lots finish in under 0.2 s. |
| An interval of offsets per car, without tables | Wrong for `slide`: after a cell is freed, the costs of two cars no longer add. |
| **Each payload defines its states** | Chosen. The reader rebuilds the expected dictionary and compares it once; only another process's payload is translated. It cost 9% of the time before the last changes below. |

All threads share one automaton with lock-free reads, so a node computes each transition once.

## Buckets

A bucket fits the cache, and most candidates join it without being written. In exchange, a label is
copied in each step that its record lives: 8 or 9 on average, before the last change below. The prefix
trades dictionaries against parallelism, which is the sum of all buckets over the sum of each step's
largest. It has 43% of the rows' bits.

| `parking-slide-30g`, 32 bits of rows | seconds | parallelism |
| --- | ---: | ---: |
| 11 bits | 44.4 | 54 |
| 14 bits | 48.7 | 150 |

| change | time |
| --- | ---: |
| Together: shorter tombstones, one copy less per payload, prefetched transitions, and scalar lookups of the differing columns instead of a vector gather (9×9 lot) | −6% |
| Prefetch the next bucket's payloads during the expansion; removed | +2% |
| Together: reuse the loaded dictionary, and a prefix of 43% instead of 47% (`parking-slide-2g`) | −4% |
| Prefetch the dominance cache | −3% |
| Retire two steps sooner once the goal is found | −4% |

Untried: keeping immutable runs of labels over several steps, which would remove most copying but needs
the engine's support, and releasing `kOlderRole`, which labels do not read and which doubles their memory.

## Choosing the orientation

The prototype searched 10,000 labels in both orientations, for 15 ms. A Gibbs sampler needs no tables:
the harmonic mean of the sampled records' sizes estimates the positions per record, at 5 µs per sample.
On about 200 random lots, 128 samples were mostly within a factor of 2 of the true positions per label.
Labels cost about 1 ms more than positions on a tiny lot, and broke even at 10 to 25 positions per label.

The walk underestimates a hard puzzle, whose start is a bottleneck: 34 against 206 on
`parking-slide-2g` with 128 samples. A large lot with a still tighter start would be searched as
positions. `parking-deep` (2.5) is rejected after 8 samples.

## Faults found

- **`--max-positions` came far too late.** Positions are counted when their record retires, which on a
  sparse lot is dozens of steps after the limit is passed. One search grew to 49 GB. A step with a limit
  now also reports a lower bound of its live records' positions, and that job fails in 0.07 s.
- **A refused reservation ended the labels.** At `--memory 64MiB`, the accountant refused more tables,
  and the search restarted with positions. The tables now have a fixed share: `parking-slide-2g` takes 7 s
  on two threads in 49 MiB.
- **A record's bound exceeds its true greatest depth,** so a search would run past its last depth, where
  the engine selects the hardest start. A bucket without a position of the step's depth retires at once.

## Column states and bucket sizes

Each process numbers the column states as it finds them. A payload defines the numbers that it uses
(`label_codec.h`), so it means the same on every node and after a restart. When its tables reach two thirds of
a [limit](../docs/lane-labels.md#choice-and-limits), a process therefore starts new ones between two buckets, and computes their entries again.

A bucket's
bits are 43% of those that vary during the walk, and one more per halving of the memory below 512 MiB.

## The hardest start

For `--hardest-start`, a retired record also yields one label of depth 0 per goal that it meets, whose
costs are the distances from that goal.

## Why the depths are exact

**No value is too small.** Every value of a label is the length of a real path. That holds for the
start, and restricting and extending only append real moves.

**No value is too large.** Take a shortest path to x, and induct on its moves of rows' cars. Before the
last one, the path is at some position y, to which a label gives its true depth. That label's candidate
for the move gives x at most the depth of y, plus 1, plus the columns' remaining distances, which is the
path's length. If the candidate is dominated, another label is at least as good. Moves preserve
dominance, so a dominated label need not be expanded.

**Omitted moves lose nothing.** `label_expander.h` lists three rules. Each omits a move only if another
order of the same moves gives the same label, or fewer moves give one that dominates it. Whether two
moves commute is computed from the column states, not assumed from the geometry.
