# Converting the tail back to positions

**Problem.** A deep tray has 700 to 850 depths, and over 400 of them, behind the peak, have under a million positions. On 64 one-core machines,
the depths from 365 on held 0.1% of the positions of such a tray, and took 9.3 of its 51.6 s. The search stayed on 62 members until a depth
had under 50,000 positions, at 40 to 75 ms per depth.

The width was not badly chosen. A depth of matrices costs 10 µs per visited band, however empty, and a new owner builds a band's tables
in about 190 µs. On one loaded machine, where positions took 75 to 95 ns each:

| depth of a tray of 27 billion | 360 | 380 | 400 | 440 | 480 | 520 | 600 |
| --- | --: | --: | --: | --: | --: | --: | --: |
| Millions of positions | 21.7 | 8.6 | 3.7 | 0.77 | 0.21 | 0.077 | 0.013 |
| Processor time of matrices, ns per position | 53 | 100 | 143 | 310 | 520 | 700 | 1,200 |

## Options

| option | verdict |
| --- | --- |
| Narrow earlier | On paper, the old rule was within a few depths of the best: each narrowing costs 25 depths of work in tables. |
| Prepare the tables on the future owners | The members have one core, so that time still delays the rounds. Not built. |
| Revert, and send all positions to the driver | It needs no samples, but 10 million positions would cross one link. Not built. |
| **Revert, with a partition map from samples** | Chosen |

The candidates of matrices lack the inner moves, so the reversion drops them, and expands the previous depth with the stepper of positions.
It costs 5 µs per position of a depth. I had guessed 2; the time is spread over the word graph, the sort of the pieces and the key's layout, and was not optimized.

A search reverts when a depth saves the fraction of that cost by which the depths shrink. If positions would also narrow it, it reverts as soon as they are no slower.
A recovery abandons an open reversion, because its samples are lost. No message or log entry is new, so the models are unchanged.

## Gains

| `sliding-step-2g`, single runs on four loaded cores | before | after |
| --- | --: | --: |
| 16 nodes: depths from 160 on, in rounds of several members | 1.04 s in 89 rounds | 0.79 s in 33 rounds |
| One node, with the first guess of the cost: reversion at depth 174 | 9.7 s | 9.6 s |

The gain on one machine is within the noise. On 499 machines, the deep tray reverted at depth 338, with 9 million positions, in 0.33 s. Its remaining 400 depths
took about 2.2 s, at widths of 100, 25, 8 and 1. With positions throughout, they had taken 4.7 s, on more machines and beside paused ones.

**Limits.** A search with `hardest_start` or forced matrices never reverts. The rule that converts again after renewed growth has only unit tests, because no known tray has a second peak.
