# Converting at the final width

**Problem.** On 499 one-core machines, `auto` kept positions for trays of 33 and 39 billion, although a wide round took 60 ms of each processor with matrices, and
122 to 146 ms with positions. With the conversion forced, the first half of the deep tray took 15.5 to 18.5 s instead of 11.1 to 12.3. Apart from
[paused machines](steal-time.md), matrices lost in their first 50 depths:

| event | members | seconds |
| --- | --: | --: |
| The conversion of 7 million positions, and the first step | 225 | 0.9 + 0.3 |
| The widening at depth 220, which built all tables again, and the next three rounds | 499 | 1.5 |

On 64 machines, the first row took 1.1 + 0.6 s. A [measured width](measured-width.md) would make the search narrower still at that time.

## Options

| option | verdict |
| --- | --- |
| Convert later, at 60 to 100 million positions | The conversion takes about 7 µs per position of a depth on those machines, so it would cost about 2 s more, and save 0.5 s. Not built. |
| Give only the conversion's output the final width | The few old members would still convert everything. Not built. |
| **Widen first, and convert two depths later** | Chosen, unless the depths grow faster than the width would |

The final width is that for six keys per unit of the table load. Three trays had 4 to 8 at their peaks.

A design now needs 40 instead of 100 million legal positions per machine, and at most 360 per line instead of 800 at 500 machines. Both
follow from an estimate: 1.3 s for the two conversions, against 55 ms saved in each of 85 wide depths once the paused machines are left out.

## On 499 machines

These are single runs, with all other changes of this release. [Another entry](figures-after-0.5.0-cluster.md) has the whole jobs.

| job | conversion and first step, s | reversion, s | a wide round, ms |
| --- | --: | --: | --: |
| The deep tray of 33 billion | 0.97 + 0.20 | 0.33 | 100 to 135 |
| `sliding-step-40g` | 0.58 + under 0.15 | 0.43 | 100 to 140 |

No search widened a second time. The conversion was no faster than on 225 members: it had a sixth more positions, and each member still builds the plan.
The driver's own plan stopped the deep tray for another 0.47 s.

Depths of 7 to 55 million positions take about 55 ms on 400 members, where positions on 100 would take 25 to 50. A later conversion and an earlier reversion still do not pay, by these figures:
twice the frontier saves about 10 depths of 20 ms at each end, and adds 0.3 to 0.5 s to each conversion. That is an estimate. A cheaper conversion would change it.
