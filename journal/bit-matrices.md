# Bit matrices

Release 0.3.0 generates, sorts and codes a key for each position: about 59 ns under `step`, and 73 to 95 ns under
`piece`. A [matrix](../docs/bit-matrices.md) moves whole rows by OR. How should it apply the moves of its columns, and
those across the cut?

CPU nanoseconds per position, on one core of a loaded machine:

| design | commit | `tray-2-1-step` | `tray-2-2-piece` | `tray-3-0-piece` | 3×4 tiles | a 6×6 design |
| --- | --- | --: | --: | --: | --: | --: |
| A prototype that only counts | | 8.7–10.2 | 11.3–12.9 | 21 | | 45–49 |
| Row panels; other moves per position, pruned by commutation | f3e9b06 | 21.9 | | | 28 | 61 |
| 256-bit panels, transposed tiles, shuffles across the cut | ac6b0c5 | 15.2 | | | | |
| The same with prefetching and goal masks | | 13.1 | 21.7 | 36 | | |
| 512-bit panels, stored as rows only | 5a66745 | 14.8 | 23.5 | | | |
| **Stored as rows and as columns** | 80fa10e | 13.8–15.2 | 17–19 | 20.2 | 11 | 65 |

The last design was kept for its `piece` times. It took 10.6 ns on `tray-1-1-step`. [The kernel](matrix-kernel.md) was
tuned afterwards.

- The first design assumed that 17% of the positions would need a move of their own. It was 28 to 60%.
- With 512-bit rows, a pre-test and other band sizes gained nothing.
- Huge pages, jemalloc and GFNI gained nothing above the noise.
- Choosing the orientation cuts the lines, in millions: `tray-1-1` 10 to 4.6, `tray-3-0` 6.5 to 3.7, `tray-1-0` 10 to
  3.9, `sliding-step-40g` 71 to 65. The wrong transposition is 4 times slower. A word graph takes 5 to 260 ms, so only
  a few are compared.

## Exactness

`simulate_cluster 0 20000 --matrices` found no difference from the reference at 80fa10e; its seeds rotate through the
instruction sets. Seven designs of 53 to 300 million positions that convert in mid-search equaled 0.3.0 in every field:
on 1, 3 and 9 nodes, with `hardest_start`, with spilling, and with `max_positions` at the count. One less failed the job.

## Gains

Against 0.3.0, with the automatic choice, on otherwise idle machines with 32 vCPUs. One-thread searches ran up to 32 side
by side. 0.3.0 ran once per design unless noted, so these are not three alternations.

| measure | commit | gain |
| --- | --- | --- |
| 30 random trays, 20 of them in `workloads/trays/`; median of one thread | d353864 | 5.0 and 5.1 in two runs (0.8 to 11.2). 0.3.0 ran an hour earlier on another machine. |
| The same before the kernel's tuning and the early conversion | 80fa10e | About 3.4 |
| 19 of them with AVX2 on both sides; most slow ones are omitted | a0bb377 | 5.4 (1.0 to 8.2) |
| `sliding-piece-2g` | a0bb377, d353864 | 2.0, 1.7 |
| `climb-15-winter`; `greyhound-bus` | a0bb377 | 1.2; 7.3 |
| `sliding-step-40g`, 32 threads | a0bb377 | 3.2, with 2.0 times the memory |
| `random-28-piece`, 32 threads | d353864 | 7.1, with 1.5 times the memory |
| 3×4 tiles; `distinct-block`; `distinct-wall-domino`, medians of 3 | d353864 | 4.7; 4.4; 1.9 |
| `distinct-two-empty`; `distinct-mixed` | d353864 | 9.0; 1.2 |

| workload | positions | threads | seconds | in 0.3.0 | peak MiB | in 0.3.0 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `trays/random-32-piece` | 1.4 billion | 1 | 21 | 121 | 710 | 356 |
| `sliding-piece-2g` | 2.1 billion | 1 | 98 | 170 | 1,648 | 535 |
| `sliding-step-40g` | 39 billion | 32 | 31 | 99 | 11,342 | 5,763 |
| `trays/random-28-piece` | 38 billion | 32 | 27 | 190 | 27,106 | 18,682 |

d353864 has the more conservative [choice](matrix-choice.md), which converts slowly growing designs late. On a loaded
machine, `sliding-step-2g` with four threads took 8.8 s before it and 14 s after, more than the replay predicted.

Five medium designs that keep positions took 8 to 36% longer than in 0.3.0 with 32 threads, at most 0.2 s, mostly for
the plan. With one thread, eight took 20 to 31% longer in one run. That did not recur with both releases pinned to one
core at the same time, where two of them took 1 to 4% more CPU time.
