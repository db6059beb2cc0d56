# The bytes that 500 members send

**Problem.** On 500 one-core machines, `stairwell-piece` sent 0.92 bytes per position, and the network took nearly twice as long as the search.
A byte costs about 20 ns there, so a change may spend 2.5 ns of both ends' time per saved bit.

Byte counts are from `balance_benchmark`, with matrices from the start and one hop; they repeat exactly. Times are from a loaded machine, on which only simultaneous runs compare.

## Where the bytes are

| per member and depth | `sliding-step-40g`, 207 members, depth 100 | `stairwell-piece`, 128 members, depth 28 |
| --- | --: | --: |
| Sent, KB | 400 | 7,220 |
| Destinations; compressed pieces; runs; records | 157; 161; 261; 3,031 | 95; 360; 1,189; 8,396 |
| Indices, digests and trailers, before compression | 3.5% | 0.6% |
| Pieces too small to compress | 3.2% | 0.1% |
| Moved bands, before compression | 0.8% | 2.3% |
| The gain of one piece per destination and round | 1.4% | 3.3% |
| Bits per sent position | 10.4 | 7.3 |

**Wrong guess: overheads.** Nearly all bytes are the products' positions. Only sending fewer, or coding them better, helps.

**Wrong guess: the representation.** At 500 members, `sliding-step-40g` never converted: its 43 billion placements are below the limit of `can_matrices_use_machines`. Its 50 ns per position were those of
single positions, whose kernel takes three quarters of that on one machine. A profile of 24 nodes showed no other item above 3%.

## Pruning

A position need not cross if a parent makes the same crossing, one direct inner move away. Release 0.5.0 tested that per remote crossing, along its picked lines only.
A scalar program applied other rules to samples of three consecutive depths. These are bytes per position if every crossing were remote:

| rule | `sliding-step-2g` | `sliding-piece-2g` | `stairwell-piece`, depth 24 |
| --- | --: | --: | --: |
| None | 0.84 | 1.46 | 4.08 |
| Per crossing, picked side (0.5.0) | 0.50 | 1.23 | 3.05 |
| Per crossing, the better side | 0.32 | 1.18 | 2.80 |
| **Per matrix, both sides: moves that enable no crossing** | **0.37** | **1.19** | **2.68** |
| That, and the rule of 0.5.0 | 0.31 | 1.09 | 2.44 |
| Per crossing, both sides | 0.23 | 0.94 | 2.14 |
| That, and no reverse crossings | 0.14 | 0.67 | 1.74 |

The last two rules need a transposition per crossing, and a label per candidate. The chosen one needs a byte per line in the tables, which take 7% longer, and two transpositions per visit. It also shrinks the local products.

| bytes; CPU samples of the whole run, tables included | `sliding-step-2g`, 64 members, to depth 104 | `sliding-piece-2g`, 64, to 96 | `stairwell-piece`, 128, to 26 |
| --- | --- | --- | --- |
| None | 0.57; 8,051 | 0.82; 20,056 | |
| 0.5.0 | 0.34; 7,848 | 0.70; 23,220 | 1.26; 148 ns |
| **Per matrix** | **0.26; 7,010** | **0.68; 20,353** | **1.08; 136 ns** |
| Both | 0.22; 8,010 | 0.62; 24,342 | 1.01; 151 ns |

The bytes are those of the last depth. In the last depth of `sliding-piece-2g`, tasks took 22 instead of 31 ns per position. Keeping the old rule too costs 60 to 130 ns per saved byte, so it was deleted.

Measured in the scalar program, and not built:

| refinement | fewer bytes: `sliding-piece-2g`, `stairwell-piece` |
| --- | --- |
| A crossing of the piece that has just moved does not count as enabled. | 9%, 4% |
| The same with indirect moves; an upper bound | 10%, 9% |
| Moves between strips are not pruned, and disable no mark. | 0%, 4% |
| The same for rare crossings | Worse |

## Coding

A sent word has under two bits set, so the arrays of a record spend most of their bytes on headers and bitmaps. These are bits per sent position, for pruned products, with records' and runs' overheads.

| coding | `stairwell-piece` | `sliding-piece-2g` | `sliding-step-2g` | `tiles-2x7-44g` |
| --- | --: | --: | --: | --: |
| Arrays; Zstandard by density classes (0.5.0) | 7.9 | 10.7 | 10.9 | 4.9 |
| Arrays; Zstandard per array; relative to the first row, on earlier samples | -11% | -11% | -9% | |
| Gaps; a class of 4 bits and raw bits, without Zstandard | 8.0 | 9.7 | 9.6 | |
| The same within the columns that 512 positions use | 7.2 | 9.3 | 9.0 | |
| Gaps as bytes; Huffman only | 7.8 | 9.6 | 9.6 | 6.2 |
| The same within the used columns | 6.8 | 9.0 | 9.0 | |
| Gaps as bytes; density classes and matches | 6.8 | 9.5 | 9.6 | 4.3 |
| **Gaps as bytes; matches** | **6.2** | **9.4** | **9.6** | **3.8** |
| The same within the used columns | 6.3 | 8.9 | 9.0 | |

**Wrong guess: only the entropy of gaps matters.** In `stairwell-piece`, a fifth of the sent positions are in a panel that repeats an earlier one, so a code without matches gains nothing there.
Density classes separate such repetitions, and were deleted; a snapshot's arrays grow by about 3%. The sample that chooses the level misses some matches, which makes the 6.2 into 6.6.

| ns per sent position of `stairwell-piece`, with AVX2 | pack | compress | decompress | unpack |
| --- | --: | --: | --: | --: |
| Arrays | 0.4 | 7.4 | 2.2 | 0.4 |
| Gaps, scalar | 5.8 | 5.9 | 1.8 | 8.7 |
| **Gaps, with vectors** | **3.2** | **5.5** | **1.7** | **2.4** |

So the bytes fall by 10 to 24%, for 0 to 2 ns per sent position. Pieces under 1.5 KiB are no longer compressed; that limit was 512 bytes.
Merging the products of all of a member's bands would save a further 10% of `stairwell-piece`, but one band of a wide depth already fills the cache. It was not built.

## Both together

| 64 members: 0.5.0, then now | bytes per position of the last depth | ns per position of all tasks, tables included |
| --- | --- | --- |
| `sliding-step-2g`, to depth 104 | 0.34, 0.24 | 35, 31 |
| `sliding-piece-2g`, to depth 96 | 0.70, 0.61 | 88, 79 |

These are single simultaneous runs. For `stairwell-piece`, the product of the two gains is 28% fewer bytes; its wide depths do not fit in one machine. One machine alone takes as long as before.

## The conversion

The conversion round of `stairwell-piece` took a median member 0.74 s, and the last one 2 s. A key cost about a microsecond, a quarter of it in the allocator: batches of 32 positions and words
overflowed its per-thread cache. The words of a batch now share one array, and the bits are sorted as integers. That took 3,160 samples to about 2,250 on `sliding-piece-2g`.
Each run was also a task, which wrote runs for up to all owners, so small runs now share one, and lose their duplicates first. That part was not timed by itself.
The rest is the decoding of keys and the walks through the word graph. Sharing the walks of equal halves would save at most 0.3 s per search, and was not built.

## Fixed costs

In a thin depth of a deep tray on 500 members, a run has about 200 bytes, and the allocator and the handling of runs took a quarter of the samples of `balance_benchmark`.
A writer of records gave each owner two buffers, of 19 KB or more. Its owners now share one, which saves a sixth of the allocator's time, or 3% of such a depth. No other item is above 2%.

The sealed lookahead was left as it is. On 499 machines, a search without it took as long, because a round's last member has had none.

## On 499 machines

[The second run](figures-after-0.5.0-cluster.md) had these changes together with the balancer's and the log's, so their shares are not isolated. In one member's profile of `stairwell-piece`,
the search for matches took 11% of the compute thread, and writing and reading gaps 13%. By that profile, the matches only about repay their time. Huffman coding within the used columns
has a tenth more bytes and no such search, and is the next thing to try.

## The rules of pruning

Only products cross the network, compressed. A band with many remote targets **prunes** its products: they omit each position that a **commuting** move has reached,
which is an inner move that enables no crossing. The target finds the successor by the same inner move. Repeated panels for another owner are merged.
A cluster on loopback does none of this. Among tiles with one empty cell, a position has at most one **exclusive** move
across the cut, and omits it if it arrived by it.
