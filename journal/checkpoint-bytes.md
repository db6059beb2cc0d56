# The bytes of checkpoints and logs

**Problem.** Half of a distributed search's traffic was checkpoints, and its log took up to 29 bytes of disk per position of a node's
share of the widest depth, against a goal of 9. On eight machines with small disks, a full disk dropped one node after another.

I sampled the nodes' files every 100 ms, and classified them by their footers. All figures are single runs of one-thread nodes on
four cores of a busy machine. The schedule depends on time, so checkpoint bytes vary by about a fifth between runs. Every result was exact.

## Each change by itself

Bytes sent per position, in all and for checkpoints; then the fullest disk, per position of a node's share of the widest depth.

| | `sliding-step-2g`, 4 nodes | `tray-2-3-slide`, 8 nodes |
| --- | --- | --- |
| Before | 0.39, 0.19; 16.6 | 0.96, 0.46; 29.3 |
| Seeds, Huffman-coded | 0.30, 0.11; 11.1 | 0.75, 0.22; 21.7 |
| And the schedule, with that day's band order | 0.21, 0.06; 9.9 | 0.52, 0.05; 17.3 |
| And the balancer of units | 0.17, 0.05; 8.1 | 0.39, 0.05; 11.7 |

Snapshots and copies fell from 9.4 to 3.4, and from 14.9 to 2.0 of those disk bytes. The rest is output entries, which stay
whole in logs as small as these. Huffman coding alone gives 1.35 times, on samples of the files.

## Seeds

[step-life.md](step-life.md) planned a *seed step* as a new kind of round. It is not needed. Depth d-1 as the candidates, and d-2 in a role
that the step only passes on, are an input of the *preceding* step with the same output. The planner therefore files a seed under
that step, and the log, the output entries and the digests treat it like any other. `spec/seed_snapshot.pml` checks the equivalence, also beside
bands that prune. Depth d-2 cannot stay the previous depth: its inner moves would return to d-3.

Single positions keep whole snapshots. A seed would save about a third of theirs, and was not built.

## The schedule

The logs limit a failure to the lost member's part of the interval, so a wide search gains little from a checkpoint. The interval
is now at least Young's, sqrt(2 C M / r):

| term | value |
| --- | --- |
| C, the cost | The measured time per byte of the earlier copies of 1 MiB or more, for the last step's output. It takes two of a member's threads. |
| M, the time between failures | Twice the search time, over the recoveries plus one |
| r, a replay's time over the original's | 0.15 + 1.6 / width. This is fitted to the few runs of [replay.md](replay.md), and not measured at run time. |

It replaced the fixed 2 s before the first recovery. The price is a longer replay: the lost member's share of a longer interval.
With one of 9 nodes lost, `sliding-step-2g` repeated 3.3 to 7.9% instead of 2.1 to 6.6%, and took 13.8 to 17.6 s instead of 18.6 to 21.2
(three alternating runs; the new build also has a faster kernel and balancer).
A fifth of the search time remains the least interval, and decides where copies are cheap, as on loopback.

## The disk

`sliding-step-40g` on 4 nodes then peaked at 11.0: 3.7 of output entries, three own snapshots and two copies of 1.4 each, and 0.3 of
retained depths. Two further rules followed:

- Output entries before the checkpoint go once a log has 512 MiB. They serve only the loss of both copies of a part, which
  then costs a new start instead of a replay from depth 0. That replay saves most on many machines, whose logs are small.
- A checkpoint first removes a routine snapshot of over 128 MiB. A total power loss during its write returns to the preceding checkpoint.

With both, it peaked at 9.1: 2.6 of output entries, 5.0 of own snapshots, 1.4 of a copy and 0.2 of retained depths. Memory peaked at 9.1 too, with the
kept snapshot and the tables. It sent 0.16 bytes per position, half of them for checkpoints, because copies are cheap on loopback.

A failed spill used to drop its node even if most of its disk was recomputable. The node now gives up its output entries and copies
for the rest of the job. Giving them up only once could repeat forever, because a replay writes them again.

**Still missing.** With 8 GiB of disk and 2 billion positions per node in the widest depth, I calculate that checkpoints stop at about
half that width, and that the output entries since then do not fit. A loss then repeats all members' work since that checkpoint. Keeping only the
copies, without own parts or output entries, would fit at the full width.

## Retained depths

`greyhound-bus` has its goal at depth 138 of 167. On 4 nodes, its retained depths and their copies took 4.9 bytes of disk. Huffman coding and an
interval of 16 for depths of 2 million keys or more made that 1.5. The search sends 0.50 instead of 0.83 bytes per position, with the changes above.

## Denser products: not built

Wrong guess: I expected a Huffman table per stream, as in the prototype, to close much of the gap to its 0.1 bytes. These are samples of the
output entries of `sliding-step-2g` on 8 nodes, in KB:

| stream | raw | entropy of its bytes |
| --- | --: | --: |
| Indices and tags | 128 | 62 |
| Headers | 1,137 | 648 |
| Bitmaps of the words | 553 | 483 |
| Nonzero bytes of the words | 1,696 | 991 |
| All; one table gives 2,595 | 3,516 | 2,185 |

That is 16% at best, and 15% on `tray-2-3-slide`. A word has 2.1 bits set, so a sent position costs 9 bits, and only sending fewer helps much.
The likeliest gain is to omit the reverse of the crossing by which a position arrived. That needs each candidate's product, which merging discards.

A member sends 4 to 19 messages per depth at 4 and 8 nodes. At 0.19 ms each, that is small beside the bytes, and I left it.

## When a snapshot is no seed

Snapshots of matrices stay whole in the first step after a conversion, while
goal positions are collected, in a handover, and while failures recur within two steps. All entries of matrices are Huffman-coded.

## What a node removes when its disk fills

| condition | effect |
| --- | --- |
| The output entries exceed 512 MiB or the free space. | The node removes those before the checkpoint from then on. They help only if both copies of a part are lost. |
| They exceed twice the free space. | It removes all. A failure then repeats its work too. |
| A snapshot would take a third of the free space. | A node refuses such a copy, and a member of a distributed search skips such a snapshot. If that holds for the mean, there is no checkpoint. |
| Beside a large log, a spill fails, or a node that spills has used 7/8 of its disk. | The node drops its output entries and copies of snapshots, stores no more for this job, and stays in the search. |
