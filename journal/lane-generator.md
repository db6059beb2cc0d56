# The second pass over the lane generator

**Problem.** With [omitted successors](omitted-successors.md), the generator took half of a parking search. Decoding and
testing the cells of every group, in every key, were a third of that, although the top groups are constant in a batch.

A ratio is the CPU time of a whole `search_benchmark` run, AVX2 / AVX-512, over that of the version before the change. Both ran at the
same time on one CPU of a busy Zen 5 machine.

| change | `parking-slide-70m` | `untuned-parking-12x12` | verdict |
| --- | --- | --- | --- |
| Not measured apart: decode a constant group once and test only the cells that its moves enter; transpose the keys to bytes once, not per group; skip the upper half of a set of at most 8 states | 0.97 / 0.98 | 0.93 / 0.95 | kept |
| Batches of 512 keys, not 256 | 0.98 / 0.95 | 0.97 / 0.96 | replaced |
| Batches of 1,024 keys, not 256 | 0.96 / 0.92 | 0.94 / 0.94 | kept, while the cells' columns fit in 256 KiB |
| Interleave a cell's two columns, stagger the cells by a cache line, and clear only the rows in use | 0.98 / 0.98 | 1.01 / 0.99 | kept; it also undoes a loss of 4 to 9% on `parking-deep` |
| The key's index in the set's column, so that a row has two columns | 0.99 / 1.00 | 0.99 / 0.98 | not worth its own iterator |
| Four byte vectors per pass, not two | 1.02 / 0.99 | 1.00 / 0.99 | no gain |

The first version had found no gain in batches of 512 keys. I did not find out what has changed since.

On an idle Zen 3 machine (AVX2), in seconds, three or nine alternating runs:

| workload | 63dc117 | 84b7016 |
| --- | --- | --- |
| `parking-slide-70m` | 4.96 (4.77–5.54) | 4.56 (4.29–5.02) |
| `untuned-parking-9x9` | 7.46 (7.35–8.29) | 6.71 (6.58–6.88) |
| `untuned-parking-12x12` | 2.45 (2.35–2.71) | 2.32 (2.17–2.47) |
| `untuned-parking-step` | 1.44 (1.39–1.76) | 1.38 (1.31–1.39) |

## Is it still needed beside labels?

Yes: small lots and the design tools still search positions. One `search_benchmark --max-positions 20000000` run each, side by side
on a busy machine, in seconds:

| workload | lane generator | board generators |
| --- | --- | --- |
| `parking-slide-70m` | 1.5 | 5.4 |
| `untuned-parking-12x12` | 1.3 | 2.8 |
| `untuned-parking-step` | 1.0 | 1.4 |
| `parking-deep` | 0.083 | 0.039 |

It loses on `parking-deep`, whose lane key has two words and whose board key has one.

## Details of the encoding and of goals

In a key, rows precede columns. A car that
is gridlocked, or can never pass some cell, has fewer placements and takes fewer bits. A group's
tables have 16 bytes each, so one byte shuffle looks up a whole vector of positions: which cells the
group covers, and which of its moves enter each cell. A group that is constant in a batch is decoded once.

### Goals

More than four goals form a trie of their conditions (`goal_tree.h`). A batch tests each distinct condition at most once, with one
result bit per key, and skips a subtree as soon as no key is left.
