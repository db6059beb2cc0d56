# Key layout

**Problem.** Ownership, cache blocks and compression follow the sorted key order. A key should be one
word, keep most successors near their parent, and have dense low bits. One anchor field per piece takes
75 bits for `sliding-step-40g` and 78 for `parking-slide-2g`. `docs/keys.md` describes the result.

## Bits

Bitmaps over the cells that are still free, and one field per group of cars, bring every large workload
into one word. In real depths, the largest keys had 58 bits for `sliding-step-40g`, 62 for
`sliding-piece-2g`, 57 for `parking-slide-2g` and 52 for `tiles-2x7-44g`.

A bitmap is denser than a list, but each move of an earlier class has to recompute it:

| a list is used, if it fits, for up to | generator time | stored bytes per key |
| --- | --- | --- |
| 1 piece | ×1.04 to ×1.16 | 1.91 on `sliding-piece-150m` |
| 4 pieces (kept) | ×1 | 2.05 there; 1.70 on `sliding-step-100m` |
| 7 pieces | ×1.03 to ×1.12 | 1.93 on `sliding-step-100m` |

**Gridlock.** A prototype bounded each piece's anchors by a fixpoint: a step is impossible if another
piece blocks it from all of its own anchors. It saved nothing on seven sliding designs and at most 10% on
three, but took the 12×12 lot from 188 bits of anchor fields to 80. So only lanes use it (d3f4aad). That
lot went from two words to one, and from 9.3 s to 4.1 s.

**Empty-cell lists and regions.** A two-word key makes the depth step two to three times as slow, and two kinds of
board needed one for little information. Single cells around one empty cell took a bit each, and an axis-locked piece was
ranked among the anchors of all lanes. These figures are CPU time of variants that shared one CPU, with AVX2:

| design | change | ns per position: generator + depth step | stored bytes per key |
| --- | --- | --- | --- |
| `untuned-sliding-one-empty` | list the empty cells (636b4aa) | 35 + 79 to 30 + 29 | 6.0 to 1.6 |
| `untuned-sliding-locked` | one class per region (de8edd1) | 30 + 69 to 34 + 40 | 3.0 to 2.8 |
| `untuned-sliding-wide-key` | the same | 33 + 47 to 32 + 27 | 3.0 to 2.5 |

Both apply only if the key then has fewer words, because a class costs the bitboard generator a set of passes, and a bitmap
has denser low bits. Boards of large pieces keep two words: the 10×10 design takes 122 bits, although it has only 2^25 positions.
By my estimate, mixed radix would save 6% of the bits, and Elias-Fano lists 10%. Neither was built.

## Order

Classes are ordered by a shape heuristic. It leaves 3 to 5% of the successors outside their block on the
sliding workloads, and 10% on `sliding-skewed`.

For lanes I expected to need a sample. These are estimates of the successors per position that leave a
block of 8,192 keys, at a depth of about 3.5 million positions, with no successor omitted:

| order of the lanes | `parking-slide-70m` | `parking-slide-2g` |
| --- | ---: | ---: |
| rows, then columns (kept) | 4.79 | 4.53 |
| central lanes first | 4.98 | 5.26 |
| moves per bit of entropy, from a beam search of 128 × 128 positions | 5.48 | 5.06 |
| moves per bit of entropy, from belief propagation | 4.97 | 4.32 |
| fewest moves first, with hindsight | 5.04 | 4.39 |
| greedy by moves per conditional bit, with hindsight | 4.44 | 4.00 |

Parallel lanes do not block each other, so their entropies add, while a lane that rarely moves often has
little entropy to give. The simplest order is within 13% of hindsight, and sampling near the start is
worse than no sampling.

## The prefix of a wide key

The slowest pieces can leave the top word nearly constant, and a prefix cannot be split between owners.
So a hash of the lower words is mixed into it. The first version hashed all of them (8ecd1ba), which gave
almost every key its own random prefix.

| stored bytes per key / successors that leave the block | hash of all lower bits | no hash | hash without the lowest 24 bits (kept) |
| --- | --- | --- | --- |
| `untuned-parking-12x12`, then two words | 5.16 / 0.44 | 1.89 / 0.19 | 1.93 / 0.19 |
| `untuned-sliding-locked` | 4.39 / 0.51 | 3.01 / 0.51 | 3.01 / 0.51 |
| `untuned-sliding-14x14` | 9.11 / 3.93 | 3.78 / 1.79 | 4.60 / 2.96 |

On `untuned-sliding-14x14` at 3c2f84c, a search takes ×0.84 without the hash, ×0.86 if its two freely sliding
4×5 pieces follow the next three classes, and ×0.77 with both. Three other wide designs gain nothing
without the hash. Neither is kept: the order needs hindsight, and the hash protects the load balance.

## Rotated fields

The hash scatters every move of a piece between the top word's low 16 bits and the last 24 bits. In plain order, those are the
pieces that move most often after the last three. So a bit-sliced layout gives the top word to those pieces, and puts the
least mobile ones under the hash. Of the rotations, it takes one with the fewest words.

I expected to need a sample for the order: a deterministic random walk of 32,768 attempted steps.

| ns per position / successors that leave the block | 14×14 | 20×20 | 12×12 | 10×10 |
| --- | --- | --- | --- | --- |
| classes by shape, plain | 632 / 1.25 (4 words) | 360 / 0.28 | 262 / 0.07 | 164 / 0.00 |
| fields by sampled steps per bit, plain | 241 / 0.22 | 471 / 0.85 | 274 / 0.07 | 169 / 0.00 |
| the same, rotated | 263 / 0.39 | 342 / 0.32 | 276 / 0.08 | 172 / 0.01 |
| classes by shape, rotated (kept) | 209 / 0.07 | 304 / 0.06 | 275 / 0.10 | 165 / 0.00 |

In a later comparison, classes ordered by the sample and then rotated (42694c2, removed in 00bc31c) took ×1.07 on the 14×14
design and ×0.98 to ×1.03 on five others. The guess was wrong because of omitted successors: the pieces that the generator
handles last emit few successors, however mobile they are. It matters that they are also the most significant, not which they are.

Not tried: a Lehmer code for tiles. It would make their low bits dense, but a move would change every
later field.

## Details of the final layout

The prefix hash ignores the lowest 24 bits, or as many last classes as have at most 2^24 arrangements. The other
bits form segments of 32. The lowest segment changes 12 bits of the prefix, and each higher one up to 5 more, so a move of a mobile
piece stays near its parent in a key of any width.

### Anchors

The board encodings spend no bits on an anchor that a piece provably cannot reach. Two analyses give supersets of the reachable ones:

| file in `src/search/moves` | excludes a step if | used |
| --- | --- | --- |
| `reachable_anchors.cc` | another piece blocks it from all of its own anchors | by default |
| `pair_reachability.cc` | two of the facts that it needs, such as "this cell is empty", never hold together | if the key then has fewer words |

Identical pieces that cannot reach each other's anchors, such as axis-locked ones in different lanes, are in different
*regions*. If the key then has fewer words, each region is a class of its own, with shorter ranks.

The labels of bit planes come from a recursive bisection of the anchors along the narrowest cuts. On the 2×7
tile puzzle, the top plane has 11.6 bits of entropy and changes in 2 moves of 19. The three top fields of a
rank list have 11.1 bits and change in 3 moves of 13.

The bit-sliced encoding differs from the board encoding in these ways:

- Each region is a class, and there are no bit planes.
- A bitmap has a bit for every anchor, covered or not. So a move changes no bitmap of another class.
- In a key of two words, the top word has the fields just before the last 26 bits, and the fields of the least
  mobile classes follow it. The prefix hash then covers pieces that rarely move.
