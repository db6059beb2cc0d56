# The overhead of small jobs

**Problem.** Small and medium jobs on one node had become up to 20% slower than in 0.3.0, and `henderson-7x7` needed
several times its memory.

**Method.** The machine was busy, and alternating runs varied by more than the differences. So the programs ran at the
same time on one CPU, with one search thread each, and were compared by CPU time. That repeats within about 8%.
Callgrind counted a node's instructions, and `perf record -e page-faults` located the memory.

## Plans that could not be used

A sliding search built a matrix plan at each doubling of its count, and only then asked whether the rest of the search
would repay it. The histogram alone often shows that no plan can, so that test now comes first.

| CPU seconds of `solve` | 0.3.0 | before | after |
| --- | ---: | ---: | ---: |
| `henderson-7x7` (one run) | 23.3 | 25.2 | 22.7 |
| its peak memory with three threads, in MiB | 111 | 388 | 126 |
| the same with one thread | 57 | 379 | 118 |
| The Diabolical Box | 0.137 | 0.164 | 0.138 |
| Impassable Gate | 0.470 | 0.508 | 0.504 |
| `sliding-slide-30m` (one run) | 2.64 | 2.72 | 2.73 |
| `parking-deep` | 0.170 | 0.185 | 0.186 |
| 660 parking lots | 1.14 | 1.21 | 1.21 |

## What remains

| cost | share of the job |
| --- | --- |
| Plans of a search that grows fast enough for matrices, but keeps positions | 3% of Impassable Gate |
| The forecast's placement count, once after 0.5 s | 1.6% of Impassable Gate |
| The prefix hash of [wide keys](wide-keys.md), in small batches | 1.5% of `parking-deep` |
| The moves are derived twice: for the [proven solution](proven-solution.md) and for the result | 1 to 2% of `parking-deep` |
| The first choice of a representation, which plans the lanes again | 2% of the pack |
| The card notation, the further round and the further digests | about 1% of the pack each, or less |

With 1,000 goals, the 2×5 tile puzzle takes 0.18 s, against 0.81 s in 0.3.0. Of the instructions that the goals add, 38%
test them, and 33% deserialize the puzzle three times.

## No gain, and wrong guesses

- A move's JSON object without an initializer list takes a ninth of the instructions. That is 1% of a job's, and too
  little to time. It was kept.
- Ending the search for a move's path at its destination saved nothing, and was reverted.
- The trace entries in memory were suspected for `henderson-7x7`. They cause under 4% of its page faults.
- `create_weighted_space` could test for confined pieces instead of planning the lanes, which would save 1% of the pack.
  Lots with long lanes would then lose their weights, so it was not changed.
- Labels still keep `kOlderRole`. The selection of the hardest start reads it, and both forecasts of the frontier's
  growth divide by its count, so releasing it changes the width of a search and its balance.
