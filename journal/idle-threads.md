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

## Visits and tables

A timeline of all tasks on an idle machine with 32 threads (Zen 3) showed that the longest task decided most rounds before and after
the widest ones. Those tasks had many thin bands, whose bytes say little about their time, or built tables.

| seconds and busy share; single runs, or the worse of two | before | a load per visit, and a quarter of the samples | **and all tables in the first step** | and tasks of a third |
| --- | --: | --: | --: | --: |
| `sliding-step-2g` | 2.40, 57% | 2.22, 62% | 2.15, 63% | 2.32, 63% |
| `sliding-piece-2g` | 6.02, 65% | 5.44, 73% | 5.14, 76% | 5.45, 76% |
| `tray-3-0-piece` | 1.90, 52% | 1.78, 57% | 1.57, 65% | 1.74, 65% |
| `tray-2-3-slide` | 2.55, 52% | 2.20, 62% | 1.97, 70% | 2.00, 70% |
| `tray-2-1-step` | 1.76, 44% | 1.48, 53% | 1.36, 60% | 1.47, 59% |
| `tray-1-2-piece` | 1.75, 47% | 1.55, 53% | 1.41, 63% | 1.50, 64% |
| `untuned-sliding-4x8` | 0.61, 34% | 0.52, 40% | 0.50, 46% | 0.52, 44% |

Smaller tasks again cost what they saved. The last two designs reach under a third of their placements, so the unused tables add 7 to
12% of CPU time and 6 to 12% of memory. Only one machine with at least 8 threads builds them, and only if that takes under about half a second.

**Left** in `sliding-step-2g`, with the smaller tasks: 0.3 s between rounds, in which one thread plans; 0.14 s of thin depths of positions,
with 0.05 s for the plan; and 0.1 s for the start, the trace and the exit. Planning a round during the one before it was not tried.
