# Wide keys

**Problem.** Published designs ran far below the tuned workloads' 15 to 24 M positions/s. Climb 24 Pro has a bounding box of 70
cells, and did 3 M/s with four-word keys. GNOME's Sunshine and a crowded 18×18 tray did 0.1 M/s with 16 and 32 words. Over 90% of their
successors left their block, because nearly all keys had one prefix.

**Method.** Two or more `search_benchmark` programs share one CPU of a busy Zen 5 machine, and are compared by CPU time over the first 5 to
17 million positions. That repeats within 3%. The *packed* designs are random tilings with pieces of one to four cells and 4 to 6 empty
cells. A figure is the speedup over release 0.3.0 unless it says otherwise.

## What was tried

| change | result | verdict |
| --- | --- | --- |
| A separate prefix word with a 54-bit graded hash, so that the sort, the filter and the merges compare one word | Climb 1.17, packed 1.02 to 1.10, Sunshine 3.5; two-word designs 0.57 to 0.68 | replaced before it was committed |
| The graded hash XORed into the top word, any word count, no rotation over two words | Climb 1.16, packed 1.06 to 1.24 | kept |
| The same, with batches sized by one piece's moves instead of a position's (Sunshine had about 14 keys per batch) | Sunshine about 9 and the tray about 10, in separate runs; 8×8 tiles 2.2 | kept |
| Bitboards of two words, which bring back the bitmaps over free cells | Climb 1.69 (two words, 3.9 bytes per key instead of 8.1), packed 1.06 to 1.20 | kept |
| Sort by the rank of a key's upper bits | 1.03 to 1.07 by itself; 0.95 on two-word bit-sliced keys, and 0.98 with a backoff | kept |
| Vector code in the filter and the partition for three and four words | 1.04 by itself | kept |
| A filter that grows with the key | 1.02 for three words, 1.07 for ten, 1.44 for seventeen | kept |
| Blocks of half or twice the size | 0.99 to 1.02 | no gain |
| Hash levels from 6 or 24 bits on; segments of 21 bits; 2^32 unhashed arrangements | 0.97 to 1.04 | no gain |
| One more bit per level instead of four | 0.88 on 8×8 tiles | no |
| No bits for anchors that a gridlocked piece blocks | `untuned-sliding-20x20` 3.3, `-24x26` 1.7; the tray still had 17 words | kept |
| No bits for anchors that pairs of facts exclude | the tray gets one word: 10 by itself. It takes up to 10 ms | kept |

With equally many key words, on 65 to 128 cells:

| design | metric | words | bitboards | bit-sliced |
| --- | --- | ---: | ---: | ---: |
| `untuned-sliding-12x9` | piece | 1 | 1.47 | 0.98 |
| `-9x11` | one empty cell | 1 | 0.93 | 1.02 |
| `-8x11`, `-9x9`, `-10x9`, `-10x10` | step or slide | 2 | 0.84 to 1.00 | 0.92 to 0.99 |
| packed 9×8 | step | 3 | 1.20 | 1.06 |

So both generators stay, and `choose_layout` follows this table.

## Result

| design | key words | `search_benchmark` | whole job, one thread |
| --- | --- | ---: | ---: |
| Climb 24 Pro (job: to 100 million positions) | 4 to 2 | 1.85; 1.65 with AVX2 | 2.4 |
| packed, 72 cells (jobs: to 20 million) | 4 to 2 | 1.6 to 1.7 | 2.1 |
| packed, 72 to 100 cells | 4 to 3 or 4 | 1.2 to 1.3 | 1.2 to 1.8 |
| packed, 100 cells | 8 to 4 | 2.8 to 2.9 | 3.8 |
| Sunshine (job: to 3 million) | 16 to 10 | | 14 |
| 18×18 tray | 32 to 1 | | 109 |
| two-word bit-sliced workloads | 2 | 0.96 to 1.00 | |

A capped job also gains because it now stops within a depth. **The aim of 2.5 for packed designs is missed** unless they had eight words.
Their profile is flat: the generator takes 45%, and every stage of the step is slower in proportion to the key's bytes.

## Wrong guesses

- I expected a nearly unique prefix to make the step's cost independent of the width. The stages seem to wait for the cache, not for
  comparisons: vector code for them gained as little.
- I expected lexicographic order to leave the bit-sliced generator a third of its placements per batch. Its share did not change.

Not built:

- **One-word boards for 64 floor cells in a larger box.** Climb without its notch takes 0.8 of Climb's time, but every shift would need a
  table, and the cliff would only move to 65 floor cells.
- **Block-local keys of one word.** From the profiles, I estimate 8% for two words and 20% for three.
- **Codes that cover only the anchors seen so far**, with a conversion when a move leaves them. That would give most packed designs two
  words, but every generator would have to report such moves.

## Many goals

Every goal was tested on every key: 1,000 goals of the 2×5 tile puzzle took 522 ns per position against 61 ns for one. A hash set of keys
would serve only goals that name the same pieces. A trie of conditions serves any, and all three generators share it. It takes 82 ns, with
the reading of the file. The whole job takes 0.19 s against 0.12 s, and two thirds of that difference are outside the search.
