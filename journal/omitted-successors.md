# Omitted successors

**Problem.** A position of `parking-slide-70m` has 17.1 successors and yields one new position. Of these,
3.7 left their block, which means sorting, coding and often the network. Deduplication took 132 ns per
position against 30 for the generator. No order of the lanes helps much (`journal/key-layout.md`).

**Idea.** Most moves commute, so a position is generated once for each order of its last moves. Allow
one order only: moves in the top bits first. The omitted successors are then those that leave the block.
`docs/keys.md` has the rule and its proof.

The rule needs one move by which a position was reached.

| option | verdict |
| --- | --- |
| Store the last move, or used-move bits, with each key | It adds 4 or more bits to about 14 per stored key, and every table, digest and trace would have to mask them. [Built later](#used-move-bits) for tiles. |
| Look successors up in the previous depth, from the lowest lane up | Built (8ecd1ba). The block has that depth decoded anyway, and no format changes. Any subset of it is safe, so the lookup table may be lossy. |

Per position, on a busy machine:

| `parking-slide-70m` | successors | leave the block | generator, ns | deduplication, ns | M positions/s |
| --- | ---: | ---: | ---: | ---: | ---: |
| all successors | 17.09 | 3.67 | 30 | 132 | 6.2 |
| omitted, scalar lookups | 3.93 | 0.40 | 54 | 49 | 9.8 |
| vector lookups, and none for fields above the block | 3.93 | 0.40 | 41 | 43 | 12.0 |

The lookups went from 15.5% to 12% of the profile in the last row; the rest of that row's gain may be
load. `untuned-parking-step` went from 12.48 and 1.76 to 1.71 and 0.07, and `untuned-parking-9x9` from
19.4 successors to 2.8.

A cache with 2 to 4 slots per key, not 3 to 6, left 4.15 successors and was no faster. Batches of 512
keys were no faster than 256, and 128 slightly slower.

## Sliding boards

My first estimate was that the rule would omit 1.3 of 5 successors, and that the lookups would cost as
much as that saves. The count was right and the conclusion wrong: the lookups also drop the successors in
the previous depth, and the omitted ones are those that lead far, which are the most expensive to
deduplicate. A scalar prototype counted first, with single steps only. Each cell has the successors per
position that reach the depth step, and those that leave the block:

| back moves that are used | `sliding-step-100m` | `sliding-skewed` | `sliding-piece-150m` | `untuned-sliding-14x14` |
| --- | --- | --- | --- | --- |
| none | 5.03, 0.25 | 5.85, 0.56 | 4.86, 0.23 | 10.38, 2.35 |
| the first, of the last class only | 2.70, 0.14 | 2.87, 0.25 | 3.85, 0.19 | 6.72, 1.32 |
| the first, of any class (kept for `step`) | 1.92, 0.08 | 2.24, 0.15 | 3.05, 0.14 | 5.85, 1.04 |
| all | 1.83, 0.07 | 2.10, 0.11 | 3.03, 0.14 | 5.81, 1.02 |

The times below are CPU times of whole searches that shared one core, so that both saw the same load.

| change | its own effect | verdict |
| --- | --- | --- |
| `step`: mask the edges before any row is made, with the lanes' cache of a whole block (7875a4a) | ×0.89 to ×0.91 on `sliding-step-100m`, ×0.83 to ×0.85 on `sliding-skewed`; ×0.89 to ×0.97 with the exact table that the depth step had before | kept |
| Load depth d − 1 into a 128 KiB filter just before it is needed, and no longer into the depth step's (7875a4a) | ×0.90 to ×0.92, and ×0.88 to ×0.91 on `parking-slide-70m` | kept; loading further ahead was slower |
| `piece` and `slide`: the lookups alone | ×1.06 to ×1.08 | not kept |
| Over 256 cells, `step`: test each step against a second board with the back move | ×0.94 on `untuned-sliding-20x20`, but ×1.33 on `untuned-sliding-32x32` | replaced |
| The same with bounding boxes, which reject a whole piece first (aa576fb) | ×0.69 and ×0.74 | kept |
| Also order the moves within a class (aa576fb) | ×0.61 and ×1.08; 15.1 successors become 2.6 on the first | kept |
| Also `slide` (449ec8a), on the same two boards | ×0.71 and ×0.89 | kept |

With the rule for `step`, the generator takes about a fifth longer and the depth step a quarter less.

## `slide` and `piece` on bitboards

**Problem.** `sliding-piece-2g` missed its target by 10%, and `sliding-slide-30m` was 7% slower than
`sliding-piece-150m`. Neither metric omitted anything.

**Method.** From here on, a ratio is the CPU time of a whole `search_benchmark` run over that of the version
without the change. Both ran at the same time on one CPU of a busy Zen 5 machine, which repeats within 1 to 2%. A
pair is AVX2 / AVX-512. Every variant gave the expected histogram or, for a design without one, the same position count.

A scalar model counted first, per position of the first depth with over 150,000:

| | `sliding-slide-30m` | `sliding-piece-2g` | `sliding-piece-150m` |
| --- | ---: | ---: | ---: |
| legal moves | 5.49 | 5.65 | 5.33 |
| of these, single steps | 4.88 | 4.44 | 4.18 |
| left after the lookups in depth d − 1 | 3.61 | 4.03 | 3.75 |
| and one order for commuting moves | 2.60 | 3.27 | 3.07 |
| or no second move of a piece or axis | 3.13 | 3.17 | 2.91 |
| both | 2.22 | 2.50 | 2.29 |

The difficulty is that a piece whose first step commutes with the back move may reach its cells with the second.

**Regions (f674a97, removed).** The cells that one move of a rectangle enters are connected, so they lie in one
region of the empty cells. After a back move, the other regions are treated as covered, and the rest of the
generator stays as it is. A move is then either generated or disjoint from the back move, so the proof holds.

**Edges (e53d3b3 for both metrics; b78b9f7, kept, for `slide` only).** Single steps use the `step` metric's
edges and its rule. Two shifts find the pieces that have a longer move. Only those get a flood fill, and a longer move is never omitted.

| design | metric | regions | edges, nothing omitted | edges |
| --- | --- | --- | --- | --- |
| `sliding-slide-30m` | slide | 1.03 / 1.02 | 0.96 / 0.98 | 1.00 / 1.06 |
| `untuned-sliding-7x6` | slide | 0.97 / 0.98 | 0.94 / 0.97 | 0.89 / 0.96 |
| `sliding-piece-150m` | piece | 1.09 / 1.09 | 1.00 / 1.02 | 1.08 / 1.12 |
| `untuned-sliding-6x7` | piece | 1.05 / 1.09 | 1.00 / 1.01 | 1.05 / 1.13 |
| `untuned-sliding-ten-empty` | piece | 1.01 / 1.04 | 1.00 / 1.02 | 1.08 / 1.13 |

With regions, `sliding-piece-150m` passes 2.96 successors to the depth step instead of 4.86. But the lookups add 9% to
the search and the regions 7%, while the depth step saves 6%: its filter had dropped most of those successors for one
lookup each. **So `piece` is unchanged.** Batches of 2,048 keys cost 1 to 2%, and another threshold for sparse classes did nothing.

The kept version also omits the steps of the constant classes and of most shapes that are not rectangles. Those are the
moves that leave the block. A constant class has one pass for all its moves; two passes were equal, or 6% faster with
ten empty cells. The last columns are from an idle Zen 3 machine (AVX2), three or nine alternating runs:

| under `slide` | successors | leave the block | Zen 5 | 6b78de4, s | b78b9f7, s |
| --- | --- | --- | --- | --- | --- |
| `sliding-slide-30m` | 5.14 to 2.55 | 0.14 to 0.06 | 0.95 / 1.03 | 2.37 (2.19–2.99) | 2.18 (2.06–2.25) |
| `untuned-sliding-7x6` | 6.00 to 2.86 | 0.26 to 0.10 | 0.86 / 0.94 | 6.19 (5.80–6.54) | 5.21 (4.87–5.36) |
| `sliding-piece-150m` | 4.36 to 2.16 | 0.18 to 0.09 | 1.01 / 1.04 | 11.0 (10.6–11.5) | 10.2 (10.1–10.3) |
| `untuned-sliding-many-classes` | 4.54 to 2.55 | 0.17 to 0.09 | 1.02 / 1.09 | 5.27 (5.18–5.30) | 5.28 (5.09–5.31) |
| `untuned-sliding-ten-empty` | 13.1 to 7.7 | 1.64 to 0.82 | 0.82 / 0.90 | 1.15 (0.82–1.30) | 0.71 (0.70–0.95) |

**With AVX-512, three of the five are 3 to 9% slower.** I kept it because it halves the candidates, which a cluster sends.

In those runs `sliding-slide-30m` reached 14.3 M positions/s and `sliding-piece-150m` 15.1, so **it is still 5% slower**.
That is a property of the design, which has two bitmap classes: under `piece` it reaches 13.4, and the other design
under `slide` 15.8.

Wrong guess: I expected whole rays per piece to beat the flood fill. By instruction count they would save 3%, so I did
not build them. Nine in ten slides are single steps, and it pays more to give those no row per piece at all.

## No second move of the same piece

If a piece has a back move to o, each of its other moves ends one move from o, so not at depth d + 1. The same holds for
a car under `slide`. 5acf897 (removed) drops those moves after the lookups, in a scalar pass over the rows.

| | successors | time |
| --- | --- | --- |
| `parking-slide-70m` | 3.54 to 2.70 | 1.15 / 1.21 |
| `untuned-parking-9x9` | 2.28 to 1.55 | 1.20 / 1.22 |
| `sliding-piece-150m`, including the lookups | 4.86 to 2.75 | 1.27 / 1.34 |
| `untuned-sliding-ten-empty`, the same | 20.7 to 12.1 | 1.25 / 1.38 |

At most 3% fewer successors leave the block. A back move is found only if its piece moves within the block, where the
other moves cost one lookup each.

## One record per lane

Positions that differ only in one lane, and are one move from each other, have the same successors in that lane.
9b2dca9 (removed) forms a record of the key without the lane's field and the set of those states. It expands the lane only
if a cache of 8,192 records has not seen it at this depth. Nothing is lost: the successors of a skipped lane are those of
the earlier position, and that position itself.

| | successors | leave the block | time |
| --- | --- | --- | --- |
| `parking-slide-70m` | 3.54 to 3.44 | 0.36 to 0.37 | 1.17 / 1.27 |
| `untuned-parking-9x9` | 2.28 to 2.32 | 0.08 to 0.16 | 1.34 / 1.38 |
| `untuned-parking-12x12` | 3.97 to 3.94 | 0.16 | 1.35 / 1.33 |

A skipped lane hides its back move, so fewer commuting moves are omitted. Records cannot shorten messages either: the states of a
top lane have different owners. `PruningTest` passed with this prototype and with the previous one.

## Used-move bits

With one empty cell no two moves commute, and half of all successors lead back. 31e6e12 (removed) is a frontier search for
`search_benchmark`. Each key has four more bits, one per direction that leads to depth d − 1, and duplicates are merged
by OR. In a bipartite graph every such neighbor has set its bit, so the other moves are exactly those to depth d + 1. It
needs no filter, no subtraction and no earlier depth. A test compared its histograms with the depth step's.

| against [bit planes](bit-planes.md) alone | time | successors | leave the block | their bytes per position | stored bytes per key |
| --- | --- | --- | --- | --- | --- |
| 3×4 tiles | 0.76 / 0.73 | 2.83 to 1.42 | 0.55 to 0.27 | 1.29 to 0.83 | 2.14 to 2.66 |
| 2×6 tiles | 0.82 / 0.79 | 2.67 to 1.33 | 0.36 to 0.17 | 0.87 to 0.53 | 2.20 to 2.71 |

**It wins on tiles and is not kept.** Four bits identify a move only if a position has one step per direction, so the other
puzzles would need the present step beside it. The trace, the range bounds and the splitting of runs would have to mask the
bits, and a search from several goals has no parity. The prototype also does not write the admitted keys, which the trace needs.

[Bitmap records](bitmap-records.md) have their own entry.

## The order of each generator

| generator | metrics | order of moves |
| --- | --- | --- |
| lanes | all | by group, the least significant first |
| bitboards | `step`, and the single steps of `slide` | by class, the least significant first |
| bit-sliced | all | by class; then for identical pieces by descending destination anchor |

`tile_generator.cc` has a rule of its own: the moves along one row or column lead to mutual neighbors, so it omits all if one is in the filter.

The bit-sliced generator counts all cells that the piece of r can enter: in its direction under `slide`, and anywhere under `piece`.
An identical piece can pass the anchor of r's source, and so precede its reverse, only by a step down from that row or
the one above. A move with such a step is not omitted.

## The rule and its proof

While it expands depth d, the search loads the nearby positions of depth d − 1 into a filter that may
forget a key but never invents one, and passes it to `MoveGenerator::set_previous_depth`. A generator
handles its moves in a fixed order, and drops each successor that it finds in the filter. The first
such move of a position q is its *back move* r. After that, it omits a move m of another piece if the
reverse of r precedes m in that order, and m enters no cell which r enters.

**No position is lost, and none changes depth.** Let p have depth d + 1. Among the moves from depth d to
p, let m, from q, be one that no other precedes. Suppose that m is omitted.

1. Then q has a back move r to a position o of depth d − 1, whose reverse precedes m.
2. The two moves are of different pieces, both are legal in q, and they enter disjoint cells. So each is
   still legal after the other, and so is its reverse.
3. Let s be o after m. It is one move from o and one move from p, so its depth is d.
4. The reverse of r leads from s to p and precedes m. That contradicts the choice of m.

So every position of depth d + 1 is generated. The argument holds for any subset of depth d − 1 and
for any number of positions at depth 0. A generator that is given no previous
depth returns every neighbor, which the solution trace relies on.

`tests/move_generation` compares every generator with the reference solver, for each SIMD target of the CPU, and checks this depth by depth.
