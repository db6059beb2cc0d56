# A lossy filter and merges instead of the exact table

**Problem.** The [exact table](block-table.md) was half of the depth step: 53 of 118 with AVX-512 and 41 of 93
with AVX2, where the move generator of af1c36a is 100. It stored four keys per position, two of them only to
test 0.25 candidates, and needed clearing, an overflow set and a third design for keys of over two words.
The goal was 1.5 times the step's speed on both instruction sets.

**Method.** Unless a table says otherwise, times are from a shared Zen 5 virtual machine whose speed varies by
a factor of 2 with its load. Variants of `search_benchmark` ran *at the same time on one CPU*, so the scheduler
alternates them every few milliseconds; their CPU times then agree within 1%. Compare figures only within a row.

## Design

A successor no longer has to be classified exactly when it is generated. The survivors are sorted anyway, and
the known depths are sorted already, so a merge can do that. The hash table then only has to make the sort
smaller, and can be a direct-mapped cache: no bucket, no size array, no clearing between blocks, any key width.
Depth d-2 is never hashed. d820ffc has the change.

## Probes

One depth of `sliding-step-100m`, with all 5.03 successors per position, in blocks of 16,000 positions. The
times include loading depth d-1 and separating the cross-block successors. In ns per position:

| probe | AVX-512 | AVX2 (busier) | keys left to sort |
| --- | ---: | ---: | ---: |
| exact table | 10.5 | 19.3 | 1.05 |
| exact table with a 32-bit hash, packed masks, and the separation after the lookup | 10.9 | 16.4 | 1.13 |
| exchange with the slot, 64K slots, depth d-1 loaded at once | 6.8 | 10.4 | 1.35 |
| the same, depth d-1 loaded 512 keys ahead of the expansion | 7.3 | 11.1 | 1.16 |
| the same with 32K slots | 6.6 | 10.3 | 1.25 |
| the same with 16K slots | 6.5 | 10.1 | 1.43 |
| **32K slots; look 256 keys up, then store the misses** | **6.3** | **10.1** | **1.33** |

In other runs, gather instructions were 4% (AVX-512) and 25% (AVX2) slower than the exchange, and a scalar loop
10 to 18%. Software pipelining, prefetching and building the mask with `adc` changed nothing.

Wrong guess: I took the probe for cache-bound. With 4K slots, which fit the first-level cache, it was only
5 to 12% faster. Every variant costs about 3 cycles per key.

## Merges

Subtracting 1 key from 1.08, in ns per position, busy:

| kernel | AVX-512 | AVX2 |
| --- | ---: | ---: |
| compare one vector with one vector, advance by the count of smaller keys, two streams | 1.9 | 2.2 |
| one vector with one vector, advance the lesser | 1.5 | 2.7 |
| the same, two streams | 1.4 | 1.8 |
| **8 keys with 8 keys on either instruction set** | **1.4** | **1.7** |

A chain of eight masked comparisons took 16 cycles per group, the minimum of eight differences 12, and
`vp2intersect` 10 to 13. The loop alone takes 8 to 10, because each step waits for the last one's loads.

Wrong guess: I budgeted two merges. Without parity there are five, and each depth has a second, small run of
admitted keys, which costs a whole pass over the other side. That is 9.5 keys per position, and it took
most of the gain under `slide` and `piece`. Skipping 32 keys at once returns about 1% of the search. A branch-free
binary search per key of the small side was no faster from a ratio of 16, and 5% slower from 3.

## Result

Step time in ns per position, on 32 busy vCPUs of an otherwise idle Zen 3 machine (AVX2), with the same move
generator on both sides. Medians of three alternating runs, just before d820ffc:

| workload | exact table | filter and merges | ratio |
| --- | ---: | ---: | ---: |
| `sliding-step-100m` | 58.7 | 44.6 | 1.32 |
| `sliding-slide-30m` | 55.5 | 50.5 | 1.10 |
| `parking-slide-70m` | 59.9 | 51.7 | 1.16 |

This includes the changes to the [sort](block-sort.md#doubles) and the [decoder](run-codec.md#stalls-of-the-decoder).
The generator became 0 to 5% faster too, as it keeps more of the cache. From af1c36a to 5e26d81, on Zen 5:

| workload | AVX-512 | AVX2 |
| --- | --- | --- |
| `sliding-step-100m`, now with [omitted successors](omitted-successors.md) | 39.9 to 23.2 | 61.1 to 38.2 |
| `sliding-piece-150m` | 43.1 to 38.1 | 54.1 to 42.6 |
| `sliding-slide-30m` | 40.4 to 33.7 | 58.3 to 51.0 |
| `parking-slide-70m` | 42.6 to 39.8 | 56.8 to 50.4 |
| `untuned-sliding-locked`, two words | 102 to 61 | 137 to 101 |

**One-word keys miss the goal of 1.5** unless the generator omits successors: they gain 7 to 27%.
Forced to two and four words (`--word-bits 40`, `20`), a search of `sliding-slide-30m` takes 1.3 and 2.1 times as
long as with one word.

## Sizes

| constant | tried | effect on a whole search |
| --- | --- | --- |
| block, 48K input words | 16K to 128K | Within 2%; parking prefers small blocks by up to 7%. So the size does not follow the L2 cache. |
| filter, 32K words | 16K to 128K | 16K is equal; 128K is up to 17% slower, but 8% faster on `untuned-sliding-14x14`. |
| lookahead, 256 keys | 128 to 2,048 | 2,048 is 1 to 4% slower. |
| slots per key of a small task, 8 | 32 | 32 is 4 to 8% slower on the `-deep` workloads. |

## Roofline

For `sliding-step-100m` at 5e26d81, with AVX-512 at about 3 GHz, and the [limits per operation](block-table.md#roofline)
of the exact table. The measurement is the fastest of 12 runs on the shared machine.

| stage | keys per position | limit, cycles per key | cache bytes per key | limit, ns | measured, ns |
| --- | ---: | ---: | ---: | ---: | ---: |
| decode and digest | 3.1 | 0.8 | 18 | 0.8 | 2.9 |
| filter: lookups and stores | 4.0 | 1.2 | 64 | 1.6 | 3.8 |
| sort | 1.3 | 4 | 250 | 1.7 | 5.0 |
| merge | 5 | 0.5 | 8 | 0.8 | 3.5 |
| encode | 1.1 | 1 | 26 | 0.4 | 1.2 |
| copies, allocation, planning | | | | | 2.2 |
| total | | | | 5.3 | 18.6 |

## Not built

- **32-bit keys in the filter and the merges.** In 8,192 adjacent keys, a median of 38 bits vary on `sliding-step-100m`, 48 on
  `sliding-piece-150m` and 35 on `parking-slide-70m`. So only [the sort](block-sort.md#packed-half-words) uses them.
- **Sorting each batch's own key range apart.** It saves about a sixth of the partition passes: 1% of a search.
- **Storing the survivors as candidates,** to share one merge with the next depth. Coding them twice costs more.

## Second round

Times are seconds in one stage of a whole search, from `perf` samples, with the variants side by side on one CPU of
the Zen 5 machine. They repeat within about 5%.

### Merges of unequal arrays

On `sliding-piece-150m`, two thirds of the merge time was in arrays whose sizes differ by a factor of 2 or more. They
cost more per key than equal ones, because they ran as one stream and the skips mispredicted. The binary search above
had lost only to its own latency. 6475b46 runs eight searches in lockstep, inside the window that a search for every
eighth key gives. It replaces the skips, and also serves keys of any width.

| merge time, AVX2 | skips | search from a ratio of 2 | 4 | 8 |
| --- | ---: | ---: | ---: | ---: |
| `sliding-slide-30m` | 0.33 | 0.25 | 0.24 | 0.24 |
| the same with AVX-512 | 0.19 | 0.15 | 0.13 | 0.12 |
| `untuned-parking-12x12` | 0.29 | 0.36 | 0.26 | 0.26 |
| `untuned-sliding-one-empty`, then two words | 0.14 | 0.08 | 0.07 | 0.08 |

The threshold is 5. The small runs are now cheap, so folding them into the large ones was not built. Nor was skipping
the chunks of depth d-2 that no candidate falls in: on `sliding-piece-150m` those are 1.5% of the chunks.

### The filter

| change | filter time | kept |
| --- | --- | --- |
| The hash by hand, in 9 instructions per 8 keys; the compiler's had 17 (e72bcca) | 8 to 10% less, and unchanged on parking | yes |
| Compare each slot as it is loaded, without the array in between | Equal for one word, 30% more for two | no |
| Copy the slots to that array with scalar stores | 15 to 40% more for one word | no |
| Half the slots in each filter when there are two (4efce20) | 15 to 20% less; the sort grows a little. A search takes 2.5% less. | yes |
| No filter for the successors when the generator has left under 1.8 per position | A search takes 0 to 4% less than with the large filters, and within 3% of the time with the small ones, except for 10% less with four-word keys. At 2.9 successors it takes 20% more. | no |

Wrong guess: the samples of every compressing loop pile up behind its stores, so I suspected that loads wait for the
stores' addresses. A scatter loop takes 0.42 ns per key whether or not its loads come first. Moving all loads before
the stores in the partition pass and in the encoder changed nothing.

### Result

CPU time of whole searches at 15e313e, over that of the same commit with the filter, merges and sorts of 5434ac4. The
machine is the idle Zen 3 one (AVX2), with four side-by-side pairs per workload.

| workload | ratio | workload | ratio |
| --- | --- | --- | --- |
| `sliding-piece-150m` | 0.96 to 0.97 | `untuned-sliding-many-classes` | 0.96 to 0.97 |
| `sliding-slide-30m` | 0.92 to 0.94 | `untuned-sliding-9x9`, two words | 0.91 to 0.93 |
| `sliding-step-100m` | 0.95 | `untuned-sliding-10x10`, two words | 0.94 to 0.95 |
| `parking-slide-70m` | 0.91 to 0.96 | `untuned-sliding-14x14`, two words | 0.93 to 0.94 |

The step is a little over half of a search, so it gained 6 to 15%, and remains at about a third of its roofline. In the
same runs, aligned pivots, smaller parts and a search threshold of 3 each changed the time by under 1%.

### Huge pages

With a huge page for every buffer from 128 KiB, the stages of a one-core search take as long as before, and clearing
the pages adds about 70 ms. On 32 Zen 3 vCPUs, `sliding-piece-2g` took 6.61 and 6.57 s against 6.60 and 6.90 s,
`sliding-step-2g` 5.25 and 5.52 s against 5.38 and 5.11 s, and both needed 400 MiB more. The threshold stays at 2 MiB.
