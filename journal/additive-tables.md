# Additive tables

## Problem

A blind search reached depth 30 of a fifteen puzzle in 40 s. A prototype of the bounded search proved such puzzles, but spent 7 s on
their tables, and 355 s on those of a 24-puzzle; the specialized `clausecker/24puzzle` spends 253 s. The targets were 0.3 s and 240 s.
From the prototype come the facts that the empty cell's region gains 50 times and a second partition 1.3 times, and the greedy growth of groups.

All times are single runs on four threads of a machine whose 32 were all busy.

## The layout

| option | assessment |
| --- | --- |
| A hash table, as in the prototype | One random access per move. |
| Dense digits, with the empty cell in the bits of a word | Not built. 25^7 bits twice, and a flood fill over all of them per depth: an estimated 20 s per table. |
| One search for several groups, a bit each | Not built. Dense passes over about 15 depths cost more than 8 sparse searches. |
| Occupied cells × region × permutation, the index of `clausecker/24puzzle` | Chosen, with frontier lists per node and one permutation table per pair of piece indices. |

A move costs two loads and a store in the first-level cache. Both 181 MB tables of the 24-puzzle take 5.4 to 9.2 CPU seconds
together, and the three 6-tile tables of the fifteen puzzle 0.5. Sections by kind and ranks of multisets extend the index to larger and
interchangeable pieces. With the board's symmetries, the 24-puzzle's 8 lookups need only those 2 tables.

## Partitions

Positions of the last search, in millions, with groups of up to 6 tiles:

| partitions | Korf 88 | 82 | 17 |
| --- | ---: | ---: | ---: |
| One, by hand: two 2×3 blocks and a row | 9.2 | 7.4 | 4.1 |
| That and its reflection | 4.4 | 4.7 | 0.88 |
| The two with the least squared distances within groups | **16.1** | | |
| The two with the greatest affinities | 6.1 | 2.8 | 0.80 |
| Three (chosen) | 2.6 | 1.4 | 0.46 |
| Four | 2.0 | 0.94 | 0.35 |

**Wrong guess:** that compact groups suffice. Squared distances ignore which neighbors are separated, and their two best partitions were nearly
equal. An affinity of 1 / distance², halved for each pair that an earlier partition has, fixed both. Either score finds the partition that Korf and
Felner chose by hand for the 24-puzzle. There, four partitions instead of two saved only 13 and 21% of 40 and 81 million positions, at twice
the lookups. So only partitions of at most three groups get a third.

## Lookups

| change | ns per key, 6 lookups of the fifteen puzzle | 9 lookups | 8 of the 24-puzzle |
| --- | ---: | ---: | ---: |
| Columns of 128 keys, plain loops | 298 | | |
| 16-byte vectors for the comparisons, which g++ had left scalar | 160 | 212 | 250 to 290 |
| Highway, sums in registers, one permute for the slots | | 91 | 180 |

What remains on the 24-puzzle is mostly cache misses and decoding.

## Goals that name some pieces

Positions at the limit 41, on a 4×5 board with 19 tiles:

| named tiles | additive, 0.15 to 0.2 CPU s | anonymous cells, 0.4 s | the same, 8 to 10 s |
| ---: | ---: | ---: | ---: |
| 7 | 1,100,000 | 370,000 | 84,000 |
| 9 | 16,000 | 15,000,000 | 1,800,000 |
| 10 | 8,300 | 16,000,000 | 74,000 |

**Wrong guess:** that "over half of the pieces are named" separates the two. It chose the worse by 1,000 times, so such puzzles now get the greater of both.

## Results

With `--method bounded`, tables included: Korf's 1, 9, 17, 82 and 88 in 0.11, 0.08, 0.36, 0.40 and 0.56 s.
With `auto`, under a load of 122 on the 32 threads: 0.2 to 1.5 s, and the 24-puzzles 38 and 25 in 21 s each, or 43 and 59 CPU seconds.

## The rules of the tables

- Groups have neighboring goal cells, and as many pieces as the level's table holds. The bound is the greatest sum of two or three partitions.
- With one empty cell, a pattern also keeps the connected region that contains it. With more, a move has at most one step per empty cell.
- Groups of single cells share a table if a reflection or rotation of the board maps one's goal to the other's.
- Up to four goals have their own tables, and the least bound counts. With more, each group goes to its nearest goal.

A table has one row per *node*, the occupied anchors and the region, and one entry per *arrangement*, the order of the classes on those
anchors. A move permutes a row in a way that depends only on the edge, so the search that fills the table stays in the first-level cache.
