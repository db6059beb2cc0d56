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
| Store the last move, or used-move bits, with each key | Not built. It adds 4 or more bits to about 14 per stored key, and every table, digest and trace would have to mask them. |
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

On bitboards, `piece` and `slide` omit nothing. Their lookups already lose 7%, the rule would omit only
another 0.4 successors on `sliding-piece-150m`, and it could do so only after a move has its row, because
a piece whose first step commutes may reach the back move's cells with its second.

With the rule for `step`, the generator takes about a fifth longer and the depth step a quarter less.

## Estimated and not built

- **No second move of the same piece under `piece`.** `sliding-piece-150m` has 4.86 successors of 3.55
  pieces, so fewer than 1.3 qualify. Finding the back move looks all of them up anyway.
- **No second move of the same car.** It would remove about one more successor, but needs a second pass
  with a gather, which costs about what the lookup of that successor costs.
- **Bitmap records over the lowest field.** A depth holds 1 to 4% of the positions, so a record for one
  placement of the larger pieces would have only a few bits set.
