# Limits of memory and of tasks

## Problem

In release 0.3.0, 255 distinct pieces on an open 32×32 board took 1,358 MiB with `--memory 256MiB`, and ran for 98 s
after a cancellation. `--max-positions` was checked only between depths, so open boards filled the disk first. Six
separate budgets did not bound their sum.

The figures below are single runs of 2 to 8 s on a busy 32-core machine. "64/2" is `--memory 64MiB --threads 2`.

## Memory

One position of that puzzle has 196,000 successors of 512 bytes, so the move generator now passes them on in parts.
A prefix with more keys than a block is divided by whole keys. I rejected hashing more bits into the prefix instead:
[that costs locality](key-layout.md) for every wide key.

Runs lost their fixed share, and take whatever the accountant has. That share had been hiding other errors of the plan:

| change, in order | worst peak at 64/2 | at 256/32 |
| --- | ---: | ---: |
| Runs take all free memory; a monitor charges unexplained resident memory | 63 | |
| Allocator thresholds scaled to the memory, from 512 KiB (dropped) | 64 | |
| The monitor also charges the pages that it trims (dropped) | 63 | |
| The monitor keeps a margin of one headroom | 62 | 286 |
| Shared run lists, no huge pages and 4 MiB of overhead per worker, measured together | 56 | 235 |
| The same with 13 and 100 copies of a job | 72 | 287 |
| Fewer tasks and started searches with little memory | 65 | 287 |
| Buffers from 256 KiB are mapped, if a worker has under 64 MiB | 48, and 61 for 255 pieces | 224 |

I first blamed the allocator, wrongly. heaptrack showed 18.5 MiB of per-task run lists for 8×8 tiles, whose candidate
runs touch nearly every task. The allocator matters only when many jobs keep replacing each other's steppers.

The planned buffers were first one reservation. Shares of the capacity for queued jobs then exceeded the free memory, and
requests got 503. Now the capacity excludes those buffers.

The costs: 256 MiB have at most 11 workers instead of 18, and 64 MiB start 6 large jobs instead of 68, after which small
jobs wait too.

## Tasks

Smaller tasks cannot bound the delay of a small job, because one chunk of the 255-piece puzzle takes seconds. So rounds
with few successors may use one extra thread, and Huarong Dao takes 0.01 to 0.13 s beside any of these puzzles.

With a check after each batch, the compute threads were idle up to 0.24 s after a cancellation. Most of that was
unlinking spill files, at 0.14 s per gigabyte. With a thread for that, it is at most 0.08 s.

## max_positions

Counting expanded positions does not suffice: the second depth of the 255-piece puzzle expands 196,000 positions and
writes billions. Counting candidates would fail puzzles that are within the limit. The set bits of a bitmap of hashed
successors never exceed the distinct positions, and need 2 bits per allowed position. The bitmap starts only when a
round has more successors than the limit. Two multiplicative hashes collided too often on keys that differ only in their high bits.

| puzzle | limit | time to fail, one thread |
| --- | ---: | ---: |
| 12 pieces on 8×8 | 1,000,000 | 0.17 s |
| 4 pieces on 32×32 | 10,000 | 0.05 s |
| 255 pieces on 32×32 | 1,000,000 | 4.4 s |

## The bounds of a task

A task's key count follows from the bytes that the previous round wrote per expanded position. These bounds
hold however wrong that estimate is:

| data | bound |
| --- | --- |
| The successors of one batch | The batch size follows from the most moves that a position can have. The successors of one position can come in parts. |
| The keys of one block | A prefix with too many keys is divided into several blocks. |
| A task's output | Beyond half of the task's share, it moves to the run store. Further tasks of the round send it. |
| A task's input | Beyond the other half, the task replaces its candidates with their union. It reserves any further excess. |
| Tasks whose input or scratch memory has exceeded its share | They run together only within 1/3 of the accountant's memory. Idle steppers with an excess are evicted. |

## Counting toward `max_positions`

Each member has two exact lower bounds of the position count: the positions counted so
far, and the set bits of a bitmap that it hashes successors into, once a round has more than `max_positions` of them.
With `solution_only`, only positions up to the step's depth count, so the bitmap is unused, and labels count their
unretired records by depth in every step.
