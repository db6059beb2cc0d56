# Deduplication in blocks

The exact table of this entry was in use until d820ffc. [A lossy filter](block-filter.md) replaced it.

## Problem

The target is 25 million positions per second on one core: 40 ns per position, of which move
generation takes half. The other half must decode three depths, test five successors, and sort and
encode one new position.

All times are from `tests/search_benchmark` on a shared Zen 5 virtual machine at about 3 GHz, whose
speed varied by a factor of 2 to 2.5 with its load. "Busy" marks figures taken under load; compare
those only within a table. Variants ran interleaved or side by side, and stages come from `perf`.

## Roofline

A position of `sliding-step-100m` has 5.03 successors, of which 0.25 leave their block. The limits
count four vector operations per cycle, or two if they are shuffles or 64-bit minimums, and two
cycles for a cache line from L2. The measurement is one idle run.

| stage | keys per position | limit, cycles per key | cache bytes per key | limit, ns | measured, ns |
| --- | --- | --- | --- | --- | --- |
| decode and digest | 3.25 | 0.8 | 18 | 0.9 | 2.3 |
| clear the table | 4.3 | 0.7 | 21 | 1.0 | 1.0 |
| store in the table | 4.1 | 2 | 64 | 2.7 | 4.4 |
| separate cross-block successors | 5.03 | 0.3 | 24 | 0.5 | 1.1 |
| look up | 5.03 | 2 | 64 | 3.4 | 5.0 |
| sort | 1.35 | 4 | 250 | 1.8 | 4.6 |
| encode | 1.25 | 1 | 26 | 0.4 | 1.1 |
| allocation, overflow, planning | | | | | 1.7 |
| total | | | | 10.7 | 21.2 |

The split between storing and looking up is estimated from instruction samples. Main memory sees
about 9 bytes per position, so it is no limit.

## Hash table or sort and merge

Commit 63be6f2 has a step that sorts all in-block successors and subtracts the known depths by a
branch-free merge. Step time in ns per position, busy:

| workload | table | sort and merge |
| --- | --- | --- |
| `sliding-slide-30m` | 36-43 | 84-90 |
| `parking-slide-70m` | 39-44 | 75-80 |

The merge is scalar and takes 42 ns, but a free merge would not win: sorting takes 33 ns, against
27 ns for the table and its smaller sort together.

## The probe

On random keys, a probe that stores to the slot that it has just found took 4.2 ns. One that
rewrites the whole 64-byte bucket, so that no store address depends on a load, took 1.3 ns. That
became the first table (2f3cbbb).

**Wrong guess:** on real successors it took 3.5 to 4.5 ns. The likely cause is that duplicates are
close in time, so that a load often waits for the store before it. The variants were then compared
on recorded blocks (`journal/experiments/` in 63be6f2). Table time in ns per position, busy;
parking still had all 17 successors:

| variant | `sliding-step-100m` | `parking-slide-70m` | 3x4 tiles |
| --- | --- | --- | --- |
| rewrite the bucket at every probe | 34.0 | 70.7 | 20.1 |
| the same with prefetch (another run: 36.6 and 79.1 without) | 29.6 | 69.4 | |
| look a batch up first, rewrite buckets for the misses | 23.5 | 36.3 | 16.4 |
| **look up first, append misses through a size array** | **16.1** | **30.5** | **11.3** |
| the same in two passes, without a branch | 17.0 | 33.0 | 12.2 |
| two passes with prefetch | 17.1 | 34.8 | 12.7 |
| two passes with 4-key buckets | 17.2 | 31.6 | 12.5 |
| the chosen one with 32-bit keys | 14.0 | 28.2 | 9.9 |
| lossy direct-mapped exchange (the other run) | 15.9 | 34.3 | |
| the same after a gather (the other run) | 15.8 | 33.9 | |

The chosen table does not compare the misses of one batch with each other. That lets 7% more keys
through, which the sort removes. The lossy variants pass 23 to 150% more and would also need a
merge. A full bucket overflows to a general set (0.03 keys per position), so the table never grows.

## Each other change by itself

| change | effect | kept |
| --- | --- | --- |
| 32-bit keys by dropping the common prefix | Table 8 to 13% faster. But blocks typically span 2^32 to 2^52, and even counting the bucket index as key bits, few blocks of `sliding-piece-150m` fit. | in the sort only |
| Parity: two half-size tables under `step` | 5 to 8% of the step. It saves no load, since candidates still meet depths d-2 and d. It doubles the block, which cuts candidates from 0.36 to 0.25 per position. | yes |
| No load of depth d-2 in a block without candidates | Not measured alone; it applies to thin searches. | yes |
| Block size | 12K to 48K input keys (twice that under `step`) were within the noise. With the first table, 128K under `step` was 45% slower than 32K. | 32K |
| A cache that filters candidates before the sort | Not built: at most 2% of a block's cross-block successors are duplicates. | no |
| Huge pages for every buffer over 256 KiB | 18.3 against 18.4 ns. | from 2 MiB |
| Not clearing the table | A second clear costs 3 to 8% of the table's time, which bounds the gain. Stale keys would make the contract fragile. | no |
| Bitmap records | [Built later](bitmap-records.md); twice as slow. | no |
| Reused buffers | Not measured alone. A call with one key takes 2 to 4 µs, and 6 µs with a new stepper (busy). | yes |

Pruning parking successors belongs to the move generator. It took the step of
`parking-slide-70m` from 62 ns to about that of a sliding design.

## Wide keys

Two-word keys share the buckets, four to a line. Forced onto `sliding-slide-30m`
(`--word-bits 40`), the step takes 1.7 to 2.6 times as long. Wider keys use the general set.

What hurts is a prefix with few varying bits, because its hash bits then decide the block. With
`--word-bits 20` (four words), 51% of the successors cross blocks, and the step takes 9 times as
long as with one word.
