# Bursts of large jobs

## Problem

A hundred jobs of about 2 billion positions took [48 s on 600 machines](figures-0.4.0-cluster.md), where one of them
needs about 6 s on six. It had never been profiled. The figures here come from the real engine in the simulator, with each
task charged its measured CPU time, one thread per node, and one pack of equal jobs. They are single runs on a busy
machine. The burst has not been repeated on separate machines.

## Causes

The widths of each job by depth showed the second cause; the first was found by reading.

1. **Most chosen drivers got no job.** The earlier fix chose one driver per 12 nodes, but the jobs were still dealt in
   blocks of 16. So 100 jobs had 7 drivers, each of which starts four searches at a time and takes part in all their rounds.
   A block now shrinks until every chosen driver has one.
2. **Revoked shares were kept for 2 s.** The first jobs to ask get large shares and invite those machines. Milliseconds
   later the shares shrink, and the remaining machines can lie behind revoked slots. Such a job ran on one to three
   machines of its six, or on those of other jobs, until `share_change_delay` ended. That delay protects a search with
   much to move, so it is now at most 50 ms plus the search's age.

| seconds until the last job ends | before | with 1 | with 1 and 2 | reference |
| --- | --- | --- | --- | --- |
| 20 of `sliding-step-100m`, 120 nodes | 2.45 | 1.56 | 0.90 | 0.64 for one job alone on six nodes |
| 9 of `sliding-step-2g`, 54 nodes | 10.2 | | 6.9 | 5.9 for the fastest job of the burst |
| 100 of `sliding-slide-30m`, 600 nodes | 1.67 | | 1.14 | |

In the second row, the members that joined fell from 200 to 78, the handovers from 4 to 0, and the bytes sent from 5.5 to 4.2 GB.

## What remains

- When jobs end, the last ones widen onto the free machines, and each new member builds tables. The job that widened from
  7 to 27 machines in its last second was the slowest, at 6.9 s. A width should weigh the remaining work; that was not built.
- A pack has at most one driver per 12 nodes, so a driver still serves about two jobs. More drivers cost a pack of small
  jobs more record writes, and a job's size is unknown at its submission.
- A search keeps revoked machines for 50 ms even if it has only just started. Delaying the first allocation would avoid
  the churn, but would slow a lone job; it was not tried.
