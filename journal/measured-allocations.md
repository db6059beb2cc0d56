# Memory is measured while it is allocated

Testers (models) saw a node of 64 MiB take up to 89 MiB with several designs of 224 distinct pieces on 32×32 cells, and 78 MiB with one large job beside
small ones. `cli_limits` peaked at 54 to 66 MiB on busy cores. About 20 MiB of such a node are pages of the program, so nothing can be spared.

| cause, from heap profiles | change | peak RSS in MiB |
| --- | --- | --- |
| A puzzle's tables (up to 5.7 MiB) were not charged, and admission granted four searches and all passing lanes whatever their memory. | `AllocationMeter` measures what preparing a puzzle keeps. It is charged, and searches wait while the started ones hold half of the capacity. | Six such designs: 80 before, 47 to 60 after |
| A move generator's tables (3 MiB for 255 classes) were not charged. | They are measured and charged, and their tasks wait for each other like those with any other excess. | Three open boards: 60 before, 55 after |
| The forecast of a queued job built its tables beside the running search. | A meter refuses its allocations beyond a quarter of the capacity, and the job waits for its turn. | 7 less |
| The heap had 29 MiB at its peak, but 44 MiB were resident: allocations wander through free pages, faster than the monitor's timer of 50 ms releases them. | Near the limit, the thread that allocates checks the resident memory every 512 KiB, and releases free pages first. | The large job beside small ones: 69 before, 62 and 63 after |
| A node of 64 MiB with one thread had the allocator settings of a large one. | It gets the frugal ones. | The same load: 60 and 62 |

The `neroli` program routes the global `operator new` through `allocate_heap_bytes`, which costs two tests of thread-local variables. Unit tests and the simulator keep
the library's, so their meters read 0 and their runs stay reproducible. `KeyBuffer` and `WordArray` call `malloc`, and count as planned scratch memory.

| option | why not |
| --- | --- |
| A `get_byte_count` for each table and generator | Dozens of estimates, each of which goes stale. |
| `mallinfo2` before and after | It counts all threads, and walks the free lists. |
| Measuring a stepper's growth in each step | Its output leaves through callbacks, so the errors would add up. |
| Only charging more | The monitor had already evicted all runs. What remained could not be evicted, so it had to wait. |
| Dropping the program's pages with `madvise` | It only hides them until their next use. |

**Cost.** On a node of 64 MiB, searches of such designs run one or two at a time, and their tasks on one thread. A node with ample memory reads its resident size once per
1/64 of its free memory that a thread allocates. `sliding-piece-150m` took 10.3 to 11.1 s of CPU time before, and 10.4 to 10.7 s after, in three alternating runs on a busy machine.

**Limits.** A puzzle is measured when it is built, so the searches can exceed their half by one puzzle, and an ended search keeps its puzzle until its tasks have stopped.
One search for each scheduling class, for handovers and for tiny jobs is always admitted.
That load keeps only 2 MiB spare: late in the large search, its plan (8 MiB) and the copies of one record of 2.8 MiB cannot be evicted.
A puzzle whose goals place 630,000 pieces still takes 87 MiB: 15 for the parsed goals, 17 for their layout, 12 for the goal tree and over 20 for copies of its text. Measuring it
changes nothing, because the first search is always admitted. It needs a limit on the meter, and a handover to a larger node.

**Tests.** `AllocationMeterTest`, `AdmissionQueueTest.SearchesWaitForTheMemoryOfLargePuzzles`, and `test_searches_wait_for_the_memory_of_large_puzzles` in `cli_limits`.
