# The promise check on separate machines

The local check (`promise-check.md`) cannot drop unsynced writes. These runs used the same load generator
and checker on nine one-core virtual machines, with the clients on a tenth. A power loss there discards
what was not synced.

| commit | seed | faults, in 150 s or less | requests | jobs | jobs with a recovery | violations |
| --- | --- | --- | --- | --- | --- | --- |
| 5bbccee | 4107 | power loss on one node (twice) and on all; 4 nodes cut off; a one-way cut; one broken link; a pause; 4 disks wiped | 9,498 | 1,407 | 6 | 0 |
| c4c7403 | 9311 | the same kinds on other nodes, and a restart from a disk copy that was a minute old | 8,737 | 1,289 | 9 | 0 |
| 441e21c | 42711 | plan A | 10,637 | 1,751 | 10 | 0 |
| 441e21c | 42712 | plan B | 8,274 | 1,303 | 5 | `MEMORY_LIMIT`: 5 nodes used 71 to 80 MiB |
| 04f6ea6 | 52711 | plan A | 9,555 | 1,573 | 10 | 0 |
| 04f6ea6 | 52712 | plan B | 8,152 | 1,249 | 3 | 0; at most 56 MiB |
| 1de84e4 | 379468 | plan C | 8,270 | 1,413 | 14 | 0 |
| 1de84e4 | 379629 | plan D | 8,511 | 1,571 | 8 | 0; at most 62 MiB |
| 95fa6c0 | 380539 | plan C | 8,831 | 1,583 | 27 | 0 |
| 95fa6c0 | 380703 | plan D | 8,015 | 1,411 | 3 | 0; at most 50 MiB |

Seed 9311 ran twice, because the first history was lost before it was checked. In the first two runs, the
nodes had ample memory, and no fault was aimed at spilling, the trace or a layout change.

## The plans of release 0.2.0

| plan | memory | large jobs | faults, in order |
| --- | --- | --- | --- |
| A | default | 40 to 200 million positions, one after another | power loss of a member in a layout change, of a member in a trace, and of the driver in a trace; power loss of 4 nodes, which return with old disks; a paused coordinator; 4 nodes cut off; a slow and lossy link; a node that cannot send; single links cut for 0.5 s and 4 s; power loss of all |
| B | 64 MiB | `parking-slide-70m`; `parking-slide-2g` and `sliding-piece-2g`, which spill 4 to 8 GB each | power loss in a layout change and in a trace; a slow disk; power loss of 4 nodes, which return with empty disks; a node that cannot receive; a paused coordinator; power loss of all; silent power loss of one node, which returns empty |

To hit a layout change or the trace, the victim polls the job's progress and kills its own process when the width
passes 4 or the depth reaches the optimal move count. The power loss follows. All ten such kills met their condition.
The four nodes lose their power one after another, so the later losses can hit a recovery.

Each node's exit status, position files and peak RSS, sampled each second, were recorded too. No node crashed, and no
file remained. [The local check](promise-check.md#the-check-of-release-020) explains the excess memory, which 59af78a fixed,
and the counters that a power loss of all nodes sets back.

## The plans of release 0.3.0

The load now has batches, exports, `hardest_start` and [new families of puzzles](promise-check.md#the-check-of-release-030).

| plan | memory | large jobs | faults, in order |
| --- | --- | --- | --- |
| C | default | new tiles, large boards, a lot and a sliding design, and two workloads, one after another | a paused coordinator that returns; 4 nodes cut off; a node that cannot send; 4 nodes that cannot send to 3 others; power loss of 4 nodes, which return with old disks; power loss of all; power loss of a member in a layout change, of a member in a trace, and of the driver in a trace |
| D | 64 MiB | new tiles; `parking-slide-2g` and `sliding-piece-2g`, which spill about 5 GB each | power loss in a layout change, in a trace and while spilling; four kills 5 s apart; power loss of all; a paused coordinator; a node that cannot receive; power loss of 4 nodes, which return with empty disks; a slow disk with a lossy link |

All twelve aimed kills met their condition. The victim sees a width only after the first round that has it, so a kill
"in a layout change" hits the rounds that still spread the ranges, or the next one. No node crashed, and no file remained.
