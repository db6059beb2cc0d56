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
