# The cost of checkpoints

**Problem.** Checkpoints took 29% of `sliding-step-2g` on 9 one-core machines, against a limit of 15%. They were due
at a growth of 7% of the positions *so far*, which is almost every depth while the frontier grows. The other limit
is that one loss repeats at most 10% of the positions.

## The two limits conflict

A checkpoint holds two depths and recovery expands the second again, so with a checkpoint every k depths a loss
repeats 1.5 to k + 1.5 of them. A model over the expected histograms gives the positions saved, as a multiple of the
total, and the worst share that a loss repeats:

| rule | `sliding-step-2g` | `sliding-step-40g` | `sliding-piece-2g` | `parking-slide-2g` |
| --- | --- | --- | --- | --- |
| widest depth | 2.7% | 2.2% | 3.6% | 7.5% |
| 7% of the positions so far | 1.12, 10.4% | 0.98, 9.3% | 1.31, 12.0% | 1.74, 18.5% |
| 7% of the true total | 0.45, 12.9% | 0.37, 11.9% | 0.56, 15.4% | 0.96, 25.2% |
| before a loss could repeat 10% of a forecast total; no depth saved twice | 0.81, 10.1% | 0.71, 10.3% | 0.83, 12.5% | 0.92, 25.2% |

So 10% needs most positions saved, and parking misses it even with a checkpoint at every depth. On the tunnelled
machines a checkpoint takes as long as the search of one depth, so no interval meets both limits there.

The forecast is 1.6 times the positions up to the widest depth so far. Those are 45 to 62% of the total on 16 of 18
workloads, and 28% and 78% on the others.

## Compression

zstd and its peers gain nothing on random keys, so I had not tried them on real ones. These are one member's
runs, each compressed alone: the size, then the ns per byte to compress and to inflate.

| runs | LZ4 | ISA-L DEFLATE, level 1 | zstd, level 1 |
| --- | --- | --- | --- |
| `parking-slide-2g`, shards | 0.30; 1.7, 0.4 | 0.23; 1.9, 1.3 | 0.22; 2.7, 0.9 |
| `untuned-parking-9x9`, shards | 0.25; 1.6, 0.5 | 0.18; 2.1, 1.3 | 0.17; 3.0, 1.1 |
| `parking-slide-2g`, candidates | 0.40; 1.9, 0.6 | 0.30; 3.6, 2.1 | 0.30; 3.8, 1.3 |
| `sliding-step-2g`, shards | 0.98; 1.2, 0.1 | 0.85; 4.0, 3.0 | 0.87; 3.0, 1.0 |
| `tiles-2x7-44g`, shards | 0.98; 1.3, 0.1 | 0.87; 3.9, 3.3 | 0.88; 3.9, 1.1 |

Parking's gaps repeat, probably because distant lanes hardly interact. Shards now use ISA-L, which was already a
dependency, until a run fails to shrink by a third (19c27bb).

Compressed candidates were not built. Credit bounds a receiver's memory in bytes on the wire, so a parcel that
inflates fifty times would break `--memory`; and compressing whole frames would load the one event thread at
every hop.

## Result

5087d76 measures what checkpoints cost and stops at 10% of the attempt's time. Nine one-core machines, alternating;
seconds, then bytes per position:

| | before (d1fbc6a) | schedule alone | and compression | no checkpoints |
| --- | --- | --- | --- | --- |
| `sliding-step-2g` | 22.1 to 24.7; 1.62 | | 17.9 to 20.5, median 19.1 of 7; 0.62 | 12.8 to 18.8, median 16.5 of 7; 0.24 |
| the same, one node killed at the widest depth (4 runs) | 25.6 to 27.4, 8 to 10% repeated | | 21.4 to 24.7, 7 to 25% repeated | |
| `parking-slide-2g` | 27.1 to 29.8; 2.26 | 22.7 to 23.7; 1.29 | 21.7 to 26.3; 1.00 | 19.3 to 19.7; 0.67 |

Fewer checkpoints end the job sooner *even with* a loss, so the cost has priority over the repeated share. Under a
bound on the cost, compression saves no time; it buys about twice as many checkpoints.

The timelines put the checkpoint rounds' extra time at 10% for the sliding design and 8% for parking. The whole
runs differ by 14% and 19%. I did not find the rest; the kernel's later writeback is a candidate.

On 9 local nodes the bound on the cost is not reached, and the three 2-billion workloads take the same time as before
(three alternating runs). Parking sends 1.0 bytes per position instead of 2.2. A loss at the widest depth of
`sliding-step-2g` repeats 7.5 to 7.6%, against 7.3 to 10.1%. Wrong guess: I expected the forecast to save a quarter of
the bytes there. It saves none: the old rule's minimum interval had already omitted the early checkpoints.

A first version charged only the confirmed checkpoints. The driver asks for the next one in the round that reports
the last one's cost, so they came in pairs. A pending checkpoint now counts like its predecessor.

A bound on the cost could starve a job under frequent failures. From the second recovery on, an attempt therefore saves
whenever half of its age is unsaved, which costs a logarithmic number of checkpoints.

## The rules of checkpoints

A checkpoint is a snapshot that a second node also stores, with the trace entries that it needs. The driver requests one:

- from a million positions on, after the longest of `min_checkpoint_interval` (1 s), a fifth of the search time, and the interval at which it repays its copies' measured time, or sooner while the depths grow;
- with each snapshot of a sole member;
- after a conversion, handover or replay (for large matrices one step later, as a seed), and every few steps while failures recur;
- when a log exceeds its disk's free space.

Copies travel outside the attempts, in one [window](../docs/wire-protocol.md#copies) per node, to another machine if possible. A stopping, retired or nearly full
node refuses. A checkpoint replaces its predecessor once all parts are copied. When a holder fails, another copies the entry again.
While failures recur among five or more nodes, each part has three holders.

Workers vanish together, so their copies go to the nodes, space permitting. Beyond four workers per node, only as many checkpoints do as
cost a twentieth of the time, or are repaid by such losses. The nodes keep the last of those.
