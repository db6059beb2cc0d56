# Bitmap records

**Problem.** Positions that differ only in their single cells are adjacent in key order. A record of a common
tag and a bitmap of the low key bits could hold several, and only records would need sorting.

**Experiment.** e29af87 replaces the [filter, sort and merges](block-filter.md) of one-word keys by an exact hash
table of records. Each has a bitmap of known and one of generated keys. The new keys are their difference, and
come out in order once the tags are sorted. 117703f removes it. Every histogram was correct.

Step time in ns per position, AVX-512, two runs of the three variants side by side:

| workload | filter and merges | 64-key records | 512-key records |
| --- | --- | --- | --- |
| `sliding-step-100m` | 17, 19 | 50, 55 | 61, 65 |
| `sliding-piece-150m` | 33, 34 | 87, 90 | 108, 114 |
| `sliding-slide-30m` | 38, 35 | 100, 93 | 141, 125 |
| `parking-slide-70m` | 34, 35 | 67, 70 | 79, 83 |

In the largest depth of each workload:

| workload | keys per 64-key record | per 512-key record | bytes per key as gaps | as 64-key records |
| --- | ---: | ---: | ---: | ---: |
| `sliding-step-100m` | 1.9 | 3.1 | 1.6 | 4.8 |
| `sliding-piece-150m` | 2.1 | 2.9 | 1.8 | 4.6 |
| `parking-slide-70m` | 2.2 | 3.6 | 1.6 | 4.4 |

**Decision.** Records lose by a factor of 2 to 3, in time and in bytes. One depth fills 1 to 3% of a record, and
successors arrive one by one, so each still needs a lookup, which must now be exact. The experiment's table is
scalar code with branches and was not tuned. But records can only remove the merges and two thirds of the sort,
about a third of the step, and an exact lookup [costs half as much again](block-filter.md#probes) as the filter's.

Not built: a generator that moves the single cells of a whole record by masked shifts of its bitmap. It would
remove the lookups of half of the moves, but only for designs with at most nine free cells.
