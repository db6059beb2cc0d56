# The engine's overhead on one machine

**Problem.** `sliding-step-2g` took 11 s on 32 cores, against a target of 7 s, and 32 cores gave only 17
times the rate of one. [The figures of 0.3.0](figures-0.3.0-one-machine.md#method) describe the idle and the busy machine.

## Where the time goes

Wrong guess: I expected the loss in task hand-off, page faults and the allocator. A system-wide profile on
the idle machine (db20d2b) shows the compute threads running for 94 to 95% of the job. In a profile of
`parking-slide-2g` on the busy one, the event thread has 0.7% of the CPU time and the workers' system
time 3.6%.

Most of the loss is the machine's. With 32 independent one-core processes, each ran at 68% and 72% of the
rate of one alone, in two benchmarks.

On one core, the product took 1.02 times the CPU time of `search_benchmark` on `sliding-step-100m` and 1.07
times on `parking-slide-70m` (medians of five alternating pairs on the busy machine; single pairs range
from 0.92 to 1.58). Parking has 0.1 to 0.2 s more system time.

## Serial work between depths

CPU seconds of the event thread while no task runs, for `sliding-step-2g` with 32 threads on the busy
machine. One run each; the changes are cumulative.

| change | tasks | planning | freeing runs | peak MiB |
| --- | ---: | ---: | ---: | ---: |
| before (8af589f) | 29,450 | 0.49 | 0.27 | 1,083 |
| a task owns its input runs, and frees them on its worker (d97717a) | 29,457 | 0.52 | 0.00 | 996 |
| the smallest task is 1/40 of a worker's load; tasks take 3/4, not 1/2, of a worker's remaining share (673ccb1) | 19,035 | 0.40 | 0.00 | 979 |
| a run inside one task is assigned by its bounds (d97717a) | 19,065 | 0.38 | 0.00 | |

That halves the serial work, but **the wall time on the idle machine did not change beyond the noise**:

| three alternating runs, s | `sliding-step-2g` | `parking-slide-2g` |
| --- | --- | --- |
| before | 9.31 to 9.47 | 6.25 to 6.40 |
| task sizes alone | 9.29 to 9.54 | 6.25 to 6.54 |
| all three | 9.15 to 9.41 | 6.29 to 6.57 |
| all three, compiled with clang 19 | 8.87 to 9.08 | 5.70 to 6.18 |

The gain is memory: 980 to 891 MiB and 1,496 to 1,296 MiB. clang is 3 to 4% faster in the median. It was
not adopted, because the release build and the cluster measurements use g++.

## Constants that were not changed

One run each, in this order, on the idle machine at e3edde2. The host's contention fell during the
series, so the last rows are flattered: the 3/4 share above came from here and gained nothing.

| setting | `sliding-step-2g`, s | `parking-slide-2g`, s |
| --- | ---: | ---: |
| defaults | 10.98 | 7.63 |
| blocks of 16 Ki words, not 32 Ki, for the 512 KiB L2 | 11.70 | 7.53 |
| blocks of 8 Ki words | 11.22 | 7.21 |
| 64 Ki cross-block successors per sort, not 256 Ki | 11.45 | 7.40 |
| tasks of at least 100,000 keys, not 24,000 | 10.61 | 7.39 |
| tasks take 4/5 of the remaining share | 10.65 | 7.00 |
| tasks of at most 8 M keys, not 2 M | 10.25 | 6.85 |

The last one deserves an alternating test. It was left out because a task's successors are sent when it
ends, and the effect of that on a cluster is not measured.

## After the faster kernels

At db94095, three rounds of all settings on the idle machine, whose speed rose by 15% during them. Each entry is
the median, with the peak memory in MiB:

| setting | `sliding-step-2g`, s | `sliding-piece-2g`, s | `parking-slide-2g`, s |
| --- | --- | --- | --- |
| defaults | 5.90 (573) | 7.56 (924) | 6.08 (1,224) |
| tasks of at most 8 M keys | 6.02 (646) | 7.47 (1,054) | 5.80 (1,310) |
| tasks of at least 100,000 keys | 5.80 (583) | 7.35 (964) | 5.82 (1,225) |
| blocks of 24 Ki words, not 48 Ki | 5.53 (574) | 7.35 (979) | 5.73 (1,203) |
| blocks of 96 Ki words | 5.86 (575) | 7.17 (907) | 5.69 (1,267) |
| filters of twice the size | 5.43 (578) | 7.20 (919) | 5.79 (1,228) |
| 64 Ki cross-block successors per sort, not 256 Ki | 5.58 (553) | 7.17 (800) | 5.62 (1,035) |

The times follow the order of the runs, so no setting differs beyond the noise, and large tasks were a wrong
guess: they only cost memory. Smaller sorts save up to 15% of it. They also make more runs, which a cluster
pays for, so 09d3f53 takes 128 Ki.

- Planning takes the event thread about 0.2 s per job, 3% of it. Reading a load profile's samples in a loop of
  their own saves 20 to 40 ms (eb523a1). A branch-free sort of the samples, and scanning a candidate run's index
  instead of searching it, save nothing.
- clang 19 is now between 3% slower and 3% faster than g++ 12, by workload, so the build keeps g++.
- With 24 one-thread nodes, the profile of `sliding-step-2g` at af1c36a had the same shape as on one node. Reading
  slices and planning blocks took about 1% of it, and the threads for the network and files 11%. So the cost per
  range and per run was left alone.

## Memory limits

No run exceeded `--memory` (one run each, 5e011d2):

| workload | nodes × threads | limit, MiB | peak, MiB |
| --- | --- | ---: | ---: |
| `parking-slide-2g` | 4 × 2 | 128 | 96 |
| `parking-slide-2g` | 1 × 16 | 512 | 361 |
| `sliding-step-2g` | 1 × 8 | 128 | 103 |
| `untuned-sliding-wide-key` | 2 × 4 | 64 | 43 |

## What limits the parallel efficiency

**The vCPUs share physical cores.** Two loops without memory accesses ran on the first n vCPUs of the idle machine.
Each figure is the rate per vCPU over that of one alone, in two runs:

| vCPUs | 4 | 8 | 16 | 24 | 32 |
| --- | --- | --- | --- | --- | --- |
| a chain of dependent multiplications | 99% | 99% | 99% | 99% | 98% |
| independent vector additions | 88, 98% | 78, 84% | 63, 66% | 65, 66% | 62, 65% |

So the clock rate holds, and the execution units are shared, which is simultaneous multithreading. The guest sees one
thread per core, and no vCPU has a fixed sibling: of 62 pairs with vCPU 0, one ran at 51% and the others at 83 to 100%.
Pinning therefore cannot help. Code that fills the vector units gets 62 to 65%, and every instruction saved by a kernel
moves the search toward that figure, not toward 70%.

**The engine's own part is 7%.** With the start and end time of every task of `sliding-piece-2g`, at 41864e4, in
seconds of all 32 workers out of 6.6 (the median of three runs):

| setting | tasks | between depths | start of a depth | end of a depth | thin depths | sum |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| **defaults** | 16,800 | 0.22 | 0.06 | 0.13 | 0.05 | 0.46 |
| tasks take 1/2 of the remaining share, not 3/4 | 21,500 | 0.24 | 0.07 | 0.14 | 0.06 | 0.51 |
| 1/3 of it, and the smallest are half as large | 31,200 | 0.32 | 0.10 | 0.09 | 0.05 | 0.56 |
| 1/2 of it, a third of the samples, tasks from 8,000 keys | 27,200 | 0.25 | 0.15 | 0.15 | 0.02 | 0.57 |

Smaller tasks shorten the end of a depth and lengthen its planning by more. `sliding-step-2g` idles for 0.46 s of 5.2,
and `parking-slide-2g` for 0.31 s of 5.3. Filters of half the size, with or without blocks of half the size, were within
the noise of 3%, so the shared 512 KiB cache is not the limit.

Planning is mostly cache misses: 133,000 runs are assigned to tasks 547,000 times. Letting the worker that writes a run
summarize its index in 32 intervals (3213b4c, removed in da00e2d) took that from 0.14 to 0.10 s, or 0.6% of the job, for up
to 512 bytes per run. Only an overlap of the depths would remove the rest.

## Thin searches

`parking-deep` has 160 positions per depth, and became 10% slower in release 0.2.0. Samples of the compute thread, with
the versions side by side on one CPU, show the cause: at that size, the filter, the merges and the sort of two-word keys
cost more than the exact table did. Sampling neighbors added 3% of a run, because it builds a generator.

| version | compute time, relative |
| --- | ---: |
| `baseline` | 1 |
| 0.2.0 | 1.11 |
| with the [second round](block-filter.md#second-round) of the depth step, and a faster lane generator | 1.01 |
| fewer samples in deep searches; insertion sort for up to 16 wide keys; two merge streams from 64 keys (15e313e) | 0.98 |
