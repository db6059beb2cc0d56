# The matrix kernel

The first version of the bit matrices was 40 to 60% slower than its prototype, and took up to four times the memory
of single positions. What limits it on one machine?

Times are CPU nanoseconds per position, setup included, with `--representation matrices`. The machine was a Zen 4 with
32 vCPUs at a load of 25 to 65, where single runs vary by 15%. A change's gain is therefore that of its own functions in
the profiles of two simultaneous runs, or that of two builds pinned to one core.

## Roofline

The first version did this per position of `tray-2-1-step`:

| operation | count | 512-bit stores | bytes to or from main memory |
| --- | --: | --: | --: |
| Decode a parent panel | 0.19 | 0.19 | 4.0 |
| OR it into a neighbor | 0.48 | 0.48 | |
| Transpose a group of 8 panels, or a tile | 0.11 | 1.22 | |
| Add a candidate panel | 0.13 | 0.13 | 2.2 |
| Remove a known panel | 0.07 | 0.07 | 1.8 |
| Encode and clear a panel | 0.19 | 0.38 | 4.0 |
| Shuffle a line | 0.19 | 0.19 | 2.2 |
| Read the tables | | | up to 6.6 |
| Total | | 2.7 | 21 |

At two cycles per store, that is about 1.6 ns. One core wrote at most 10 GB/s, at which the bytes take 2.1 ns. The
measured 11.4 ns, on a core whose other thread is busy, are five times that bound. The rest is scalar bookkeeping per
panel and latency: the shuffle loop alone takes 3.3 ns per line inside the first-level cache, 2 ns of it to compress and
store. A nonzero panel holds only 9 to 14 positions, and no function takes more than 15% of the time.

## Changes that stayed

| change | design | before | after |
| --- | --- | --: | --: |
| Columns keep neighbor lists inside a band; only moves between bands are products | `tray-3-2-piece`, products and candidates | 8.7 | 4.2 |
| Transpose each half of a panel separately, and skip empty groups of the target | `tray-2-1-step`, transposition | 2.8 | 2.0 |
| Count goals without encoding them | `tray-2-1-step`, goal test | 0.40 | 0.14 |
| List the moves and decode the panels in one loop | `tray-2-1-step`, both | 1.41 | 1.25 |
| Skip empty windows, and prefetch only the shuffles of products that have a line | `sliding-piece-150m`, products | 43 | 37 |
| Write each shuffled line one iteration late | microbenchmark, per line | 3.3 | 2.9 |
| Keep the compression mask in its mask register | `tray-2-1-step`, encoding | 0.81 | 0.63 |
| Enumerate a block's lines breadth-first | `tray-2-1-step`, that function | 0.34 | 0.23 |
| Group 2 to 4 MiB of successors instead of 210 KiB | `tray-2-1-step`, all; within noise | 11.4 | 11.1 |
| Prefetch in more loops, fewer lines at a time | `tray-2-1-step`, all, pinned | 12.16 | 11.94 |
| Longer passes, and lower thresholds for dense transposition and table prefetch | the same | 11.41 | 11.33 |
| Larger tasks on one node (measured at 4 times; 3 stayed) | 6.8 billion of `sliding-step-40g`, seconds of serial planning | 0.52 | 0.25 |

Three small changes have no measurement of their own: prefetching the target's edges in `map_lines`, prefetching the
payload of a run, and omitting the columns of a block that has no move among them.

Most of the excess memory was not the matrices' own:

| cause | design | peak MiB before | after |
| --- | --- | --: | --: |
| The tasks of one worker alternate among threads after the trace, each with its own allocator arena | `tray-2-1-step` | 395 to 622 | 339 |
| A snapshot holds all input runs until it is written, and a temporary cluster of one node never reads it; measured with the larger successor buffer | `sliding-step-40g`, 8 and 16 threads | 17,807 | 10,714 |

At depth 130 of `sliding-step-40g`, two depths of rows take 2,970 MiB, the columns 1,510, the candidates 2,060 and the
tables 1,420. A node with a permanent data directory still writes snapshots, within `--memory`.

The thin designs still gain little. With the automatic choice and two threads, `sliding-piece-2g` takes 41.8 against
76.7 for release 0.3.0, and `climb-15-winter` 72.9 against 75.4. Their blocks have 160 and 115 products, against 27 for
`tray-2-1-step`, and each has only a few nonzero lines per depth. The products and the tables take about half of the time.

## Failure: rows only, with omitted moves

Moves of the rows commute with moves of the columns. A position that a row move has reached therefore needs no column
move: the row move is applied to its parent's successor instead. Only 28 to 40% of a tray's positions are left, so a
version without any transposition moved their columns bit by bit. It also omitted the crossings of a position that was
reached by a move that commutes with all crossings of its line, and divided rows instead of columns into bands.

| design | first version | rows only | candidate bytes per position |
| --- | --: | --: | --- |
| `tray-2-1-step` | 14.1 | 11.8 | 2.2 to 1.3 |
| `tray-3-1-step` | 9.6 | 10.3 | |
| `tray-2-2-piece` | 15.4 | 18.9 | 3.4 to 2.6 |
| `tray-3-0-piece` | 16.0 | 20.6 | |
| `tray-3-2-piece` | 32 | 20 | 5.9 to 1.6 |

- A scalar move costs 2.3 ns, so 0.8 to 1.5 of them cost about what the columns and both transpositions do.
- Products that cannot choose their side need up to three times the layers under `piece`.
- Omitting crossings removed 37% of the candidate words, but only 30% of the panels, and needed a second accumulator.
- Most of the gain on `tray-3-2-piece` came from the bands, and carried over.
- It miscounted `tray-1-2-piece` and crashed with another cut. The cause was not investigated.

## Other failures

| attempt | result |
| --- | --- |
| Cutting one item later (rows only) | 11.8 to 16.0: the panels are half as full |
| Bands of 8,192 panels instead of 32,768 | 21.5 to 21.9: fewer cache misses, but more products |
| Other weights in the choice of a product's side | No gain; a fixed cost of 300 lines makes the products 40% slower |
| Joining batches from a flat list, with a deeper prefetch | No gain |
| Prefetching the output runs during the transposition | 0.7%, not worth an interface |
| Huge pages for the scratch arrays | 1.3%, pinned |
| Shuffling and compressing in two passes | No gain in a microbenchmark |

Not adopted: huge pages for the whole heap. `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` took `tray-2-1-step` from 11.84 to
11.22, pinned, but only the environment can set it, and its effect on `--memory` is unmeasured.

Untried: non-temporal stores for the runs. They cost 0.10 instead of 0.16 ns per byte in a microbenchmark, about 3% of a
search, but a `std::string` cannot grow without being initialized.
