# Release 0.4.0 on separate machines

[Performance](../docs/performance.md#clusters) has the method and the current times. This entry has the targets, the
predictions and the misses. The runs on 600 machines used d353864, except the last burst and Climb Pro 24, which also had
the change of drivers below. The others used commits up to 2f8b6fa. A lost machine is a stopped process, unless it is called destroyed.

| measure | target | predicted | measured |
| --- | --- | --- | --- |
| `sliding-step-40g`, 64 machines | 18 s | | **46 s** |
| The same on 3 nodes and 61 workers | 1.05 times | | 0.95 |
| One of 64 lost: time added; expanded again | 3 s; 5% | | **4.1 s**; 5.0% |
| The same with matrices forced, and the machine destroyed | exact | | exact, 51 s; 3.0% |
| `sliding-step-40g`, 600 machines | 8 s | 12 s | **12.3 s** |
| Time added there by one node; the driver; 30 nodes | 3; 4; 5 s | 3; 4; 6 s | 2.3; 2.9; **8.7 s** |
| Climb Pro 24: depth 111 on 64; depth 134 on 600 | 16; 40 s | 45 s on 600 | 15; 30 s |
| 100 jobs, 600 machines | 20 s | 12 s | **48 s** |
| 100 jobs, 64 machines, over their one-core times / 64 | 1.5 | | **1.9** |
| Medium jobs beside Climb Pro 24, over their time alone: worst of six | 3 | | 2.9 |
| Huarong Dao beside that and a pack of 12,000, p99 | 250 ms | | **381 ms** |
| `parking-slide-140g`, 64 machines | 8 s | | 8.0 and 7.5 s |
| `henderson-7x7`, 64 machines | as fast as one | | 14.4 s; it never leaves its driver |
| `tiles-2x7-44g` with positions, one of 24 lost at depth 63 | one recovery; 10% | | one; about 15 of 150 s, by its depths' times |
| Then all 24 lose power | 15 s repeated | | No complete depth is repeated, but **40 s** pass in copying |

## What limits the misses

- **One large sliding job** keeps positions, because [matrices gain nothing there](distributed-matrices.md). It is
  only about a tenth faster than in 0.3.0.
- **The burst on 600 machines** first had one driver for all 100 jobs, because drivers were counted for packs of small
  jobs. It started about one job a second, and 27 had ended after two minutes. A batch now has up to one driver per 12
  nodes. The remaining 48 s were not profiled. In the first run, shrinking shares caused handovers of 5 to 15 s each, and
  jobs that started with a large share converted late or never. A pack of 660 small lots takes 0.8 s with the added
  drivers; it was not timed without them.
- **The loss of 30 nodes** was not profiled.
- **The copying after the power loss** was the job's first checkpoint. [Replay](replay.md) has the fix, which ran only
  in the simulator.

## Not run

`tiles-3x5-650g`, and therefore the fifteen puzzle. With matrices on 64 machines, `tiles-2x7-44g` had counted 34 billion
positions after 60 s, which predicts about 20 minutes instead of 180 s. `parking-slide-140g` with positions had counted
47 billion when its limit of 200 s ended it, so its histogram is still confirmed only by set-based searches.
