# Where a node's memory goes

**Problem.** A large matrix search took 15.8 bytes per position of its widest depth, of which 9.9 were explained. I
logged the runs by role, the run store's peak, `mallinfo2` and the resident size at every round. All figures are with packed rows, and before
the tables were halved.

| MiB at the widest depth | `large-9-4-piece`, 4 threads | 32 threads | `sliding-step-40g`, 32 threads | `large-9-4-piece`, one of 4 nodes |
| --- | --: | --: | --: | --: |
| Two depths of rows | 1,006 | 1,006 | 1,910 | 281 |
| Candidates | 786 | 859 | 1,312 | 203 |
| The running tasks' input and output | 130 | 280 | 480 | about 70 |
| The kept snapshot | | | | 355 |
| Plan and tables | 560 | 580 | 1,520 | 195 |
| Scratch memory | 120 | 820 | 880 | 50 |
| Free pages of the allocator | 1,170 | 610 | 710 | 30 |
| Resident | 3,762 | 4,016 | 6,685 | 1,193 |

Wrong guess: I expected old depths and candidates to live until the round's end. A sole member already frees them with
their last task: the run store peaks 7 to 15% above a round's input. 5 to 8% of the runs is unused capacity.

## Allocator arenas

Each thread allocates from its own arena, which keeps its greatest size. The pool started three threads more than may run, and woke them in turn,
so 4 threads' work moved among 7 arenas.

| change | peak MiB, 4 threads | peak MiB; seconds, 32 threads |
| --- | --: | --: |
| Before | 3,807 | |
| **A task goes to the idle thread with the lowest index** | 3,055 | 4,076; 9.5 |
| 8 arenas | | 3,780; 10.2 |
| One arena | 2,678 | 3,744; 16.0 |

One run each. Fewer arenas cost too much time. Untried: a free list of run buffers that all threads share. It could gain what one arena does,
8 to 12%, without its lock. Huge pages (`glibc.malloc.hugetlb=1`) changed neither time nor memory on four designs.

## Snapshots that wait for the disk

A snapshot or a trace entry held all its runs until it was synced, and a checkpoint until its copy was confirmed. Both now hold only the runs
that are not yet written or sent, and start with those that the step frees. Meanwhile the entry is a mixture of runs and blocks, so a replay can read it at any time.
That helps only if the disk is about as fast as the search; see [step-life.md](step-life.md#bytes-per-position-of-the-widest-depth).

Not built: letting the tasks wait for the writer when memory is short. It would stop the search for the whole write, where
spilling writes as many bytes without a sync.

## The kept snapshot

A member of a distributed search keeps the step's input, so that a failure repeats only that step. Dropping it always would make every failure repeat
seconds of all members' work. It is therefore evicted only when runs are about to spill, with three conditions:

| condition | reason |
| --- | --- |
| It takes 1/8 of the memory for runs, and is mostly resident. | Otherwise the search spills anyway, or another job is the cause. |
| The attempt has saved a snapshot; after two recoveries, one beyond its first step. | That bounds the repeated work, and each attempt ends later than it began. |
| The step is neither cached nor part of a handover. | Those need the very same runs. |

Bytes spilled in the simulator, on 4 nodes, with this and the preceding change:

| memory for runs | 10,000 | 12,000 | 13,000 | 14,000 | 15,000 | 16,000 |
| --- | --: | --: | --: | --: | --: | --: |
| Before | 129,221 | 123,401 | 88,991 | 33,960 | 32,268 | 31,284 |
| After | 123,403 | 68,176 | 43,274 | 19,165 | 391 | 0 |

A wipe under heavy spilling repeats 81% of that scenario's search, before and after: its simulated file thread is saturated, and the log falls behind.

On two real nodes with `--memory 2GiB`, `large-9-4-piece` spilled 1.06 instead of 4.96 GB, in the same 47 s (one run each, with a free page cache).

## Result

With the halved tables and bands, `large-9-4-piece` on 4 threads takes 5.1 bytes per position of its widest depth under `solve`, and 5.6 under
`bench/run`, which ended before its first snapshot. On 32 threads, both large designs took 8.1 to 8.2 before the tables were halved, and were not measured again.
Scratch memory, arenas and running tasks are 2.5 to 3.5 of those bytes. A snapshot can still add up to 3.7 while it waits for the disk, and
a member with ample memory keeps 2.7 more.

## The memory plan

A node sets aside 24 MiB of `--memory` for the process, and the buffers that let every search advance
(`src/engine/resources/memory_plan.cc`):

| buffer | share of the memory beyond 40 MiB, at most |
| --- | --- |
| Scratch memory of the depth steps | 1/4, and 4 MiB more per thread. A node starts at most one thread per 20 MiB. |
| Input and output of the running tasks | 1/6 |
| Frames, and data that waits for credit or for the disk | 3/16 |
| The solution trace | 1/16, and 64 MiB. Depths that it computes again can take up to half of the memory for runs. |

One `MemoryAccountant` grants the rest by reservation:

| use | when memory is short |
| --- | --- |
| Runs, and the tables of representations | They spill or are evicted, also for each other. A member first [frees the input](../docs/recovery.md#the-log) that its tasks have read. Only the runs of small searches take the **headroom**: 1/8 of the memory, from 8 to 256 MiB. |
| Tables of matrices and lane labels | Those of searches that wait, or have left the node, are evicted and later built again. Beyond 1/2 of the accountant's memory, `auto` does not convert, and a search that has or forces such tables waits for a [share](../docs/sharing.md). |
| Requests, replies and send queues | They can use the headroom. Beyond it, a request waits or gets 503, and a connection with a long queue closes. Stalled peers share half of the headroom. |
| Queued jobs | They reserve at most 1/4 of the accountant's memory. Beyond the [queue's limit](../docs/http-api.md#limits), a submission gets 429. |
| Started searches, with the measured tables of their puzzles | Beyond 1/6, a node runs only four, and those that [pass the queue](../docs/sharing.md#admission). If large puzzles take them beyond 1/2, it runs only one, and one per class of small jobs. |
