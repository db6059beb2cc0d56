# The bytes of the Fifteen Puzzle

**Problem.** The 4×4 puzzle has 10.5 trillion positions, and was to run once on about 1,000 cores. A position takes 2 to 3 ns to search, and a sent byte
about 30 ns. On 8 machines of 8 cores, 3×5 tiles kept the compute threads busy for 18% of the time. **Four changes halve the bytes of tiles.**

Byte counts are from `balance_benchmark`, changed to count one hop and each member's share. They repeat exactly. No change was timed alone on separate machines.

| bytes sent per position of `tiles-2x7-44g`: mean, busiest member | 32 members | 128 members |
| --- | --- | --- |
| Before | 0.202, 0.41 | 0.268, 0.61 |
| No reverse crossings | 0.154, 0.35 | |
| And the order of the blocks | 0.130, 0.23 | |
| And the coding | | 0.141, 0.27 |
| And two intervals per member | | 0.125, 0.25 |

The second figure sums each depth's busiest member. On 128 members, the first two changes took depth 33 of 4×4 tiles from 0.70 to 0.36 bytes,
and the busiest member's positions from 2.4 to 1.6 times the mean.

## What the 4×4 puzzle needs

| part | measured up to depth 34 |
| --- | --- |
| Conversion | At depth 21, with 3 million positions. A `--max-positions` below the plan's break-even, 47 billion, prevents it. |
| Plan | 0.2 s per member; 12,870 blocks and 823,680 bands |
| Tables | 0.89 MB per block, so 11.5 GB in all |
| Runs | A dense depth takes 0.73 bytes per position. Its candidates take 0.9 times a depth's bytes, twice the share of 2×7 tiles, because inner moves cross strips. |

The widest step thus holds about 1.6 TB. For dense depths, I searched 10 to 70 blocks around the start, and counted all crossings that left them.

## The changes

**No reverse crossings.** Each crossing was sent twice, and the second one led back. With one empty cell, moves on disjoint cells exclude each other, so a candidate that came by
one has no other. A flag in its record says so. A seed has no flag and sends everything, so recovery needed no change; `spec/seed_snapshot.pml` checks that.
A cut in the middle of a row leaves one crossing that is not exclusive, so 2×7 tiles gain only a quarter. Pruning took 9% of the profile and can omit nothing
with one empty cell, so such boards skip it.

**Order.** A block is a bit per tile, and a crossing changes one bit. The most significant bits were the tiles of the last rows, which say most about a position's
depth, so the intervals peaked at different depths and the balancer moved them. I compared orders in a model with the real `move_units`, in which a tile shifts its block's
histogram by 0.9 times its mean distance. For 4×4 tiles on 128 members:

| most significant tiles; code; intervals per member | sent | moved | busiest member |
| --- | --: | --: | --: |
| Last; binary; 4 | 0.140 | 0.012 | 0.198 |
| Farthest from the cut; binary; 4 | 0.139 | 0.009 | 0.190 |
| Nearest; binary; 4 | 0.137 | 0.004 | 0.174 |
| Nearest; Gray; 1 | 0.102 | 0.010 | 0.157 |
| Nearest; Gray with complementary halves; 4 | 0.126 | 0.002 | 0.150 |
| **The same; 2** | **0.112** | **0.002** | **0.139** |

**Coding.** One Huffman code was within 3% of the entropy of all bytes, but headers, bitmaps and words differ. Separate codes gain 10 to 14%. Sorting pieces of 64 bytes by their
bit count gains 7% without knowing the records, and 3 to 4% on two trays. Wrong guess: rows do not repeat, as measured earlier on a tray. Those of tiles do:

| Zstandard level, after the sorting | 4×4 tiles, 20 blocks: bytes; ns per position | `tray-2-3-slide`: bytes |
| --- | --- | --: |
| Huffman only | 0.193; 0.8 | 0.305 |
| 1 | 0.169; 1.3 | 0.297 |
| 2 | 0.163; 1.7 | 0.297 |
| 7 | 0.155; 8.1 | |

With 70 blocks, level 1 gains 9%. It costs a tray 4 to 7% of its time, so it is used if a sample of 8 KiB shrinks by 4%. Contexts of the preceding bytes gain only 2% more than separate codes.

**No large checkpoint after a replay.** It was unconditional. By calculation, at the widest depth it has 3.5 GB per member of 256, whose products take 5 GB in the whole search. From 256 MiB
per member on, it now needs Young's interval like any other. Only a unit test has reached that size.

## Open

- The cost of a copy is two threads. Where the network is the limit it is higher, and checkpoints were half of the bytes of 2×7 tiles on 8 nodes with one failure.
- A sparse depth of 4×4 tiles takes 50 to 100 CPU seconds, a part of it for tables.
