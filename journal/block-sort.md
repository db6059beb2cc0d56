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

## Wide keys

The sort packs the most significant varying bits and the key's index into one word, sorts those
words, and recurses on ties. One routine serves every width. Making the width a compile-time
constant for 2 and 4 words took 30 to 35% off the packing. Ties are its weak spot: on a 14x14 board
it takes about 45 ns per key (busy).
