# Move generation

**Problem.** A whole search at 25 M positions/s leaves 12 to 15 ns per position for the generator,
for any shapes, walls, metrics and board sizes. `docs/keys.md` describes the result.

**Method.** The generator alone expands about 35,000 sorted keys of a real depth, 96 times, on changing
cores of a shared Zen 5 virtual machine at 2.4 to 3.0 GHz. "Best" sums the fastest time of each batch
and approximates an idle core. "Median" was taken beside other heavy work and is 1.6 to 1.9 times that.
A ratio is the median of 14 alternating pairs of runs; under 5% is noise. The machine exposes no
performance counters.

## Roofline

Measured cost per 512-bit operation, in cycles: logic 0.27, shift or popcount 0.5, store 1.1 (aligned
or not), load + compress + store 1.7, gather 9. A scalar `pext` takes 0.4.

The counts below are estimates from the code, for `sliding-step-40g`: 8 classes, about 4.3 movable pieces
and 5.45 successors per position.

| stage | work per 8 positions | bound, cycles/position | measured |
| --- | --- | ---: | ---: |
| decode, goals | 130 vector operations, 16 `pdep` | 5 | 10 |
| find movable pieces | 170 operations, 39 compress-stores | 8 | 18 |
| one row per piece, then per destination | 35 compress-stores | 7 | 13 |
| destinations | 110 operations | 4 | 7 |
| edit keys | 140 operations, 22 `pext` | 6 | 10 |
| total | | 30 | 60 (20.5 ns) |

A lot needs about 700 byte shuffles and logic operations per 64 positions (4 cycles per position) and 66
compress-stores per 8 (14 cycles), about 23 cycles with the output. All 17 successors took 41 (14 ns).

So the board generator is at half of its bound and **misses the 12 to 15 ns budget** on sliding designs.
The profile is flat: short loops over a shape's cells, and the latency from mask to compress.

## Board generator, step by step

| change | result, ns per position | verdict |
| --- | --- | --- |
| Scalar, one anchor field per piece (c3ac0e6) | not timed; two-word keys for most workloads | replaced |
| Vector passes emit (parent index, source, destination); scalar code gathers and re-encodes (7532346) | median 46 on `sliding-step-100m`, 47 on `sliding-step-2g`; the scalar bitmap update was 43% | replaced |
| Carry the key and the boards through each compaction; edit keys in vector code (2fa6d6f) | 31 and 32; tiles got slower, best 13 to 15 | kept |
| Compact four vectors per column loop | ×0.96 to ×0.99 | kept, because two passes share it |
| Distinct pieces of one shape share their passes; a SWAR zero test finds the field (6bb49ea) | ×0.44 on `tiles-2x7-44g`, ×0.46 on `small-over-128-bits` | kept |
| Shapes factored into doublings, and funnel shifts (4dac86b); not measured apart | 428 to 336 on `untuned-sliding-14x14`, inside a search | kept |
| Batches of 256 or 1,024 keys, not 512 | ×0.93 to ×1.11 | no gain |
| A separate `pdep` loop for one-word boards | ×0.93 to ×1.04 | no gain |

Wrong guess: I expected the scalar re-encoding to take 3 cycles per successor, from its 20 instructions.
It took about 7. On this processor vector operations are nearly free next to scalar ones, so copying
four columns twice beats one indexed load of each.

Considered and not built: for the step metric, one set of *edges* per class would remove the row per
piece. But an edge does not say which end the piece is on, and carrying the anchors for that brings the
compress-stores back to the same count.

## Boards of over 256 cells

Sixteen-word bitboards (until 74f6be3) took 519 ns per position on `untuned-sliding-32x32`, for three
pieces, and their instantiation made the file the slowest to compile. A scalar generator that touches
only the words under a piece takes 206 to 251 (best 95 to 118).

| scalar variant | best ns |
| --- | ---: |
| shape words indexed by the anchor's bit in its word | 95 to 102 |
| the same, after a test of one entered cell per direction (kept: `small-over-128-bits` 666 to 420) | 114 |
| one table entry per anchor, loop over the open directions only | 168 |
| (word offset, bits) pairs that skip empty words | 174 to 185 |

It costs 10 to 35 ns per piece, so the vector code stays for up to 256 cells: it is 3.4 times faster on
the 14×14 design and 10 times on the 10×10. A crowded board of over 256 cells with a few large classes is
probably slower than it was with bitboards; I have no such design that is large enough to matter.

## Targets

| best ns per position | AVX-512 (Ice Lake set) | AVX-512 (Skylake set) | AVX2 |
| --- | ---: | ---: | ---: |
| `sliding-step-40g` | 24 | 26 | 45 |
| `parking-slide-2g`, all successors | 20 | 29 | 38 |
| `tiles-2x7-44g` | 9 | 11 | 18 |

These were taken together at 2.4 GHz. Creating the encoding and a generator takes 20 µs for Huarong Dao
or a 6×6 lot, and 0.3 ms for the 32×32 design.

## Untuned designs

Ten are random tilings, accepted by position count only, and the 32×32 one is a grid of corridors.
The figures are whole searches with `search_benchmark` at d3f4aad, three runs each, on a machine whose
32 cores were all busy. Every histogram equals the reference solver's. For lots, successors are those
left after `journal/omitted-successors.md`.

| workload | positions | key words | successors | generator, ns | M positions/s |
| --- | ---: | ---: | ---: | --- | --- |
| `sliding-step-100m` (for comparison) | 105 M | 1 | 5.0 | 39 to 44 | 10.7 to 12.4 |
| `parking-slide-70m` (for comparison) | 69 M | 1 | 3.9 | 40 to 49 | 10.1 to 11.5 |
| `untuned-parking-9x9` | 135 M | 1 | 2.8 | 38 to 42 | 12.1 to 13.7 |
| `untuned-parking-12x12` | 38 M | 1 | 4.2 | 38 to 43 | 10.9 to 12.8 |
| `untuned-parking-step` | 27 M | 1 | 1.7 | 35 to 37 | 13.6 to 13.8 |
| `untuned-sliding-many-classes` | 84 M | 1 | 5.2 | 42 | 10.7 to 11.6 |
| `untuned-sliding-ten-empty` | 6 M | 1 | 20.7 | 74 to 82 | 4.2 to 5.0 |
| `untuned-sliding-one-empty` | 9 M | 2 | 2.9 | 36 to 40 | 5.9 to 7.4 |
| `untuned-sliding-locked` | 41 M | 2 | 3.8 | 56 to 59 | 5.4 to 5.7 |
| `untuned-sliding-wide-key` | 200 M | 2 | 3.8 | 49 to 55 | 5.6 to 6.5 |
| `untuned-sliding-10x10` | 28 M | 2 | 4.5 | 102 to 115 | 4.3 to 4.8 |
| `untuned-sliding-14x14` | 7 M | 2 | 10.4 | 340 to 380 | 1.3 to 1.4 |
| `untuned-sliding-32x32` | 15 M | 1 | 8.0 | 206 to 248 | 3.0 to 3.7 |

The first timing of the 14×14, 32×32 and 12×12 designs led to fixes, so those three are no longer
untuned. Per successor, the whole search on the two-word designs is 2.6 to 3.0 times slower than on
`sliding-step-100m`, and on the 32×32 design 2.2 times. **The 14×14 design, at 4.2 times, misses the limit
of 3.** Its boards have four words, and its largest pieces slide freely although their shape puts them
in the top bits, so 23% of its successors leave their block.

With `--word-bits`, `sliding-step-100m` gave the right histogram with keys of 2, 4 and 8 words, and
`parking-slide-70m` with 4.
