# What limits a trillion positions on 600 members

**Problem.** No search of matrices had run on more than 64 members. I expected the whole plan, the reports and the driver to limit 600.
`balance_benchmark` ran `stairwell-piece` on 600 members up to depth 27, where one process runs out of memory.

| per member | measured | verdict |
| --- | --- | --- |
| The conversion at depth 22 | 0.4 s, at most 1.2 | Small |
| Tables until depth 27 | 0.16 s; about 0.3 s until depth 40 in the replay below | Small |
| Planning and the merged report | 0.3 to 1.6 ms and up to 43 KB per depth | Small |
| The driver's plan of 16,384 units | 13 to 17 ms | Small |
| Bytes for owners outside the row and column | 47 to 66%, of which 32 links carry 97% | [Direct frames](direct-frames.md) |
| **The busiest member's work and bytes** | **5 to 7 times the mean work, 8 to 11 times the mean bytes** | The limit |

On 64 real machines, the same design reached depth 36 (36 billion positions) in 73 s, and the mean machine was busy for 33. Its fullest node had 1.4 GiB,
with 134 million positions per member; I expect 100 million at the widest depth on 600. Under the `piece` metric, the frontier grows by 30 to 50% per depth and passes a unit
in about 15 depths. The balancer's constants came from traces of at most 64 members.

## Replays of traces

I recorded each band's work and a sample of its products, and replayed them through `UnitBalancer`, with 28 ns per sent byte and noisy speeds. The model's
bytes match the benchmark's within 15%. *Tray* has 104 billion positions, and is scaled by 7 for 600 members. The same traces chose the constants, so the gains are optimistic.

| seconds: the sum of each depth's slowest member | `stairwell-piece` to depth 40, 600 | tray, 600 | tray, 64 | `sliding-step-40g`, 64 | the same, 32 on loopback |
| --- | --: | --: | --: | --: | --: |
| The mean member | 5.4 | 29.8 | 30.1 | 12.1 | 17.7 |
| Before | 19.0 | 80.6 | 54.7 | 17.1 | 21.7 |
| Reports at every depth, and units frozen for 10 depths as before | 18.3 | 67.9 | 50.7 | 16.9 | 22.1 |
| The same, frozen for 2 | 14.1 | 61.0 | 48.2 | 17.0 | 22.1 |
| Only 0.7 × ∛members intervals each, instead of 2 | 14.7 | 64.6 | 49.3 | 17.4 | 21.7 |
| Both | 11.8 | 55.6 | 44.6 | 17.6 | 22.1 |
| **Both, and twice the units** | **11.9** | **53.2** | **45.2** | **17.0** | **21.4** |

A search over 16 further constants gained under 2%. So did a forecast that returns toward the tables' shares. Counting each unit's traffic as work gained 1%, and
the true future work instead of a forecast 7%. The slowest member still takes 1.7 to 2 times the mean.

On real machines the tray went from 58.0 to 46.2 s on 64 × 1, together with the direct frames. An earlier pair with only a part of this change showed no gain.
On one 32-core machine, `sliding-step-40g` went from 41.2 to 33.9 s on 32 × 1, and from 31.3 to 28.3 s on 4 × 8. These are single runs.
Three runs on another one gave medians of 25.2 s on 1 × 32, as before, 34.8 s on 32 × 1 and 30.1 s on 4 × 8. The ratios are 1.38 and 1.19, and in the worst run 1.50 and 1.33.

**Estimate for `stairwell-piece` on 600 such machines: 80 to 160 s,** if about 750 billion positions are reachable. The two traces extrapolate to 55 and 90 s.
The tray took 1.0 to 1.6 times the model's time on 64 machines, and thin depths add about 15 s. Bytes are 70% of the mean member's time.

## 600 processes on 8 machines: not completed

The tray ran on 600 members, with direct frames, and reached depth 31 in 19 s. The 75 processes of a machine share one tunnel, and pings then waited over 1.3 s behind data.
The job advanced to depth 40 through three recoveries. It then failed there 13 times in 2 minutes, until I stopped it. The earlier build was not tried.

Separate machines have a seventy-fifth of that load per tunnel, and the final runs on 64 had no recovery. The timeouts now
[back off](timeout-backoff.md) when suspicions prove false.
