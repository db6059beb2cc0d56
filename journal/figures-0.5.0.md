# Figures of release 0.5.0 on one machine

Virtual machines with 32 vCPUs of an AMD EPYC (family 25, AVX2) that ran nothing else, on shared hosts. The programs alternated: 3d330d0c, release 0.4.1 (8bf26e2),
release 0.4.0 (c981406) and the first complete version (1cb62d5). Rows with † are from d55378cf; the commits between the two change mostly recovery.
Each result was compared with the expected one, and its solution replayed.

## `neroli solve --force`

Each run's seconds, then the median CPU seconds of the machine and the median peak MiB.

| workload | 0.5.0 | 0.4.1 | first version |
| --- | --- | --- | --- |
| `tray-2-2-piece` | 1.81, 1.38, 1.64; 30; 609 | 3.81, 3.96, 3.88; 87; 978 | 7.67, 7.79, 7.97; 214; 670 |
| `sliding-step-2g` | 2.13, 2.19, 2.04; 42; 700 | 3.74, 3.61, 3.49; 72; 1,192 | 12.2, 11.2, 11.6; 335; 963 |
| `sliding-piece-2g` | 5.48, 4.93, 5.00; 123; 1,220 | 8.59, 7.96, 7.96; 131; 2,500 | 11.0, 10.3, 9.98; 309; 1,089 |
| `parking-slide-140g` | 4.34, 3.94, 4.03; 89; 3,577 | 4.02, 4.18, 4.01; 87; 3,647 | not run |
| `sliding-step-40g` | 28.7, 26.3, 24.7; 707; 5,274 | 38.5, 40.1, 36.3; 1,040; 11,571 | not run |
| The same, 4 nodes of 8 threads | 34.8, 31.6, 31.0; 807; 1,921 | | |
| The same, 32 nodes of 1 thread | 40.8, 39.4, 36.5; 961; 523 | | |
| `orchard-step` † | 30.3, 29.0, 27.3; 795; 8,677 | 54.8, 49.9, 50.2; 1,390; 23,185 | not run |
| `gatehouse-slide` †, which spilled 9.8 GiB | 293; 7,460; 84,067 | not run | not run |

The two ratios to one node, 1.20 and 1.50, are at their limits of 1.2 and 1.5; single rounds gave up to 1.26 and 1.50. The aims were 1.05 and 1.2.

In an earlier series, the host withheld a fifth as much processor time as the runs used. The first four workloads were therefore repeated above.

| disturbed | 0.5.0 | 0.4.1 | first version |
| --- | --- | --- | --- |
| `tray-2-2-piece` | 2.15, 1.61, 1.83 | 4.67, 4.03, 4.78 | 9.02, 9.39, 9.12 |
| `sliding-step-2g` | 3.47, 2.90, 2.93 | 6.82, 5.03, 3.92 | 21.0, 14.6, 14.1 |
| `sliding-piece-2g` | 8.32, 6.79, 9.54 | 11.1, 11.0, 9.73 | 14.3, 15.4, 17.2 |
| `parking-slide-140g` | 5.19, 5.27, 6.07 | 6.31, 7.27, 8.20 | |
| `parking-slide-2g` | 1.21, 0.92, 0.59; 9.0; 540 | 1.27, 1.48, 0.59; 8.9; 574 | 12.2, 10.6, 7.89; 234; 1,514 |
| `tiles-2x7-44g` | 8.94, 6.70, 8.27; 180; 5,087 | 66.8, 60.2, 50.3; 1,420; 26,860 | |
| Huarong Dao on a running node: ms, each the median of 30 jobs | 7.8, 8.1, 7.8; 22 MiB | 8.3, 7.5, 7.4; 22 MiB | 6.8, 6.1, 6.0; 16 MiB |

## Rooflines

The [bound of matrices](matrix-kernel.md#roofline), about 2 ns per position, was counted for one tray with AVX-512, and is not counted again for each design. The trays take 5 to 29 times that,
with the engine, the conversion and the tables. `parking-slide-2g` expands 7.8 million labels in 1,150 ns each, against a [bound](lane-labels.md) of 180.

## Small jobs beside three large ones

`bench/failures small-jobs --workload sliding-step-40g --threads 3 --memory 8GiB`: 200 requests, median / 99th percentile / maximum in ms. The goals for the percentile are 80 and 140.

| version | undisturbed | through the loss of a node |
| --- | --- | --- |
| 0.5.0 | 15/35/53, 15/33/40, 15/42/50 | 14/72/169, 16/98/171, 16/139/221 |
| 0.4.1 | 12/52/106, 14/35/40, 14/45/53 | 16/203/285, 18/158/168, 18/181/273 |
| 0.5.0, while the cluster of the next row ran on other cores and the same disk | 19/193/217, 18/331/388, 17/121/165 | 23/345/394, 21/298/433, 23/344/545 |
| 0.4.1, then | 16/252/295, 16/357/440, 16/141/195 | 25/379/457, 19/322/388, 23/412/473 |

The last two rows miss the goals. The shared disk is the likely cause, which was not verified.

## Failures and bounded searches †

The first four rows ran at the same time, on separate cores. Climb Pro 24 was not run again.

| measurement | time over that of the remaining nodes | goal |
| --- | --- | --- |
| `slow-node` | 1.07, 1.11, 1.06 | 1.05, missed |
| `replace-workers`, 5 s | 0.99, 1.08, 0.99 | 0.9, missed |
| `replace-workers`, 2 s | 0.98, 0.90, 0.99 | 1.1 |
| `lose-workers` | 0.56, 0.51, 0.46 | 0.6 |
| `lose-node`, `orchard-step` | 1.05, 1.22, 1.23 | 1.1, missed |

Korf's 1 took 0.30, 0.30 and 0.26 s, his 88 0.96, 0.89 and 1.01, the 12×12 lot 1.54, 1.55 and 1.65, and Shark 1.72, 1.73 and 1.60.

## `bench/compare`

Against 0.4.0, the geometric means are 0.88 for time and 0.75 for memory; against 0.4.1, 0.73 and 0.74. Eight cases exceed 1.1 times the time of 0.4.0.
[The causes](slowdown-against-0.4.0.md) of those over HTTP are a claim, a further sync, the verification of the result, digests and checkpoints. The two with `--solution-only` were at
1.06 and 1.03 in an earlier run, and were not profiled. Nor were `sliding-deep` and `untuned-parking-step` on three nodes, the only case over 1.1 against 0.4.1.

Time ratios, with 0.5.0's median and worst seconds from the run against 0.4.0. A case is `solve` on one node with two threads, unless it says otherwise; SO is `--solution-only`.

| case | over 0.4.0 | over 0.4.1 | seconds | worst |
| --- | ---: | ---: | ---: | ---: |
| `small-parking` http 3x1 | 1.42 | 0.93 | 0.0068 | 0.0074 |
| `untuned-parking-step` http 3x1 | 1.37 | 1.23 | 0.157 | 0.163 |
| `parking-slide-2g` http 3x1 | 1.23 | 0.89 | 3.89 | 3.89 |
| `sliding-deep` http 3x1 | 1.21 | 0.94 | 0.032 | 0.034 |
| `small-huarong-dao-step` http | 1.19 | 1.06 | 0.0107 | 0.0114 |
| `untuned-parking-9x9` http | 1.16 | 1.01 | 0.048 | 0.050 |
| `kuroko-dairu` SO | 1.16 | 1.05 | 2.24 | 2.27 |
| `parking-slide-2g` SO | 1.12 | 0.97 | 0.253 | 0.286 |
| `small-parking*2000` 3x1 | 1.09 | 1.06 | 1.65 | 1.75 |
| `parking-deep` | 1.07 | 0.92 | 0.223 | 0.225 |
| `untuned-sliding-4x8` http | 1.07 | 1.01 | 2.87 | 2.91 |
| `small-over-128-bits` http | 1.07 | 1.02 | 0.125 | 0.130 |
| `kuroko-dairu` | 1.04 | 0.99 | 3.37 | 3.47 |
| `untuned-sliding-6x6` | 1.01 | 0.94 | 20.5 | 21.3 |
| `sliding-gate-step` | 1.01 | 0.86 | 0.273 | 0.306 |
| `parking-slide-2g` | 1.00 | 0.95 | 3.52 | 4.00 |
| `henderson-7x7` SO | 1.00 | 0.94 | 19.2 | 19.6 |
| `tray-2-3-slide` | 0.99 | 0.73 | 17.9 | 18.2 |
| `tray-1-2-piece` | 0.99 | 0.18 | 10.4 | 10.9 |
| `untuned-sliding-10x9` http 3x1 | 0.98 | 0.97 | 9.42 | 9.49 |
| `untuned-sliding-7x6` 4x1 | 0.98 | 0.95 | 2.63 | 2.71 |
| `mini-climb-pro` | 0.98 | 0.92 | 4.14 | 4.19 |
| `untuned-sliding-one-empty` http | 0.98 | 1.05 | 0.353 | 0.358 |
| `sliding-step-100m` http 3x1 | 0.98 | 0.97 | 3.05 | 3.07 |
| `tray-3-1-step` | 0.98 | 0.40 | 14.6 | 16.3 |
| `untuned-sliding-8x11` | 0.96 | 0.95 | 12.5 | 12.5 |
| `untuned-sliding-wide-key` | 0.95 | 0.99 | 7.81 | 8.67 |
| `tray-1-1-step` | 0.95 | 0.90 | 13.6 | 14.3 |
| `henderson-7x7` | 0.95 | 0.97 | 19.9 | 19.9 |
| `untuned-sliding-many-classes` http | 0.95 | 0.96 | 3.66 | 3.86 |
| `untuned-parking-8x10` 4x1 | 0.94 | 0.86 | 0.317 | 0.330 |
| `untuned-sliding-32x32` | 0.94 | 0.92 | 1.19 | 1.21 |
| `tray-2-1-step` | 0.93 | 0.35 | 10.1 | 10.6 |
| `tray-3-2-piece` | 0.92 | 0.96 | 8.73 | 10.4 |
| `tray-2-0-piece` | 0.92 | 0.86 | 32.3 | 35.7 |
| `sliding-piece-150m` | 0.91 | 0.97 | 7.36 | 7.78 |
| `tray-3-0-piece` | 0.90 | 0.91 | 12.2 | 12.8 |
| `sliding-piece-2g` SO | 0.90 | 0.75 | 0.091 | 0.094 |
| `tray-1-0-piece` | 0.89 | 0.95 | 6.20 | 6.23 |
| `mini-climb-pro` SO | 0.89 | 0.96 | 2.57 | 2.57 |
| `sliding-slide-30m` http | 0.87 | 0.97 | 1.57 | 1.61 |
| `tray-2-2-piece` | 0.87 | 0.30 | 10.7 | 12.2 |
| `sliding-skewed` | 0.86 | 0.97 | 5.50 | 5.66 |
| `small-huarong-dao-piece` | 0.86 | 0.65 | 0.044 | 0.045 |
| `tray-2-2-piece` http 3x1 | 0.83 | 0.32 | 10.1 | 10.5 |
| `distinct-two-empty` | 0.83 | 0.91 | 1.37 | 1.65 |
| `small-huarong-dao-piece` SO | 0.82 | 0.65 | 0.042 | 0.042 |
| `untuned-parking-12x12` | 0.81 | 0.60 | 0.044 | 0.048 |
| `distinct-block` http 3x1 | 0.75 | 0.69 | 0.622 | 0.666 |
| `small-gates` 4x1 | 0.74 | 0.65 | 0.070 | 0.071 |
| `greyhound-bus` | 0.73 | 0.26 | 11.1 | 12.0 |
| `sliding-piece-2g` | 0.71 | 0.83 | 42.3 | 50.9 |
| `tray-2-1-step` 4x1 | 0.69 | 0.33 | 6.07 | 6.91 |
| `sliding-step-2g` | 0.63 | 0.56 | 17.2 | 17.9 |
| `sliding-step-40g` SO | 0.49 | 0.50 | 10.2 | 10.3 |
| `sliding-step-2g` http 3x1 | 0.48 | 0.49 | 11.4 | 15.7 |
| `distinct-mixed` | 0.48 | 0.49 | 14.7 | 15.4 |
| `tray-3-1-step` SO | 0.06 | 0.06 | 2.31 | 2.47 |
