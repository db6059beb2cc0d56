# Sorting a block

## Problem

Each position is sorted once, in arrays of about 16,000 keys, and each cross-block successor once
more. VQSort from Highway 1.0.3 took 4.4 to 6.7 ns per key at that size, a quarter of the step's
budget. Each call also costs 0.5 µs for a `getrandom` system call, and its 128-bit sort aborts on the
scalar target.

## Options

Sort and remove duplicates, in ns per key, on recorded keys of `sliding-step-100m`. The variants ran
interleaved on a busy machine; an idle one is about twice as fast.

| variant | block, AVX-512 | 65,536 candidates, AVX-512 | block, AVX2 | candidates, AVX2 |
| --- | --- | --- | --- | --- |
| VQSort and `std::unique` (5f80031) | 7.6 | 9.6 | 15.1 | 18.9 |
| sorting network alone (2f3cbbb) | 6.6 | 8.5 | 11.2 | 13.6 |
| quicksort to 128 keys, then the network | 8.2 | 10.0 | 8.8 | 12.8 |
| quicksort to 256 keys | 5.6 | 8.1 | 8.5 | 12.1 |
| **quicksort to 1,024 keys** | **5.2** | **7.4** | **8.5** | **12.5** |
| quicksort to 4,096 keys | 5.8 | 7.8 | 10.0 | 12.7 |

On four other workloads, the chosen sort took 18 to 38% less time than VQSort on AVX-512.

The network sorts columns without shuffles, and has only 6 in-vector stages at any size. A part
whose keys span less than 2^32 is sorted in 32-bit lanes, which is about 1.5 times as fast; small
parts qualify more often. The network also handles bad pivots, so there is no quadratic case.

## Wrong guesses and traps

- The network's operation count suggested 1.5 ns per key for 16,000 keys. It measured 2.3 to 2.5 ns
  when idle, probably because of its 27 passes over memory.
- The first version was no faster than VQSort, and spent over a third of its time in `rep movsq`.
  Highway's 64-bit `Compress` has a lookup table that is not `static`, and g++ 12 copies it to the
  stack at every call. `simd_compress.h` replaces it.
- Unsigned lanes cost AVX2 two extra XORs per comparison, so the lanes are signed.

## Doubles

AVX2 has no 64-bit minimum, so a comparator took a comparison and two blends. Positive doubles are ordered like
their bit patterns, so the network now sorts parts that vary in at most 61 bits as doubles (d820ffc). Its
shuffles became constants at the same time. In ns per key, for 16,000 shuffled keys of `sliding-piece-150m`, with
the variants side by side on a busy core:

| variant | AVX-512 | AVX2 |
| --- | ---: | ---: |
| 64-bit integers | 6.2 | 12.3 |
| doubles | 6.3 | 10.4 |
| doubles, a maximum instead of two XORs (kept) | 6.0 | 10.3 |
| doubles, parts of 256 keys, not 1,024 | 7.4 | 11.2 |
| doubles, parts of 2,048 keys (kept) | 6.0 | 10.1 |

A partition pass takes about one cycle per key on either instruction set, in any cache level. Grouping four
vectors' stores by side saves 7 to 16% of it (kept). Partitioning in place, two compressions instead of one
permutation, and prefetching save no more. Pivots with many trailing zeros, which make more parts fit 32 bits,
gained nothing.

## Wide keys

The sort packs the bits in which the keys differ into one word with `pext`. If they fit, it sorts those words
and unpacks them. Otherwise a word has the most significant of them and the key's index, and ties are sorted
again. A block has about 50 varying bits on two of the five two-word designs, and 71 to 97 on the others.

Step time in ns per position, AVX-512 and AVX2, with each pair of variants side by side:

| change | `untuned-sliding-locked` | `untuned-sliding-14x14` | `untuned-sliding-one-empty` |
| --- | --- | --- | --- |
| `pext` and insertion sort for ties, not bit ranges and `std::sort` (kept) | 123 to 82, 136 to 90 | 497 to 259, 452 to 310 | 61 to 58, 70 to 67 |
| all ties in one more sort, without branches (1b8beb7) | unchanged | 264 to 309, 336 to 436 | 61 to 58, 64 to 61 |
| VQSort of 128-bit keys if the bits do not fit | unchanged | 204 to 201, 304 to 367 | 44 to 49, 60 to 69 |

Wrong guess: I blamed the ties' mispredicted branches. The version without them needs 65 scalar instructions per
key and round, which costs as much.

Later, the ties became one insertion pass over the whole array (41864e4). They stay in input order, which is mostly
ascending, so only an inversion mispredicts, not the end of each group. The time outside the one-word sort fell by 11
to 24% on the three designs tried, which is 3 to 4% of a search. Insertion for groups of 24 or 48 gained nothing more.

## Packed half words

Few parts span less than 2^32, but more vary in at most 32 bits. a78aac2 packs those bits with `pext`, sorts 32-bit lanes,
and unpacks with `pdep`. Seconds in the sort with AVX2, side by side on Zen 5:

| variant | `sliding-slide-30m` | `untuned-sliding-many-classes` | `untuned-parking-12x12` |
| --- | ---: | ---: | ---: |
| 32-bit lanes only for a common prefix of 32 bits | 0.45 | 1.24 | 0.46 |
| **packed bits** | 0.45 | 1.19 | 0.40 |
| also pivots with many trailing zeros | 0.44 | 1.14 | 0.38 |
| packed bits; wider parts are split down to 512 keys | 0.47 | 1.24 | 0.39 |
| both | 0.45 | 1.15 | 0.39 |

Splitting further cuts the network's time by up to a third, and the extra partition passes take it all back.

## Shortcuts of the depth step

A sort drops the bits in which its keys do not differ, so wide keys are sorted as single words, and many parts as 32-bit values.
If too many bits differ, it first replaces all but the lowest by their rank.
If the puzzle is bipartite and depth 0 is one position, parity saves two of the five subtractions.
