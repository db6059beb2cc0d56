# Spilling as sequential disk work

**Problem.** A spilled search read more per position as its depths grew. With 100 MiB and no page cache, `parking-slide-2g` as single positions had read
15 GB for 1 GB written after 70 s, in 3.6 million reads, and had found a tenth of its positions. In memory it takes 17 s.

A task's candidates belong to most tasks of the next round. T tasks therefore read T² slices, each at least a page.

| option | verdict |
| --- | --- |
| Larger tasks alone | The slices still shrink with the square of the depth. |
| A read buffer per run, as in a k-way merge | Thousands of runs need more than the memory. |
| Interleaving the runs of a batch in the file | Every run keeps its index, and a snapshot reads it in thousands of pieces. |
| **Merging each batch into disjoint runs** | Built, as tasks of the round. A task reads one slice per quarter of the memory. The duplicates that a merge removes are subtracted from the round's written digest, so the next round still detects a lost key. |

With it came pages of 1 KiB that hold their own checksums, tasks that are sized by their input bytes, and a prefetch of whole runs instead
of the kernel's readahead (8 MiB here, which read 2.5 times the requested bytes of labels). These were measured only together: the same job then read 2.2 bytes per
byte written, in a tenth of the reads per position.

## Results

`bench/spill` on an idle 32-core machine whose disk writes 1.7 and reads 2.3 GB/s, in single runs, two at a time on separate cores. It keeps the page cache
near the nodes' total `--memory` with `posix_fadvise`. That drops pages as a cgroup would, but does not throttle a writer. Reads include those of snapshots and tables.

| search | nodes × threads | MiB per node: needed, given | seconds: in memory, spilled | ratio | read per byte spilled |
| --- | --- | --- | --- | --: | --: |
| `parking-slide-2g`, positions | 1 × 3 | 816, 84 | 41, 78 | 1.9 | 2.5 |
| The same | 3 × 2 | 484, 64 | 27, 46 | 1.7 | 2.9 |
| `parking-slide-140g`, labels | 1 × 4 | 2,407, 240 | 20, over 100 | over 5 | 1.7 |
| The same | 3 × 2 | 1,226, 150 | 19, 71 | 3.8 | 2.2 |
| `tray-1-1-step`, matrices | 1 × 2 | 514, 64 | 16, over 90 | over 5.6 | 1.7 |
| The same | 3 × 2 | 252, 64 | 7.9, 56 | 7.0 | 1.7 |

The unfinished runs had counted 68% and 89% of their positions, and their last column is per byte written. All rows precede the first two fixes below.

| miss | limit |
| --- | --- |
| Labels | Every step rewrites every live label, at 40 bytes: the disk alone needs about 35 s. A task's admission assumed the largest bucket so far, so mostly one task ran. It now follows the task's own buckets, which gave 1.3 times the throughput on an overloaded machine; the table precedes that. Untried: coding a label against its predecessor. |
| Labels at 64 MiB | No batch fits beside the buckets, so candidates spill unmerged. `parking-slide-30g` read 4.4 bytes per byte written in 30 million reads, and was unfinished after 150 s. With 100 MiB it read 2.7. |
| Matrices at 64 MiB | The plan and the steppers leave almost nothing for runs, so about 30 GB pass the disk in a search of 16 s. |
| Large matrices | Spilled tables are written once and read at every depth. The first billion positions of `sliding-step-40g` read 43 GB for 13 GB written, with 400 MiB. Untried: storing the neighbor lists that bands share only once. |

### A profile after 0.5.0

`perf`, with the page cache unlimited and the machine overloaded, so only the CPU times compare.

| search | MiB: needed, given | CPU seconds: in memory, spilled | bytes spilled |
| --- | --- | --- | --- |
| `tray-1-1-step`, matrices | 486, 64 | 18, 36 | 7.5 GB |
| `parking-slide-140g`, labels | 2,544, 240 | 55, 99 | 24 GB, or 345 per expanded label |
| `parking-slide-2g`, labels | 269, 64 | 5.5, 14 | 2.8 GB, or 358 per expanded label |

The profiles are flat. The kernel takes 18 to 34%, checksums 6 to 11%, and clearing and moving the buffers 5 to 8%. Three of four threads were runnable in the second search, so
the admission no longer serializes labels. Without a limit on the cache, these take under three times as long, and the rest of the 4 to 7 times is the disk.
`parking-slide-30g` with 100 MiB was worse: 100 s instead of 20. In the third search, the time outside the kernel and the libraries doubles too, probably because the further prefix bits give more buckets, each with its dictionary.

**No change was made.** No single item exceeds the noise of these runs. A label and its candidates have about 150 bytes, so only a step that passes unchanged buckets on, without writing them again,
could halve the traffic. Compression, at about 0.7 GB/s per thread, is slower than this disk. `known_bug_label_spill_traffic` shows the traffic.

## What failed

- To give the candidates their batch, a spill first evicted other memory. At 64 MiB that hit the steppers, and doubled the system time of matrices with page faults. It now needs 64 MiB for runs.
- Merging candidates that had already spilled wrote 55% more there. They now stay as they are, as do those that arrive after a member's report.
- A higher trim threshold of the allocator changed nothing.
- Wrong guess: that the waits for I/O threads serialized the labels. It was the admission. Up to 5 more prefix bits below 512 MiB relieve it, but do not keep `known_bug_representation_restart` within its tables.

## A hung disk

A compute thread that blocks in `pwrite` also holds the evictor's lock, so small jobs waited with it. Replacing blocked threads would cost nothing while the disk works, but
frees neither that lock nor the task's memory. Tasks now hand their blocking calls to I/O threads, and stop waiting when their attempt ends; an eviction waits 1 s.
A read of cached pages stays on its thread (`RWF_NOWAIT`), and writes go in batches of up to 4 MiB, because each handover costs two scheduling delays. A single node's large search
still waits for its disk, and keeps its threads until it is cancelled.

## A short disk

Both balancers follow the target shares, so a member's share is limited by its storage. I first counted the whole disk, with a factor of 3. A node with 150 MiB beside two large ones
then still left `parking-slide-2g` at depth 57: the log took three times the space of the runs, and ranges move three depths late. Now only a quarter of the disk counts, with a factor of 2.
With 300 MiB, that node used 261, expanded 13% of the positions, and the job had no recovery. The case of 150 MiB was not run again.

A node whose spill fails nevertheless [leaves and returns](full-disks.md).

## The trace

The depths that a trace computes again may now take half of the memory for runs instead of 32 MiB. Larger ones need [pruning](bugs/trace-restart-behind-bottleneck.md).

## The rules of spilling

| mechanism | rule |
| --- | --- |
| spill files | Runs go there in batches, newest first, with a CRC32C per 1 KiB. Once their indices take 1/8 of the memory, those spill too, except one entry per 64 chunks. |
| compaction | A task's candidates belong to most tasks of the next round. They spill last, and each quarter of the memory of them is first merged into disjoint runs, so a task reads one slice per batch. |
| reads | A task's input fills its buffer. The first task of a run prefetches all of it, and a task of matrices its spilled tables. |
| small searches | Up to 4 MiB and 1/16 of the memory for runs, they do not spill, so a full or hung disk ends only the large ones. |
| hung disk | I/O threads make the calls that can block. A task stops waiting when its attempt ends, and an eviction after 1 s. |
