# Sides, parities and band sizes of the matrices

The kernel took 0.98 of the CPU time of 0.4.0 on large trays, where the target was 0.8, and `tiles-2x7-44g` took 16 to 20 s
and 8.4 GiB on 32 threads. **Tiles now take 7.1 s and 5.0 GiB. Trays reached 0.86 to 0.87, and so missed the target.** Their
memory is 5.5 to 5.8 bytes per position of the widest depth on 32 threads, but 9.2 if that depth is narrow.

| 32 threads, three alternations | seconds before | after | CPU seconds before | after | GiB before | after |
| --- | --: | --: | --: | --: | --: | --: |
| `large-10-3-step` | 8.5–8.7 | 7.5–7.9 | 193–197 | 177–178 | 1.5 | 1.3 |
| `large-9-4-piece` | 8.0–8.7 | 7.3–7.6 | 202–208 | 174–180 | 3.6 | 2.8 |
| `tiles-2x7-44g`; before: one earlier run, under `perf` | 19.7 | 7.0–7.2 | 524 | 179–184 | 8.5 | 5.0 |

The later build also has an earlier conversion. With 4 threads on a Zen 5, at the same time on the same cores, `large-9-4-piece`,
`large-10-3-step` and `large-9-3-slide` took 0.86, 0.87 and 0.86 of the CPU time of 0.4.0. Neither measurement has the last row of the next table.

The unexplained factor of 3.4 between the tiles' CPU times on 2 and on 32 threads is mostly the machine. That one is a Zen 3 with only AVX2, whose profile has the same
shape; trays take 2.3 times as long there. The operating system and the allocator had 5% of its samples.

## Changes that stayed

Gains are from two builds on one core of a loaded Zen 5, unless they name 32 threads.

| change | gain |
| --- | --- |
| Tiles: matrices by the parity of the permutation, and storing the side with the empty cell | Together 0.60 of the time; 1.04 to 0.75 bytes per stored position |
| Trays: storing the side with fewer panels | 2 to 3% |
| Products pick the other side only if that repays its transposition | Tiles 7%, trays nothing |
| Bands of 2^22 bits | 6 to 11% on 32 threads, nothing on one; 5% more bytes in runs |
| Dividing the side with fewer empty cells | Tiles 10% of the time and 7% of the bytes; trays 1 to 2% of the bytes |
| Prefetching only small records | 3 to 4% on 32 threads, measured without any prefetch; at most 1% on one |
| Digest of a record just before its decoding | Not measured alone |
| AVX2: byte indices by prefix sums, clearing by `vpsignd`, bit counts by `vpsadbw`; headers of shuffles in a second loop | 5 to 6% with AVX2, 1% with AVX-512 |
| Tasks of 1/12 of a thread's share, with the smaller bands | `large-9-4-piece`, 32 threads: 3.7 to 3.2 GB |
| A pool of payloads for all threads | `large-10-2-slide`, 32 threads: 5.3 to 4.6 GB, for 0.7% more time |
| Writing the successors after each large band | `large-9-4-piece`: 2 to 3% of the time, for 2 to 3% more memory |

Half of a tile matrix was unreachable, because its parity was that of the empty cell's color. The parity of the permutation also
changes with each move, so nothing but the edges of the word graph and the parity of a crossing had to change. The tables of
3×5 tiles take 0.9 GB, and those of 4×4 tiles 10.7 GB, by samples of 1,500 bands. Runs take 1.84 bytes per position of the widest depth, which is 0.63 bits per
reachable position of 2×7 tiles. A plain bitmap of a depth would be twice as large as its record.

## Why trays are no faster

Counts per position, at a wide depth with bands of 2^23 bits:

| | `large-10-3-step` | `large-9-4-piece` | `large-10-2-slide` | `sliding-step-40g` |
| --- | --: | --: | --: | --: |
| Nonzero row panels | 0.059 | 0.043 | 0.033 | 0.063 |
| Panels of both sides, zero or not | 0.20 | 0.11 | 0.10 | 0.16 |
| Inner moves | 0.27 | 0.24 | 0.21 | 0.24 |
| Panels in three transpositions | 0.27 | 0.16 | 0.15 | 0.25 |
| Shuffled lines | 0.10 | 0.16 | 0.12 | 0.19 |
| Candidate panels | 0.08 | 0.12 | 0.10 | 0.14 |
| Share of the nonzero rows with a position that has no row parent | 59% | 85% | 74% | |

A panel of a large tray has 16 to 30 positions, and most panels are nonzero. Each costs about 24 vector stores in twelve loops of 1 to 2 ns.

| idea | result |
| --- | --- |
| Transposing and moving only the rows of the last line above | Not built: too many rows, and the products still need both transpositions. |
| Omitting crossings that commute with a parent's move | Doing it exactly, for the picked side, removes 20 to 35% of the candidates' bytes and takes 45 to 72% more time. Marks in the tables need two more accumulators; not built. |
| All products pick the stored side | 4% slower under `step`, 26% under `piece` |
| A dense kernel that pulls each line from its neighbors | Not built: it has 17 vector stores per panel instead of 19, and visits the zero panels. |
| One level of coding, by bytes | Not built: by instruction counts, 6% faster with AVX-512 and 13% slower with AVX2. |
| Moving the rows from the strips that their transposition decodes | 0.5% |
| Prefetching a visit's records during its transpositions | Nothing |
| Strips that end at multiples of 512 lines | Nothing |
| Mobile strips of 8,192 lines | 3 to 5% fewer bytes, 1% more time, larger tables |
| Candidate runs that span at most 200 bands, and so are freed earlier | 1 to 3% less memory, with twice the runs |

Wrong guess: the compressing loops looked as if loads waited for the addresses of earlier stores. A microbenchmark showed that they do not.

Random records under AddressSanitizer found an older fault: a record could name a parity that its band lacks, and the kernel then read
tables that did not exist. The fuzzer had packed its valid records only for matrix 0.

What is left of the memory is 3.3 to 3.9 bytes of runs, of which candidates are 1.1 to 2.0, and about 10 MiB of scratch arrays per thread.
