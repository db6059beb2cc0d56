# Reference solver

## Problem

The engine needs an oracle that shares none of its search code, is short enough to check by reading,
and still finishes a 2-billion-position design in 24 GiB, the canonical solution included.

## Design

Moves are generated cell by cell on an occupancy array. A key is one bit field per piece. A depth is 64
sorted vectors, chosen by hash, and the next depth is the sorted successors minus the last two depths.

The costs in these two tables are calculated, not measured.

| Memory for successors | Cost on `parking-slide-2g` (widest depth 120 M, 17.7 successors each) |
| --- | --- |
| Expand a depth in up to 16 rounds, merging after each (chosen) | 3.2 GB; rescans three depths per round |
| 8 rounds and no 3-word key (the first version, dc5f5c1) | The key needs 3 words and took 4: 8.5 GB beside 11.5 GB of depths, too close to the limit |
| All successors at once | 51 GB |

| Memory for tracing the solution | Cost |
| --- | --- |
| Keep every eighth depth up to the first goal position (chosen) | About an eighth of the positions at worst. A search of 8 moves from the known end of the path, intersected with the kept depth, recovers the depths between. |
| Keep every depth up to the first goal position | 32 GB for 2 billion 16-byte keys if the goal is in the last depth |
| Write every depth to a temporary file | The same 32 GB, in a directory that is often a RAM disk |

The three 2-billion workloads reach their goals early, so they keep under 2 million positions.

A second oracle in `solver_test.cc` stores every position in a `std::map` and uses the replay code's
step rule. It checks the histogram, each position and path of the canonical solution, and the hardest
start, on random puzzles.

## Measurements

One run each, 6 threads at low priority on a shared 32-core AMD EPYC. All results equal the expected
values, and the solutions replay.

| Workload | Commit | Positions | Wall | CPU | Peak RSS |
| --- | --- | --- | --- | --- | --- |
| `sliding-step-2g` | dc5f5c1 | 2,135,251,176 | 839 s | 4,297 s | 4,130 MiB |
| `parking-slide-70m` | 39de440 | 68,912,968 | 97 s | 464 s | 553 MiB |

`parking-slide-2g` was not run. Scaling the second row by the widest depth projects 17 GiB, and by the
position count 3 hours of CPU.

In an 8 s profile of `sliding-step-2g`, 40% of the time is the search for each piece's destinations, 13%
sorting and 12% key packing. It stays untuned: bitboards would make it resemble the code that it checks.

## Random puzzles

Unfiltered random boards were poor tests: of 1,000, 324 had over 5,000 positions, 315 had under 10, and
4 of the rest needed more than 8 moves. The generator now runs the reference on each candidate and
draws again until the position count and the move count are in range. That took 35 ms per puzzle, test
included. More irregular shapes, a lower limit for large boards and a minimum move count only for small
ones together brought it to 14 ms; they were not measured separately.

## Fuzzing missed defects in toml++

190,000 runs of the puzzle fuzzer found nothing. Inputs aimed at the internals of toml++ 3.3 then showed
undefined behavior for `a = é` and failed assertions for `[.]` and `a=[}`. The fuzzer had probably been
linked to the uninstrumented shared library. `src/puzzle/toml_library.h` compiles the library from its
headers without both defects; 1.5 million fuzzer runs through that header found no more. The library
also has no limit on the components of a dotted key, over which its tables recurse, so the reader
bounds the dots before it parses.
