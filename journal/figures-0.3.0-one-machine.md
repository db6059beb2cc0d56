# Release 0.3.0 on one machine

These are the figures, targets and misses of the last release that searched only single positions.
[Another entry](figures-0.3.0-cluster.md) covers separate machines.

## Method

[`bench/run`](../docs/benchmark.md) times a job from submission to the final result, with default settings and
durability on. Every run gave the expected counts. A figure is the median of three runs, with their range,
unless its section says otherwise. Versions that are compared ran alternately. The tag `baseline` is the first
complete version. Workloads are in `workloads/`, except `tiles-3x4`, the sliding-tile puzzle with 11 tiles.

| Machine | Hardware (all virtual; g++ 12) | Use |
| --- | --- | --- |
| Idle | 32 vCPUs of an AMD EPYC family 25 (AVX2, 512 KiB L2), 125 GiB, Linux 6.18 | All but the peers and the roofline |
| One-core | 15 otherwise idle machines with 1 vCPU of an AMD EPYC family 26 (AVX-512) and 4 GiB | The peers |
| Busy | 32 vCPUs of an AMD EPYC family 26 (AVX-512, 1 MiB L2), load average 20 to 45 | The roofline, and where named |

The hosts have other tenants. The idle machine's speed varies by up to 35% within minutes, and that of a one-core
machine by a factor of 2, so compare figures only within a table. Commits e2c6432, 1de84e4 and 95fa6c0 have the
same search kernels; they differ in stall detection and in the memory bound of concurrent jobs.

## 32 cores

`bench/run sliding-step-2g`, at 95fa6c0. No change was tuned to the last three designs.

| Workload | Positions | Seconds | `baseline` | Peak MiB (`baseline`) | Target (aim) |
| --- | ---: | --- | --- | --- | --- |
| `sliding-step-2g` | 2,135 M | 5.7 (5.5–5.8) | 11.2 (11.1–11.2) | 581 (975) | 7 s (3): met |
| `sliding-piece-2g` | 2,133 M | 7.3 (7.1–7.5) | 10.9 (10.9–11.1) | 832 (1,095) | 7 s (3): **missed** |
| `parking-slide-2g` | 1,600 M | 5.2 (5.0–5.5) | 7.1 (7.0–7.5) | 1,093 (1,498) | 10 s (5): met |
| `untuned-sliding-6x6` | 621 M | 2.12 (1.96–2.25) | 3.50 (3.24–3.70) | 199 (260) | |
| `untuned-parking-8x10` | 393 M | 1.42 (1.42–1.58) | 3.31 (3.22–3.73) | 393 (950) | |
| `untuned-sliding-8x11` | 189 M | 1.44 (1.40–1.61) | 4.06 (3.96–4.39) | 151 (266) | |

Peak memory is the greatest `VmHWM` of the runs. With `--memory 24GiB`, `sliding-step-40g` (38.8 billion positions)
takes 89 s (84–95) and peaks at 6.3 GiB, at 1de84e4. That meets the target of 150 s (aim: 60 s).

In three pairs of runs, 1de84e4 is 1.06 to 1.09 times as fast as release 0.2.0 (d1fbc6a) on `sliding-step-2g`, 1.02 to
1.07 times on `sliding-piece-2g`, and 1.14 to 1.24 times on `parking-slide-2g`. The first two gains are smaller than the
variation between pairs.

### Parallel efficiency

The efficiency is the one-core time over 32 times the 32-core time of the same series, at e2c6432. Up to six one-core
runs ran side by side.

| Workload | One core, s | 32 cores, s | Efficiency (target: 70%) |
| --- | --- | --- | --- |
| `sliding-step-2g` | 110 (110–112) | 5.9 (5.8–6.3) | 59% (55–60): **missed** |
| `sliding-piece-2g` | 150 (148–151) | 7.7 (7.0–8.4) | 61% (55–68): **missed** |
| `parking-slide-2g` | 107 (106–112) | 5.8 (5.7–6.2) | 57% (54–62): **missed** |
| Control: `sliding-piece-150m` alone, and the median of 32 independent one-core runs | 10.3 (10.0–10.4) | 17.2 (16.8–17.7) | 60% (58–60) |

The control shares no data and has no barrier, so the machine itself gives 60%: its vCPUs
[share physical cores](single-machine.md#what-limits-the-parallel-efficiency). A machine with 32 physical
cores was not measured.

## One core

`taskset -c 16 bench/run sliding-step-100m`, at e2c6432, beside up to five other one-core runs. `sliding-step-100m`
ran nine times. The targets are the [ratios to the peers](#peers); "expected" is the rate that they were estimated to need.

| Workload | Positions | M positions/s | `baseline` | Expected (aim) |
| --- | ---: | --- | --- | --- |
| `tiles-3x4` | 240 M | 23.8 (23.0–24.0) | 14.5 (14.3–14.6) | 16 (30): met |
| `sliding-step-100m` | 105 M | 20.3 (17.4–21.5) | 11.2 (11.1–11.5) | 13 (25): met |
| `sliding-piece-150m` | 162 M | 15.6 (15.5–16.0) | 10.7 (10.1–10.8) | 13 (25): met |
| `sliding-slide-30m` | 31 M | 15.3 (14.1–15.4) | 10.1 (9.1–10.1) | 13 (25): met |
| `sliding-skewed` | 151 M | 19.4 (18.8–20.6) | 10.0 (9.6–10.1) | 13 (25): met |
| `parking-slide-70m` | 69 M | 15.0 (14.9–16.0) | 11.3 (10.8–11.7) | 7 (15): met |

No metric should be slower than `piece`. `step` meets that. `slide` is level with it, with no margin:

- Across workloads, `sliding-slide-30m` **misses** the rate of `sliding-piece-150m` by 2%.
- On the board of `sliding-slide-30m`, `slide` takes 0.98 to 0.99 times the CPU time of `piece` (five pairs, each running
  concurrently on one vCPU of the busy machine). Its sequential runs in [the peer table](#peers) have overlapping ranges
  and a 20% greater median.

### Other designs

These are the `untuned-*` workloads, in the same series. The last column is the time per legal move over that of
`sliding-step-100m` (9.8 ns). Its limit of 3 is met, narrowly by the 10×10 board, which
[reached 3.0 in another series](move-generation.md#untuned-designs). The designs marked new had no influence
on the code; most of the others have since guided or checked a change. `search_benchmark --all-moves` counts legal moves.

| `untuned-` | Positions | Key words | Legal moves per position | M positions/s | Relative cost |
| --- | ---: | ---: | ---: | --- | --- |
| `sliding-10x10` | 28 M | 2 | 4.5 | 7.9 (7.6–8.3) | 2.82 (2.70–2.94) |
| `sliding-12x12` | 29 M | 2 | 8.7 | 5.4 (5.3–5.6) | 2.16 (2.10–2.20) |
| `sliding-locked` | 41 M | 1 | 3.8 | 13.3 (13.1–14.1) | 2.02 (1.90–2.04) |
| `sliding-10x9` | 159 M | 2 | 5.8 | 9.4 (9.3–9.6) | 1.89 (1.85–1.89) |
| `sliding-12x9` | 24 M | 1 | 6.7 | 8.3 (8.3–8.5) | 1.81 (1.78–1.81) |
| `sliding-9x11` | 11 M | 1 | 3.0 | 18.8 (18.6–19.1) | 1.80 (1.77–1.82) |
| `sliding-11x13` | 21 M | 2 | 9.6 | 7.1 (6.6–7.2) | 1.50 (1.48–1.62) |
| `sliding-one-empty` | 9 M | 1 | 2.9 | 23.5 (22.5–23.6) | 1.49 (1.49–1.56) |
| `sliding-18x18` | 6 M | 2 | 16.4 | 4.2 (4.1–4.2) | 1.47 (1.47–1.54) |
| `sliding-wide-key` | 200 M | 1 | 3.8 | 18.2 (17.3–19.2) | 1.47 (1.40–1.55) |
| `sliding-8x11` (new) | 189 M | 2 | 6.9 | 10.5 (9.9–10.5) | 1.40 (1.40–1.48) |
| `sliding-9x9` | 17 M | 2 | 7.5 | 9.9 (9.1–10.4) | 1.38 (1.32–1.51) |
| `sliding-6x6` (new) | 621 M | 1 | 3.8 | 20.1 (18.9–20.3) | 1.35 (1.33–1.43) |
| `sliding-6x7` | 90 M | 1 | 5.5 | 14.3 (13.2–14.7) | 1.30 (1.26–1.40) |
| `sliding-14x14` | 7 M | 2 | 10.4 | 7.8 (6.5–7.9) | 1.26 (1.25–1.51) |
| `sliding-32x32` | 15 M | 1 | 8.0 | 10.4 (8.9–11.2) | 1.23 (1.14–1.43) |
| `sliding-many-classes` | 84 M | 1 | 5.2 | 16.7 (15.9–16.8) | 1.17 (1.16–1.23) |
| `sliding-4x8` | 199 M | 1 | 6.2 | 14.6 (14.5–14.9) | 1.12 (1.10–1.13) |
| `sliding-7x6` | 76 M | 1 | 6.0 | 15.5 (14.4–15.6) | 1.10 (1.09–1.19) |
| `sliding-20x20` | 4 M | 4 | 15.1 | 6.2 (6.0–6.2) | 1.10 (1.09–1.12) |
| `sliding-ten-empty` | 6 M | 1 | 20.7 | 5.3 (5.3–5.4) | 0.92 (0.91–0.93) |
| `sliding-24x26` | 21 M | 2 | 16.9 | 11.0 (10.6–11.1) | 0.55 (0.54–0.57) |
| `parking-8x10` (new) | 393 M | 1 | 18.3 | 15.1 (14.8–15.2) | 0.37 (0.37–0.38) |
| `parking-step` | 27 M | 1 | 12.5 | 22.6 (21.3–22.9) | 0.36 (0.36–0.38) |
| `parking-12x12` | 38 M | 1 | 17.8 | 18.1 (17.5–18.7) | 0.32 (0.31–0.33) |
| `parking-9x9` | 135 M | 1 | 19.4 | 19.5 (19.4–19.9) | 0.27 (0.26–0.27) |

## Latency and clients

`bench/run parking-deep --repeats 5`, three times, at 95fa6c0:

| On a running node | Time | Target |
| --- | --- | --- |
| `parking-deep`, 3,115 depths | 105 ms (94–145) | 500 ms: met |
| `small-huarong-dao-piece` | 7.8 ms (6.0–9.0) | 20 ms: met |

The same jobs through each client, at 1de84e4, with 15 runs of the small one. A command's time includes its process start.

| Client | `small-huarong-dao-piece`, ms | `sliding-step-2g`, s |
| --- | --- | --- |
| HTTP on an open connection (`bench/run`) | 6.5 (5.0–7.7) | 5.4 (4.9–5.7) |
| `neroli solve --config FILE --force` | 16 (15–19) | 5.4 (4.7–5.7) |
| `neroli solve`, which starts and stops a node | 38 (34–45) | 5.1 (4.7–5.9) |

## Peers

On one core, `neroli solve FILE` at 1de84e4 ran before and after each run of a peer. Times are wall times and include
process start. Each instance ran on three one-core machines, and the ratio compares each run of the peer with both of
its neighbors. All position counts agree, and so do the histograms of the two peers that print one.

| Peer | Instance | Peer runs | Peer, s | neroli, s | Ratio | Target |
| --- | --- | ---: | --- | --- | --- | --- |
| lightln2/PuzzleSearch ddd4158 | `tiles-3x4` | 9 | 35 (27–42) | 9.3 (5.6–12.6) | 4.0 (3.0–5.1) | 2: met |
| Xuth/js2 6a37c24 | `sliding-piece-150m` | 3 | 553 (535–631) | 7.3 (6.6–11.3) | 74 (56–83) | 20: met |
| | `sliding-step-100m` | 3 | 421 (384–423) | 4.1 (3.3–5.6) | 104 (68–129) | 20: met |
| | The same in the `piece` metric | | | 5.8 (4.9–7.5) | 69 (51–87) | 20: met |
| | `sliding-slide-30m` | 3 | 109 (107–110) | 2.0 (1.1–2.4) | 54 (44–96) | 20: met |
| | The same in the `piece` metric | | | 1.7 (1.2–2.5) | 66 (43–91) | 20: met |
| | `sliding-skewed` | 3 | 615 (613–780) | 6.4 (4.5–7.6) | 106 (81–135) | 20: met |
| | The same in the `piece` metric | | | 11.6 (8.3–12.2) | 65 (50–74) | 20: met |
| fogleman/rush 3e3b839 | An 8×8 lot, 9.4 M positions | 9 | 52 (34–58) | 0.40 (0.30–0.58) | 124 (79–152) | 35: met |
| | An 8×8 lot, 23.6 M positions | 6 | 140 (124–181) | 1.9 (1.1–2.3) | 80 (60–158) | 35: met |
| | `parking-slide-70m` (busy machine, e2c6432) | 3 | 381 (365–408) | 3.7 (2.9–4.0) | 103 (101–124) | 35: met |

- PuzzleSearch runs its in-memory frontier search. Its GPU path was not measured.
- js2 runs with one thread and an unreachable goal. It has only the `piece` metric, which reaches the same
  positions as the others.
- Of rush, only the first breadth-first pass is timed. It needs 8.1 GiB for `parking-slide-70m`, more than a one-core
  machine has; neroli needs 60 MiB.

## Several nodes on one machine

`bench/run sliding-step-2g --nodes N`. The nodes share the 32 cores.

| Nodes | Commit | Seconds | Bytes per position | Peak MiB per node | Target |
| --- | --- | --- | ---: | ---: | --- |
| 8 | 1de84e4 | 6.6 (6.2–7.2) | 1.54 | 131 | 20 s and 4 bytes: met |
| 4 | 95fa6c0 | 7.0 (6.9–7.6) | 1.47 | 216 | |
| 4, `--memory 128MiB` | 95fa6c0 | 7.5 (7.5–7.9) | 1.50 | 78 | Under the limit and at most 3 times slower: met, 1.1 times |
| 9, six runs | 1de84e4 | 6.7 (6.6–6.9) | 1.53 | 117 | Checkpoints are at most 15% of the run: met, 5 to 7% |
| The same without checkpoints | 1de84e4 | 6.3 (6.3–6.3) | 0.24 | 109 | |

Spill files fit in the page cache here, so a machine that is itself short of memory is limited by its disk. The last
row is a build in which `CheckpointSchedule::is_checkpoint_due` returns false.

## Roofline

Nanoseconds per position in `search_benchmark` at e2c6432, with AVX-512 on one core of the busy machine. Each is the
fastest of 12 runs, or of 5 with `--all-moves`; the slowest took up to 60% longer. The bounds are estimates from
instruction counts, and their links give the cycles and bytes of each stage.

| Stage | Workload | Bound | Measured |
| --- | --- | ---: | ---: |
| [Generation of all successors](move-generation.md#second-version) | `sliding-step-100m` | 6, counted for `sliding-step-40g` | 14.4 |
| Generation that omits two thirds of them | | | 15.5 |
| [Decoding, deduplication, sorting and encoding](block-filter.md#roofline) of the rest | | 5.3 | 14.1 |
| [Generation of all successors](move-generation.md#roofline) | `parking-slide-70m` | 8 | 18.6 |
| Generation that omits four fifths of them | | | 17.1 |
| Decoding, deduplication, sorting and encoding of the rest | | | 22.3 |

Each stage with a bound runs at about 40% of it. The [bit-sliced generator](move-generation.md#bit-sliced-generator)
for boards of over 64 cells reaches under a third of its own. [The journal](single-machine.md) has the engine's overhead.

## The reference solver

`neroli reference workloads/sliding-step-2g.toml` (2.1 billion positions) takes 14 minutes and 4.0 GiB on six threads
of an AMD EPYC.
