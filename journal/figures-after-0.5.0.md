# The cost of the fixes after 0.5.0

`bench/compare` against 4934a898, on a virtual machine with 32 cores: 58 cases, alternately, three runs each. Every answer was equal.

| commit | time: geometric mean, worst | peak memory: geometric mean, worst | cases above 1.1 |
| --- | --- | --- | --- |
| 86f70bb5 | 0.99, 1.12 | 1.00, 1.05 | `small-parking` 2,000 times on 3 nodes, `untuned-sliding-4x8` |
| 0ead6011 | 0.97, 1.24 | 1.00, 1.07 | `untuned-sliding-one-empty` and five others, none of them in the first row |

During the second comparison, the machine's cores waited 1,144 s for their host, against 12 s during the first. Its six cases were not repeated.

The first row's two were repeated at 0ead6011, nine times each:

| case | 0.5.0 in s (worst run) | now | ratio |
| --- | --- | --- | --- |
| `small-parking` 2,000 times, command line, 3 nodes | 1.40 (1.58) | 1.53 (1.61) | 1.09 |
| `untuned-sliding-4x8`, HTTP, 2 threads | 2.07 (2.56) | 2.07 (2.34) | 1.00 |

## The pack

It has keyed submissions, whose [claims](claims.md) now hold the whole record. One profile of each program had 17,300 and 18,300 samples. The job store, the event threads and the API's
thread each had about 300 more, and the search 150. No function stands out: the allocator takes a quarter, the job store 6%, JSON 12% and the validation of results 4%. A quarter of the three cores' time is idle,
before the first job and after the last.

The machine had a load of 40 to 60, and equal runs differed by up to 40%. Each figure is the median ratio to 0.5.0 in one series of 5 to 25 alternating runs, so **differences below 5% are not established**.

| program | time over that of 0.5.0 |
| --- | --- |
| Before | 1.05, 1.02 |
| [Claims of three rounds](small-jobs-on-a-grid.md), which is the present one | 1.02, 0.98, 1.02, 0.92, 1.02 |
| The command awaits its last chunk in halves | 1.01, 1.02 |
| That, and results are written every 200 ms instead of 500 | 0.98, 1.03, 0.95, 1.00 |
| The same with 100 ms | 0.98, 1.07, 1.05 |
| With 200 ms, and a first chunk of 250 jobs: 6% less idle time, but 5% more CPU time | 0.99 |
| One allocator arena per thread | 1.04 |
| A free list per thread for blocks of up to 1 KiB, behind `operator new` | 0.97; CPU time 0.96, 0.97 |

None of the last six was kept, and the pack is not shown to be faster than with 0.5.0. Only the free lists gained in every series: glibc keeps 7 blocks per size and thread, and only an
environment variable raises that. They would be an allocator of our own, whose blocks keep pages resident on nodes of 64 MiB, and the allocator takes under 2% of a large search on 499 machines.

## After the changes for speed

`bench/compare` against 0.5.0, with three alternating runs of each of its 58 cases, on 32 otherwise idle virtual cores:

| commit | time, geometric mean | memory | cases over 1.1 |
| --- | --: | --: | --- |
| b313486f | 0.97 | 1.01 | `untuned-parking-step` on 3 nodes 1.18; `parking-deep` 1.13 |
| 3e0ba9bc | 0.99 | 1.03 | `parking-deep` 1.17; the pack of 2,000 jobs 1.12 |

The first and the last of those cases had 1.05 in the other comparison. **`parking-deep` misses the bound of 1.1 in both,** by 30 ms. On another, busy machine, 15 alternating runs had medians of
143 ms with 0.5.0, 148 ms before these changes and 151 ms after them. No function stands out in its profile.
