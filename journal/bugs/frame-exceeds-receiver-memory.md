# A node of 64 MiB beside nodes of 4 GiB took 135 MiB

A tester (a model) let a small node join two large ones in `tiles-2x7-44g`. Its peak RSS was up to 135 of 64 MiB, and an attempt
failed without a fault, because a frame did not fit among the unspilled runs.

A frame held all that one task had for one member, which the sender's memory sizes, and flow control let a frame of any size start.
A compressed routed run was as large, and credit counted only its compressed bytes.

Each frame now carries the size class of its sender's tasks. For a peer with smaller tasks, `AttemptLinks` divides a frame between
routed runs, so that each part fits the credit, which then counts the bytes after decompression. Compression works on groups of 1 MiB.

| option | why not |
| --- | --- |
| One limit for all frames | More messages between large nodes. |
| Always end a frame at the credit limit | With hundreds of peers a window is about 1 MiB, so equal nodes would wait for round trips that they now avoid. |
| Size all tasks by the smallest member | One small node would slow down every large one. |

Between equal nodes, only a link's first frame is divided, and only above 1 MiB. The trailer keeps its 80 bytes. One record of labels is still never divided.

With this fix alone, the small node took 53 to 54 MiB in three runs and just over 64 in one. With [measured allocations](../measured-allocations.md), it took 51 in two runs.

`FrameBoundTest` and `RoutedRunTest.CompressesALargeOutputInBoundedGroups` show it.
