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

## Estimated and not built

- **No second move of the same car.** It would remove about one more successor, but needs a second pass
  with a gather, which costs about what the lookup of that successor costs.
- **The same rule on sliding boards.** Single cells make half of the moves, and a third of the others
  enter the cell that the back move needs. That omits about 1.3 of 5 successors, and the cache and lookups
  cost nearly as much as they save. It would about halve the 0.2 successors that leave the block, so it
  is worth building if the network becomes the limit.
- **Bitmap records over the lowest field.** A depth holds 1 to 4% of the positions, so a record for one
  placement of the larger pieces would have only a few bits set.
