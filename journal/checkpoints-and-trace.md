# Checkpoints and the solution trace

## Retaining depths for the trace

The design retained and replicated every depth up to the first goal. For `tiles-2x7-44g` that is
nearly all 44 billion positions: about 2.5 bytes per position of extra traffic, and 91 cluster-wide
lookups in sequence.

The engine retains one depth in up to eight. From a position of the solution it searches outward for
k moves on the driver, and asks which positions at distance k are in the retained depth. Walking
back from those marks every position on a shortest path, so the canonical choice is exact
(`solution_trace.h`). k comes from the mean successor count, so that the search stays near 20,000
positions. Retaining every depth was not built. Measured on 600 machines, checkpoints and retained
depths together send 0.3 bytes per position for `sliding-step-40g` and 1.4 for `tiles-2x7-44g`.

## What a checkpoint holds

Between two rounds a member holds two depths and the successors of the second: about 3.2 depths of
bytes. A checkpoint holds only the two depths, and recovery expands the second one again.

Shards are not synced. They carry checksums and can be recomputed, so a power loss costs at most a
restart from depth 0. Syncing two copies at 200 MB/s would take longer than the search of a
2-billion design on one machine with nine nodes.

## The interval

[The cost of checkpoints](checkpoint-cost.md) has the rule that replaced the 7% below.

A checkpoint costs about half a depth's time (110 ms against 72 ms at the widest depths of
`sliding-step-2g` on 64 machines). It is due when the position count has grown by 7% and a time
that depends on the width has passed.

| time rule | on 64 machines | checkpoint bytes/position |
| --- | --- | --- |
| 200 ms + 3 ms per member | 0.4 s | 0.81 to 0.90 |
| 50 ms + 100 ms x sqrt(members) (chosen) | 0.85 s | 0.38 to 0.44 |

A linear rule that is cheap on 64 machines would wait 5 s on 600. With the square root it is 2.5 s
there, about the time that it takes to notice a silent machine.

One machine of 600 destroyed at depth 135, near the widest: noticed by a ping, resumed at depth 132
after another 33 ms, 8.7% of the positions expanded again, 30.8 s against 22.5 to 27.2 s.

Three later runs repeated 8.2, 8.7 and 20.3%. The last is about two checkpoint intervals; it was not
diagnosed. The time rule, not the 7% rule, decides at that width.

On nine local nodes a loss repeated 10.8 to 13.2%, because the decision ignored the depth in progress
and so came every third depth. It now counts that depth; `promise-check.md` has the later figures.

With 299 of 600 gone, some shard has lost both copies almost surely, and the search restarts at
depth 0: 50.8 s, of which 13 s before the cut, about 7 s to elect and restart, and 30 s on 300
machines. Erasure codes that survive half of the nodes would cost every fault-free run more than
that.

## Memory outside the plan

`parking-slide-2g` on three nodes of 64 MiB peaked at 66 MiB, because the indices of spilled runs stay
in memory. A hard limit made that job fail with its cause instead.
On four nodes of 128 MiB it completes at 92 MiB.

### Indices

Spilling the indices too, with one entry per 64 chunks in memory, let that job complete, but at 72 to 84 MiB.
The run store accounted for only 7 MiB of that. With sparse entries, each of 4,000 candidate runs seemed to
overlap most of 1,200 tasks, and the tasks' lists held 1.7 million pointers. Those runs now share one list:
50 MiB and 53 s. Indices spill only under pressure, because every task then reads an index page of every such run.

### Tasks

A task was sized for 16 bytes per input key. The workloads write 2 to 4 bytes per position, a 16×16 tile
puzzle 330, and two pieces on an empty 32×32 board 1,200. Peak resident MiB, single runs:

| change | tiles, 300,000 positions, `--memory` 128 | tiles, 5 million, 256 | two pieces, 128 |
| --- | --- | --- | --- |
| before | 259 | 684 | 411, in 28 s |
| size by the last round's output per position | 57 | 147 | 278, stopped after 200 s |
| at most 2,048 tasks for that reason | 57 | 148 | 172, in 48 s |
| slices drop the rest of their spill pages | 57 | 142 | 115, in 46 s |

The last depth of the two pieces reads 625 MB of candidates, all duplicates, which the first change cut into
tasks of about 3,000 keys. That still depended on the estimate.

f883955 adds bounds that do not. Stopping a step when its output is full would not have been enough, because one block
of 16,000 positions can write 60 MB. So the step goes on and hands its runs to the run store, which can spill them.
Four other things grew with the moves per position: the generator's batch, the new successors of one block, the slices
that one task reads, and the generator that samples neighbors. Merging a task's candidates before they leave it also
removes most of the quadratic reading. Peak resident MiB with `--memory 64MiB`, single runs on a busy machine:

| one-cell pieces, `piece` metric | before | after |
| --- | --- | --- |
| two on 24×24 | 73, in 73 s | 37, in 12 s |
| two on 32×32 | 60, and the job fails | 49, in 85 s |
| three on 16×16, to depth 2 | 73 | 36 |
| three on 32×32, to depth 2 | 83 | 54, and the job fails at the limit of its sparse indices |
| ten on 16×16, to depth 2 | 1,796 | **96** |

The last one has two-word keys, and about 180,000 of them share one prefix. A block cannot be smaller than a prefix,
so it also peaks at 160 MiB with `--memory 128MiB`. Blocks that end at any key would fix that; they were not built.
Hashing all but 16 low bits into the prefix, not all but 24, gave 84 MiB and cost up to 9% more bytes per key; it was not kept.

### The trace

The trace interval came from the successor counter, which for parking omits four in five neighbors, so
the trace reached 291,000 positions instead of 20,000. A factor of five for parking was the first fix. Now
each task of every eighth round counts all neighbors of 16 positions. That gives 13 to 17 on `parking-slide-70m`,
where the factor gave 15 to 20, and the same 4 to 5 as before on three sliding workloads.

An estimate is still no bound: with one neighbor fewer in the formula, one query of that parking lot had 53,000
positions. So the trace now splits a distance that exceeds its memory, and searches the parts depth first. Parts
lose the deduplication between them, which costs time but not the canonical choice: a position that is reached by
too long a walk cannot be on a path to the retained depth.

## The bounds of the outward search

The interval follows from the mean neighbor count of sampled positions, so that the outward search has about
20,000 positions. If a distance still exceeds its share of the [memory plan](../docs/engine.md#memory), the trace searches
it in parts, depth first, with one gather per part.

Behind a bottleneck, the estimate is far too low, because the search has not yet seen the positions around x. The
outward search is therefore bounded:

| successors of one outward search | the trace |
| --- | --- |
| Over 2^20, if the depths below d fit in half of its memory | Computes those depths again on the driver, and follows them one move at a time. |
| Over `min_trace_successor_limit`, and more than the search generated per thread | Makes the search start again and retain every depth. That counts as a recovery. |

A trace stops after every batch if its job or attempt has ended.
