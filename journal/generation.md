# Generating packs and hints

**Problem.** A 40-card pack took 140 lines of scripts and a second solver. Hints took one job per position.

## The generator

A candidate is a set of pieces, and its score is the move count of its component's hardest start: two searches
with the existing depth step. A mutation starts from a random position of the component, because each has other
empty cells. A Metropolis walk accepts a loss of one move with a fixed probability.

The depth step was expected to be too heavy for components of a few thousand positions. In the profile, the
filter and the move generator lead, and run coding takes about 6%, so no separate hash search was written.

Mean of the best move count of 36 walks on 6×6, each with the work of 10 million positions (about 0.6 s):

| acceptance | position limit | mean | maximum |
| ---: | ---: | ---: | ---: |
| 0 | 20,000 | 32.9 | 47 |
| 0.4 | 20,000 | 35.2 | 47 |
| 0.6 | 20,000 | 37.4 | 51 |
| 0.75 | 20,000 | 32.3 | 49 |
| 0.6 | 5,000 | 36.9 | 47 |
| **0.6** | **10,000** | 37.5 | 51 |
| 0.6 | 100,000 | 35.8 | 48 |

Each card aims at its own share of the range, and accepts less after the work of 20 million positions. Half that
work took 9.4 CPU seconds for a pack, and left fewer cards near 40 moves.

| 40 lots of 6×6 with 20 to 40 moves | CPU seconds | wall time |
| --- | ---: | --- |
| neroli, seeds 1 to 3 | 15.1 to 19.6 | 2.3 to 2.6 s on 32 cores at a load of 29 |
| fogleman/rush `3e3b839`, one run | 1,345 | one core |

The peer ran `Generate(100000)` as its own command does, without the images. Of its 43 boards, 40 were in the
range. It also places walls, and does not remove needless cars.

**Failures.** The first minimization ran a whole analysis after each removal, with a limit of 200,000 positions.
It now removes cars in passes, up to 2 million positions, and postpones a car whose search is too large. Six
lots then take 0.8 CPU seconds on 7×7, 9 on 8×8 and 34 on 9×9. On 10×10, 84 seconds gave none, so the limit is 9.

From Huarong Dao, 2 s on 4 threads reach 138 moves.

## Hints

A search from the goals gives the distances. Each position is expanded once more, alone, to find its smallest
neighbor in the previous depth. The three packs above have 161,000 to 187,000 positions, and took 1.2 to 1.5 s on
one thread, so nothing was parallelized.

At first all identical pieces were labelled in reading order. Vertical cars then exchange labels as they slide,
and an app for parking lots would have to rename them. Pieces with one axis now keep their labels.
