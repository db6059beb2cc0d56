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

The pack's cost is real, and was not profiled. It has keyed submissions, whose [claims](claims.md) now hold the whole record.
