# Move generation

**Problem.** A whole search at 25 M positions/s leaves 12 to 15 ns per position for the generator,
for any shapes, walls, metrics and board sizes. `docs/keys.md` describes the result.

**Method.** The generator alone expands about 35,000 sorted keys of a real depth, 96 times, on changing
cores of a shared Zen 5 virtual machine at 2.4 to 3.0 GHz. "Best" sums the fastest time of each batch
and approximates an idle core. "Median" was taken beside other heavy work and is 1.6 to 1.9 times that.
A ratio is the median of 14 alternating pairs of runs; under 5% is noise. The machine exposes no
performance counters.

The sections up to "Targets" describe the first version (af1c36a). [The second](#second-version) follows, and
then the [bit-sliced generator](#bit-sliced-generator) that replaced every path for over 64 cells.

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

## Untuned designs, second version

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

Boards of 65 to 256 cells with two-word keys missed the limit of 3. They became faster, but the design
that they are compared with gained more. Each vector pass costs in proportion to the board's words, and so
does the depth step with the key's.

## Bit-sliced generator

**Problem.** On the 10×10, 12×12, 14×14 and 20×20 designs, the generator took 98 to 397 ns per position with AVX2,
against 25 ns on `sliding-step-100m`. The profile was flat: every pass paid for 2 or 4 board words, although a move
touches a few cells. These boards also omitted successors only under `step`.

**Idea.** Sorted keys share most placements: 500 keys of the 20×20 design have 7,500 pieces, but only about 70
distinct pairs of a piece and an anchor. With one mask bit per key, such a pair is tested once for the whole batch, on any
board and for any shape. The cells of a back move are masks too, so omission works in all three metrics.

**Method.** Whole searches with `search_benchmark --avx2` on the busy Zen 5 machine. The variants ran at the same time on one
CPU, and are compared by CPU time. Separate rows are not comparable: the machine's speed varied twofold.

| change | its own effect on the whole search | verdict |
| --- | --- | --- |
| Masks of 512 keys, scalar edits of the successors | generator 397 to 142 ns on 20×20 and 324 to 198 on 12×12, but 98 to 120 on 10×10 (separate runs) | replaced |
| Edit the keys in vector passes; sort a rank list by compare-exchange passes that stop when nothing changes | with the row above, against d1fbc6a: ×0.99 on 10×10, ×0.62 on 12×12, ×0.55 on 20×20, ×0.84 on 32×32 | kept |
| Masks of 1,024 keys | ×0.91 to ×0.95 on five designs, ×1.09 on 32×32 | kept |
| Masks of 2,048 keys | ×0.96 to ×1.21 | no gain |
| [Rotated fields](key-layout.md#rotated-fields) | ×0.33 on 14×14, whose key then fits two words instead of four, ×0.84 on 20×20, ×1.01 to ×1.05 on three others | kept |
| Drop the other moves of a piece that has a back move (14f63a5) | 4 to 22% fewer successors, but ×1.04 to ×1.08 | removed in 4518256 |
| A table of edges, fixed loops for up to four entered cells, no move without a required key | ×0.97 to ×1.03 | kept: it has no special case for a missing edge |
| Split placements and record back moves without a branch (19149ed) | ×0.95 on 10×10, ×0.97 to ×1.03 on eight others | kept |
| One mask per class, instead of one per row, for identical pieces that may pass each other | ×0.97 to ×1.09, and ×1.68 on a board of 39 identical single cells | no gain |
| The same generator for boards of up to 64 cells | generator 59 against 28 ns on `sliding-step-100m` (512 keys), and 73 against 30 on `untuned-sliding-one-empty` | bitboards stay there |

It replaced the bitboards of 2 and 4 words and the scalar generator. The cost of that is the 10×10 design with AVX-512, which
is only as fast as before, and the stored bytes of boards whose last class was a bitmap over free cells: 2.6 to 5.1 per key
on the 9×9 design and 6.7 to 9.2 on the 10×10. On the 14×14 and 20×20 designs they fell by 15%.

With one board word left, `board_generator.cc` takes 39 s of CPU time to compile instead of 90 s, and 143 s instead of 366 s with the
sanitizers. `sliced_generator.cc` compiles beside it in 20 s and 59 s. I did not split the first further, which saves no CPU time.

Wrong guesses:

- I estimated 10 ns per position for the masks and 5 ns per successor for the keys. It is about 15 ns per tested step and 10 ns
  per successor. The 10×10 design has only 5,300 positions per depth, so its batches are incoherent: 512 keys have 300
  placements, against 70 to 150 on other crowded boards.
- The table of edges first made the search 7% slower. g++ copied the four-vector mask through the stack in 16-byte parts, and each
  following vector load stalled. A copy constructor that copies vectors fixed that.

Considered and not built: byte coordinates with pairwise rectangle tests. I estimated 100 vector operations per position for 18
pieces, but it needs a decomposition for walls and other shapes, and has no cheap flood fill.

**Roofline.** These counts are estimates from the code. A batch of 1,024 keys of the 12×12 design has about 160 placements and 6,000 successors before the filter. With
AVX2, the transposition takes 9 vector operations per key. A placement takes about 250, which is 40 per key, and a successor
about 25 instructions and a filter probe, which is 200 per key. At three instructions per cycle that is 85 cycles, or 30 ns. It
takes 101 to 137 ns on an idle Zen 3 core, with a flat profile: no function has over 14% of the search.

## Untuned designs

Seven more random tilings were accepted by position count only, after the generator above was in use. Six were within the
limit at their first timing. The 9×11 one, with one empty cell, was made to look for the worst case, and took 140 ns per position,
about five times the usual cost per move. It then got one pass for all its single cells, which gave 83 ns. The designs of the
two earlier tables with over 64 cells or two-word keys guided this work, so they are no longer untuned.

These are whole searches on an idle Zen 3 machine (AVX2), eight at a time, three alternating runs, with the depth step's changes
of the same period. Every histogram equals the reference solver's. A ratio is the median time per legal move over that of
`sliding-step-100m` at the same commit: 10.8 ns at d1fbc6a, and 9.9 ns at 44aa375.

```sh
build/search_benchmark workloads/sliding-step-100m.toml workloads/untuned-sliding-*.toml
build/search_benchmark --all-moves workloads/untuned-sliding-*.toml  # "successors" are the legal moves
```

| workload | metric | positions | legal moves | key words | d1fbc6a, M/s | 44aa375, M/s | ratio at d1fbc6a | ratio at 44aa375 |
| --- | --- | ---: | ---: | --- | --- | --- | ---: | ---: |
| `sliding-step-100m` | step | 105 M | 5.0 | 1 | 16.5 to 20.0 | 18.1 to 21.5 | 1.0 | 1.0 |
| `untuned-sliding-4x8` | slide | 199 M | 6.2 | 1 | 11.2 to 11.4 | 14.3 to 15.0 | 1.3 | 1.1 |
| `untuned-sliding-6x7` | piece | 90 M | 5.5 | 1 | 10.3 to 13.8 | 14.0 to 14.8 | 1.4 | 1.3 |
| `untuned-sliding-7x6` | slide | 76 M | 6.0 | 1 | 12.7 to 12.9 | 14.2 to 15.4 | 1.2 | 1.1 |
| `untuned-sliding-many-classes` | piece | 84 M | 5.2 | 1 | 14.3 to 14.9 | 15.0 to 16.7 | 1.2 | 1.2 |
| `untuned-sliding-ten-empty` | piece | 6 M | 20.7 | 1 | 5.2 to 5.6 | 5.0 to 5.8 | 0.9 | 0.9 |
| `untuned-sliding-one-empty` | step | 9 M | 2.9 | 2 to 1 | 9.7 to 11.4 | 18.4 to 24.9 | 3.0 | 1.6 |
| `untuned-sliding-locked` | slide | 41 M | 3.8 | 2 to 1 | 8.4 to 9.6 | 11.7 to 14.5 | 2.6 | 1.9 |
| `untuned-sliding-wide-key` | step | 200 M | 3.8 | 2 to 1 | 10.8 to 12.3 | 18.1 to 18.7 | 2.0 | 1.4 |
| `untuned-sliding-9x9` | step | 17 M | 7.5 | 2 | 7.1 to 7.5 | 10.2 to 10.5 | 1.7 | 1.3 |
| `untuned-sliding-10x10` | step | 28 M | 4.5 | 2 | 6.0 to 7.2 | 7.1 to 8.7 | 2.9 | 3.0 |
| `untuned-sliding-12x12` | piece | 29 M | 8.7 | 2 | 2.7 to 3.1 | 4.6 to 5.7 | 3.9 | 2.1 |
| `untuned-sliding-14x14` | slide | 7 M | 10.4 | 2 | 1.2 to 1.7 | 7.2 to 8.1 | 5.6 | 1.3 |
| `untuned-sliding-20x20` | step | 4 M | 15.1 | 4 | 2.1 to 2.6 | 5.3 to 6.2 | 2.3 | 1.1 |
| `untuned-sliding-32x32` | step | 15 M | 8.0 | 1 | 10.2 to 11.5 | 9.7 to 11.4 | 1.0 | 1.3 |
| `untuned-sliding-8x11` (new) | step | 189 M | 6.9 | 2 | 6.9 to 7.5 | 10.3 to 10.8 | 1.9 | 1.4 |
| `untuned-sliding-10x9` (new) | step | 159 M | 5.8 | 2 | 7.1 to 7.4 | 8.9 to 9.9 | 2.2 | 1.9 |
| `untuned-sliding-12x9` (new) | piece | 24 M | 6.7 | 2 to 1 | 5.1 to 5.3 | 8.0 to 8.8 | 2.6 | 1.8 |
| `untuned-sliding-11x13` (new) | slide | 21 M | 9.6 | 2 | 1.9 to 2.0 | 6.2 to 7.5 | 4.9 | 1.4 |
| `untuned-sliding-18x18` (new) | piece | 6 M | 16.4 | 2 | 1.0 to 1.1 | 4.1 to 4.4 | 5.6 | 1.5 |
| `untuned-sliding-24x26` (new) | step | 21 M | 16.9 | 2 | 4.0 to 4.1 | 8.7 to 10.7 | 1.3 | 0.6 |
| `untuned-sliding-9x11` (new) | slide | 11 M | 3.0 | 4 to 1 | 3.8 to 4.0 | 17.7 to 19.4 | 7.9 | 1.8 |

**The 10×10 design is at the limit of 3, and its slowest run is above it.** The same comparison at 19149ed gave 2.8. Half of its
time is the depth step on two-word keys, and half is the generator on incoherent batches. A design with both of those and fewer
legal moves would probably miss the limit. The sparse 32×32 design gained nothing.

## The passes of the generators

From 65 to 128 cells, the bit-sliced encoding is used if it has fewer words, or under `step` and `slide` equally many and at
most two. The cell count is that of the smallest rectangle around the cells that a piece can cover. The vector
code is written once with Highway and chosen at run time: AVX-512 with or without the Ice Lake
extensions, AVX2, SSE4, SSSE3 or scalar. On a board with one empty cell, every move is a single step, so both board
generators use the code of the `step` metric.

The generator decodes a batch into one bitboard per class. Its first classes are usually *constant*:
equal in all keys of the batch, and decoded once. Then it makes these passes over arrays for each class,
and compacts the rows in between so that every vector lane has work:

| pass | file in `src/search` |
| --- | --- |
| Find the legal steps, and keep one row per position that has any. | `board_steps-inl.h` |
| Expand to one row per move. Single steps under `step` and `slide` are enumerated as edges between anchors. For the other moves, it keeps one row per piece and advances its flood fill by one anchor per row, for `slide` within its row and column. | `board_moves-inl.h` |
| Change the class's own fields, and recompute the bitmaps of the later classes and the empty-cell list. | `board_encoder-inl.h` |

Distinct pieces of one shape, such as numbered tiles, share these passes. The
loops are unrolled for shapes of up to four cells and lists of up to four pieces.

In the bit-sliced generator, a *placement* is a piece on an anchor; a few hundred at most occur in a typical batch. The cost follows their
number and that of the successors, and hardly depends on the size of the board.

| pass | file in `src/search` |
| --- | --- |
| Split the batch by each bit of a field, which gives one mask per placement. From those, compute one mask per cell: the keys in which it is empty. | `sliced_decoder-inl.h` |
| For one piece at a time, AND each placement with the cells that a step enters. `slide` repeats that along each direction, and `piece` is a flood fill over masks. | `sliced_moves-inl.h` |
| Expand the masks to one row per successor, copy the parent's key and change the piece's field. | `sliced_encoder-inl.h` |
