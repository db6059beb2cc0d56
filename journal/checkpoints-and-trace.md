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

## Memory that cannot spill

`parking-slide-2g` on three nodes of 64 MiB peaked at 66 MiB, because the indices of spilled runs stay
in memory. A node past a hard limit now reports a lack of capacity, and that job fails with its cause.
On four nodes of 128 MiB it completes at 92 MiB.

The trace interval came from the successor counter, which for parking omits four in five neighbors, so
the trace reached 291,000 positions instead of 20,000. The estimate now multiplies by five for parking.
That retains more depths; its cost was not measured by itself.
