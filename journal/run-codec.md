# The run codec

## Problem

Every position is encoded once and decoded three times, and a byte on the network costs 7 ns. The
aim is 2 bytes per key at under 1 ns per decode.

Gaps between the keys of one depth have a heavy tail. On `sliding-piece-150m`, 43% fit in 4 bits and
68% in 8 bits, but 10% need more than 24. One bit width per chunk would therefore be wasteful.

## Options

Stored bytes per key, with the 24-byte index entry of each chunk:

| workload | 4-bit length and whole bytes (5f80031) | byte planes |
| --- | --- | --- |
| `sliding-step-100m` | 2.01 | 1.70 |
| `sliding-piece-150m` | 2.29 | 2.02 |
| `sliding-slide-30m` | 2.16 | 1.86 |
| `sliding-skewed` | 1.82 | 1.49 |
| `parking-slide-70m` | 2.04 | 1.73 |
| 3x4 tiles | | 2.46 |

Byte planes have the size of varints, but a plane is one vector compress or expand per 8 keys. On a
busy machine, decoding `sliding-slide-30m` went from 27 to 7 ns per position, and encoding from 2.9
to 1.2 ns. The first codec was plain scalar code, not tuned.

Decoding then still took longer than encoding: 2.1 against 1.5 ns per key. The zero-masking form of
`vpexpandq` behaves as if it read its destination, which chained the iterations. With the merging
form, decoding takes half as long as encoding: 0.5 against 1.0 ns per key on a quieter machine.

Two-word keys take 5 to 9 bytes, because the hash in their prefix shuffles the lower word.

## Stalls of the decoder

A fifth of the decoder's samples were on the first load from each chunk, which comes from main memory. It now
prefetches the next chunk, decodes 16 values per iteration, and computes prefix sums with constant shuffles,
and two depths share a buffer (d820ffc). Together, not measured apart, that took it from 11.7 to 7.4 with AVX-512 and from 7.9 to 6.7 with
AVX2, where the move generator of af1c36a is 100. Two-word keys are accumulated in vector registers (c31cc42),
which was measured only together with their filter: 16% of the step with AVX-512, and 4% with AVX2.

## Chunks that span other tasks

On `parking-slide-2g`, before its successors were pruned, reading slices took 68 ns per position,
over four times the cost per key on the 70-million lot. A run of candidates consists of distant
clusters. The chunk that bridges two clusters overlaps every task in between, and each of them
decodes it for nothing. Runs and tasks both grow with the frontier, so the waste is quadratic.

| change | effect |
| --- | --- |
| End a candidate chunk at a gap wider than its source task | With tasks of 32K keys, which imitate a large search, the slices read fell 3.3 times on parking, 3.7 times on `sliding-step-100m` and 13 times on tiles. With 64K, decoding tiles fell from 23 to 8 ns per position. Candidates grew by 1%. |
| Sort 256K cross-block successors at once instead of 64K | Up to 4 times fewer runs, at no measurable cost. |
| Skip idle slices through an array of their next prefixes | Not measured alone. |

The caller has the same trap. A search of every run's index for every task took 44 ns per position
in the benchmark driver on tiles with 64K-key tasks.

## Planes of two bytes

Wide keys take 4 to 9 bytes, so they pass through many planes. Planes of two bytes (e8f087c, removed in eb42734) cut
the time to decode and encode `untuned-sliding-10x10` by 30%, which is 3.5% of the search, and gained 1 to 4% on four
other wide designs. The runs grew by 6 to 16%. On a cluster, the bytes cost more.
