# Why 32 threads are idle

**Problem.** Designs of 1 to 2 billion positions kept 32 threads 43 to 50% busy. I timed every round's planning and tasks on an idle machine.

| ms, with the same minimum task for every representation | `sliding-step-2g` | `sliding-piece-2g` | `tray-3-0-piece` |
| --- | --: | --: | --: |
| The whole command | 3,970 | 10,560 | 2,640 |
| Tasks of the rounds, divided by 32 | 2,210 | 4,280 | 1,080 |
| Waiting for a round's last task | 860 | 2,290 | 1,160 |
| Planning, and between rounds | 200 | 300 | 100 |
| Single-task rounds at the end, the trace, start and exit | 700 | 3,690 | 290 |

Wrong guess: I expected planning and routing. They take 3 to 5%. The choice of the representation takes 40 to 230 ms on one thread.
The conversion keeps all threads busy, but is a fifth of `sliding-step-2g` and 6.4 of 40 s of `sliding-step-40g`.

The loss is in rounds whose key count says nothing about their time: thin depths, whose cost is per matrix, and the first ones, which build
tables. A thin depth of `sliding-piece-2g` had 2 to 5 tasks of up to 48 ms.

## Options

The idle machine was taken, so these are estimates: each task's CPU time, from a run with 32 threads on 4 cores, scheduled in order on 32
threads. They vary by about 10%. The baseline already has a five times smaller minimum task for matrices.

| rounds of matrices: ms; the same at a perfect balance | `sliding-step-2g` | `tray-3-0-piece` | `parking-slide-2g` |
| --- | --: | --: | --: |
| Baseline | 901; 579 | 872; 423 | 210; 134 |
| A minimum task that is 4 times smaller again | 840; 623 | 867; 478 | |
| And first tasks of 1/2 of a thread's share, instead of 3/4 | 818; 650 | 774; 470 | 257; 178 |
| And 1/3, with a third of the maximum task | 794; 661 | 757; 483 | 243; 164 |

Smaller tasks everywhere cost about as much CPU time as they save waiting, so I chose two narrow rules:

| change | design | before | after |
| --- | --- | --: | --: |
| The minimum task falls with the keys per visited matrix | `sliding-step-2g`, rounds of matrices, with the single-task ones | 1,136 | 909 |
| | `sliding-piece-2g`, depths 184, 194 and 204 | 19, 21, 30 | 5, 6, 5 |
| | `tray-3-0-piece`; `parking-slide-2g` | 1,033; 293 | 993; 285 |
| The first step of matrices has 16 tasks per thread | `sliding-piece-2g`, that step | 545 to 780 | 278 |

**Left.** The widest rounds are 80 to 95% busy. While the frontier grows, single tasks build large tables and take 2 to 6 times the ideal
round. `sliding-piece-2g` still spends 1 s in single-task rounds. Sorting the tasks by their true time would gain at most 14%.
