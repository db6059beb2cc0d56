# The cost of the fixes after 0.5.0

`bench/compare` of 86f70bb5 against 4934a898, on an otherwise idle machine with 32 cores: 58 cases, alternately, three runs each. Every answer was equal.

| | geometric mean | worst |
| --- | --- | --- |
| time | 0.99 | 1.12 |
| peak memory | 1.00 | 1.05 |

| case above 1.1 | 0.5.0 in s (worst run) | now |
| --- | --- | --- |
| `small-parking` 2,000 times, command line, 3 nodes | 1.76 (1.77) | 1.98 (2.12) |
| `untuned-sliding-4x8`, HTTP, 2 threads | 2.67 (2.85) | 2.97 (3.01) |

Neither was profiled. The first has keyed submissions, whose [claims](claims.md) now hold the whole record. The other ratios range from 0.84 to 1.11,
so the second may be noise.
