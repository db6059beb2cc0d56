# Move generation

**Problem.** A whole search at 25 M positions/s leaves 12 to 15 ns per position for the generator,
for any shapes, walls, metrics and board sizes. `docs/keys.md` describes the result.

**Method.** The generator alone expands about 35,000 sorted keys of a real depth, 96 times, on changing
cores of a shared Zen 5 virtual machine at 2.4 to 3.0 GHz. "Best" sums the fastest time of each batch
and approximates an idle core. "Median" was taken beside other heavy work and is 1.6 to 1.9 times that.
A ratio is the median of 14 alternating pairs of runs; under 5% is noise. The machine exposes no
performance counters.

The sections up to "Targets" describe the first version (af1c36a). [The second](#second-version) follows.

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

## Untuned designs, first version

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

## Second version

**Problem.** The sliding targets were missed, most of all with AVX2. Callgrind counted 600 AVX2
instructions per position, 110 per successor: every loop over a shape's cells, a list's fields or a row's
columns had a run-time count, and Highway 1.0 needs about 16 instructions for a 64-bit popcount.

**Method.** Both versions are loaded into one process and alternate every 30,000 keys on a sample of
200,000 real keys, with no successor omitted. A figure is the median ratio of those pairs. It repeats
within 5% on the busy machine, where separate processes differed by 50%.

| speedup over af1c36a at 449ec8a | AVX-512 | AVX2 |
| --- | ---: | ---: |
| `sliding-step-40g` (230 AVX2 instructions per position) | 1.67 | 2.12 |
| `sliding-step-2g` | 1.66 | 2.13 |
| `sliding-piece-2g` (286 instructions) | 1.63 | 1.92 |
| `sliding-slide-30m` | 1.43 | 1.64 |
| `tiles-2x7-44g` | 1.48 | 1.59 |
| `untuned-sliding-wide-key` | 2.19 | 2.48 |
| `untuned-sliding-10x10` | 1.48 | 1.77 |
| `untuned-sliding-14x14` | 1.37 | 1.37 |
| `untuned-sliding-32x32` (scalar) | 1.82 | 1.85 |
| `parking-slide-2g` | 1.00 | 1.10 |

The aim was 1.5 for sliding designs. With AVX-512 it is **missed in the `slide` metric**, and on boards of
several words.

| change | its own speedup | verdict |
| --- | --- | --- |
| One rewrite, not measured apart: compile-time counts, a move as one set of two anchors, edges for `step`, a flood fill that advances by one anchor per row, constant classes, a 7-instruction popcount, one permutation for all columns (aabf1a5) | 1.24 to 1.57 with AVX-512, 1.54 to 1.98 with AVX2 | kept |
| List the nonempty vectors of a sparse class before compacting them | 1.00 to 1.08 | kept |
| Batches of 1,024 keys, not 512 | 1.02 to 1.09 | kept; 256 gave 0.90 to 0.98, and 2,048 no more |
| Two boards of state instead of three or four, and `slide` as a flood fill within the piece's row and column | 0.94 to 1.05 | kept: one iterator fewer |
| Two-word keys: carry both words, and hash them in vector code | 1.55 on `untuned-sliding-wide-key` | kept |
| Factored offsets as differences that one load broadcasts (61e2e02) | 1.03 to 1.16 on boards of several words | kept |
| A piece's column by one variable shift, and fixed loops for three entered cells (3c2f84c) | 0.99 to 1.07 under `slide` | kept |
| Over 256 cells: one piece of the whole batch per pass, without branches (61e2e02) | 1.65; 2.0 once a queue entry was two words instead of two packed halves | kept |

The price is compile time: `board_generator.cc` takes 70 to 110 s instead of 40 s on the busy machine, and
about five minutes with the sanitizers.

Considered and not built:

- **Work once per run of keys that share all classes but the last.** I expected runs of 8 to 10 keys.
  They have 1.9 to 5.3, so the work per run would cost about what it saves. The three or four top classes,
  however, are constant in most batches, which the decoder now uses.
- **32-bit lanes.** The three largest designs have 35 or 36 cells.
- **Byte coordinates and pairwise rectangle tests for large pieces.** It needs a rank list for every
  class, which takes the 14×14 design from two key words to four, and it has no flood fill.

Wrong guesses: skipping the empty vectors of the top classes should have halved their compaction, but a
short pass costs mostly its mispredicted exit. And I expected small batches to win by staying in the L1
cache, whereas the fixed cost per pass decides. The first version's reason against edges was half right:
only a rank list needs to know which end the piece is on.

**Roofline.** With the costs above, 8 positions of `sliding-step-40g` need about 48 compress-stores, 39
other stores and 32 `pext` or `pdep`: 18 cycles per position, or 6 ns. The first version's 20.5 ns on an
idle core, divided by 1.67, is 12 ns. So the bound fell as well, and the generator is again at half of it.
Compaction and expansion are half of the time.

## Untuned designs

Five more random tilings were accepted by position count only: 6×7, 7×6, 9×9, 12×12 and 20×20. The
20×20 one was the worst, at 9 times the usual cost, and led to aa576fb, so it is no longer untuned.

These are whole searches with `search_benchmark` on a Zen 3 machine (AVX2), ten at a time, three
alternating runs, with the depth step's changes of the same period. Every histogram equals the reference
solver's. The last column is the median time per legal move over that of `sliding-step-100m` (11.4 ns).

| workload | metric | legal moves | af1c36a, M/s | 449ec8a, M/s | ratio |
| --- | --- | ---: | --- | --- | ---: |
| `sliding-step-100m` | step | 5.0 | 9.7 to 10.1 | 17.2 to 18.9 | 1 |
| `sliding-skewed` | step | 5.9 | 7.4 to 9.2 | 15.5 to 17.3 | 0.9 |
| `sliding-piece-150m` | piece | 4.9 | 9.3 to 9.6 | 12.8 to 13.6 | 1.4 |
| `sliding-slide-30m` | slide | 5.1 | 6.8 to 9.2 | 10.1 to 12.1 | 1.5 |
| `untuned-sliding-6x7` (new) | piece | 5.5 | 8.4 to 9.4 | 12.0 to 12.4 | 1.3 |
| `untuned-sliding-7x6` (new) | slide | 6.0 | 8.1 to 8.6 | 10.8 to 11.6 | 1.3 |
| `untuned-sliding-9x9` (new) | step | 7.5 | 3.2 to 3.5 | 4.3 to 6.7 | 2.2 |
| `untuned-sliding-12x12` (new) | piece | 8.7 | 1.6 to 1.8 | 2.1 to 2.9 | **3.7** |
| `untuned-sliding-20x20` | step | 15.1 | 0.7 to 0.8 | 1.8 to 1.9 | 3.0 |
| `untuned-sliding-many-classes` | piece | 5.2 | 8.9 to 10.6 | 10.6 to 15.0 | 1.1 |
| `untuned-sliding-ten-empty` | piece | 20.7 | 4.4 to 4.6 | 4.1 to 5.4 | 0.8 |
| `untuned-sliding-one-empty` | step | 2.9 | 5.9 to 7.7 | 9.0 to 11.3 | 2.8 |
| `untuned-sliding-locked` | slide | 3.8 | 5.2 to 6.0 | 7.0 to 8.4 | 3.0 |
| `untuned-sliding-wide-key` | step | 3.8 | 6.4 to 6.9 | 11.1 to 12.3 | 2.1 |
| `untuned-sliding-10x10` | step | 4.5 | 3.4 to 4.3 | 5.4 to 5.9 | **3.5** |
| `untuned-sliding-14x14` | slide | 10.4 | 1.1 to 1.3 | 1.3 to 1.6 | **5.6** |
| `untuned-sliding-32x32` | step | 8.0 | 3.4 to 4.9 | 9.4 to 11.0 | 1.0 |

**Boards of 65 to 256 cells with two-word keys miss the limit of 3.** They became faster, but the design
that they are compared with gained more. Each vector pass costs in proportion to the board's words, and so
does the depth step with the key's. [Key layout](key-layout.md) has what another order would gain.
