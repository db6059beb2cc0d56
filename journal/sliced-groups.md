# Groups in 1,024 keys at once

The [scalar group generator](rule-speed.md) expanded 1.3 to 2.3 million positions per second, where the target was 5. It had 80% of
the time, and tested every piece of every position with unpredictable branches. Trays under `push` were as slow.

## Options

| option | estimate |
| --- | --- |
| One key per vector lane, with bitboards of cells | The Heart puzzle has 6 words per board, and paths of 12 steps or more. |
| The cache of paths as a decision tree, walked by gathers | About 1,000 cycles per position |
| Transposing lists of pieces that have a first step | 300 scalar instructions per position before any flood fill |
| **One bit per key,** with a mask per placement and per zone | Built |

- **Carry.** The groups are few, so a plan lists them: a carrier's kind, and the kinds and offsets of its pieces. Each has a graph of
  translations. One flood fill serves all keys, whatever the group's stop in each, because a key's own zones count as free.
- **Push.** The groups are too many to list. A depth-first search splits a mask at each entered zone, by the placement that covers it.
  A fixed point first removes the pieces that push against a wall, so each branch ends in a group that has a free step.

## Results

CPU seconds of whole `solve` commands with one thread, single runs on a saturated Zen 5. They include about 0.03 s of fixed costs.

| design | positions | before | after |
| --- | --: | --: | --: |
| The Heart puzzle | 1.3M | 1.04 | 0.22 |
| Runaway | 0.23M | 0.15 | 0.06 |
| `sliding-slide-30m` under `push` | first 5M | 2.3 | 0.89 |
| `sliding-piece-150m` under `push` | first 5M | 4.7 | 1.2 |
| `distinct-mixed` under `push` | first 5M | 2.3 | 0.49 |
| 5×5 tiles under `push` | first 1M | 0.71 | 0.27 |
| 28 new random designs with `carry`, before the vector sorted lists | up to 0.7M | 0.30 to 1.9 | 0.13 to 0.64 |
| 24 new random designs under `push` | up to 0.7M | 0.22 to 2.2 | 0.05 to 0.33 |

In `search_benchmark`, the Heart puzzle has 8.7 million positions per second and Runaway 12.3; with AVX2, 6.6 and 11.3.

| change | its own gain |
| --- | --- |
| Removing the nodes of a graph that are implied by their neighbors, or have a detour | The Heart puzzle: a quarter of the conditions' and floods' time |
| Sorted lists of ranks are edited in vectors under `carry` too | Four random designs with identical pieces: 0.42 to 0.58 of the time |
| Always preferring the masks, instead of below 24 operations per piece and key | Within noise, so the limit is 48 |

## What is left

- Writing the successors has a third of the time if pieces are identical. Designs with dozens of moves per position stay under 5
  million positions per second for that reason, and because the step costs about 4 ns per successor.
- The scalar generator remains for keys of over four words, over 2,048 placements, and over 64 pushed pieces. So 255 tiles are no
  faster: a million positions take 5.5 s under `push`, 3.5 s under `piece` and 4.2 s under `step`. Under the last two, sorting, hashing
  and filtering such wide keys have over 40% of the time. They need shorter keys, not another generator.

## Wrong guess

**That a node can be merged into a neighbor whose zones it contains.** Every path through it survives, but the neighbor inherits edges
that no longer test the node's other zones. The Heart puzzle then never ended. A node is removable only if the two ends of each new edge
cover its zones.

## Two types with one name

The generator's `GroupMember` had the name of a type of the forecast. With a sanitizer, the linker chose the other type's copy constructor, and three tests crashed; the optimized tests
passed. The lint now reports a type that two headers define.
