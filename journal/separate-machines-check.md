# The promise check on separate machines

The local check (`promise-check.md`) cannot drop unsynced writes. These runs used the same load generator
and checker on nine one-core virtual machines, with the clients on a tenth. A power loss there discards
what was not synced.

| commit | seed | faults, in 150 s or less | requests | jobs | jobs with a recovery | violations |
| --- | --- | --- | --- | --- | --- | --- |
| 5bbccee | 4107 | power loss on one node (twice) and on all; 4 nodes cut off; a one-way cut; one broken link; a pause; 4 disks wiped | 9,498 | 1,407 | 6 | 0 |
| c4c7403 | 9311 | the same kinds on other nodes, and a restart from a disk copy that was a minute old | 8,737 | 1,289 | 9 | 0 |

Seed 9311 ran twice, because the first history was lost before it was checked. The nodes had ample
memory, and no fault was aimed at spilling, the trace or a layout change; the local runs cover those.
