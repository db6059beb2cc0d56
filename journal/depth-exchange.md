# Ending a depth on 600 machines

Figures are single runs on one-core virtual machines with a tunnelled network.

## Problem

A design has hundreds of depths. The design's measurements gave 292 ms for an empty full-mesh round
on 600 machines, 26 ms on a 25x24 grid, and 12 ms for a tree barrier on top of that.

## Decision: the end markers carry the reports

Slots are numbers in mixed radix, and a round has one stage per digit. Each link carries exactly one
end marker per round, with the merge of the reports that its sender has seen. After the last stage
every member has all its data and the same merged report, and derives the next state, layout and
grid by itself. No tree and no coordinator is on the path of a depth. A thin depth on 600 machines
takes about 20 ms in all.

Ragged grids would count some reports twice, so a width is a whole number of rows and the other
nodes are spares. After one loss, 575 of 599 nodes work: 4% of the capacity for a simpler protocol.

The merged report has a few bytes per member (share, speed, time, offers). That part of a member's
work grows linearly with the cluster; messages grow with its fourth root.

## How many stages

`sliding-step-2g`, 64 machines, no checkpoints:

| grid | total | waiting | exchange | bytes/position |
| --- | --- | --- | --- | --- |
| mesh (63 links) | 9.6 s | 4.4 s | 1.5 s | 0.70 |
| mostly 8x8 (14 links) | 9.1 to 9.5 s | 2.3 to 2.5 s | 3.4 to 4.0 s | 1.10 |
| 4x2x4x2 (8 links) | 7.2 s | 2.4 s | 1.7 s | 1.57 |

`sliding-step-40g`, 600 machines:

| assumed cost of a message | total | search | waiting | exchange | bytes/position |
| --- | --- | --- | --- | --- | --- |
| 0.2 ms, its CPU time (two or three stages at wide depths) | 28.1 s | 6.0 s | 8.5 s | 13.5 s | 1.83 |
| 1 ms (four stages; chosen) | 22.5 s | 6.0 s | 8.5 s | 7.8 s | 2.42 |

The prediction before that run, from the 64-machine figures, was 6.5 s of search, 5.8 s of waiting
and 4.5 s of exchange, 17 s in all, and up to 45 s if the stalls below grew with the node count.

## The stalls of 200 to 350 ms

About one wide depth in five ends 200 to 350 ms after its slowest node. They are most of the
exchange time. What was tried, on 64 machines:

| guess | test | result |
| --- | --- | --- |
| TCP's 200 ms minimum retransmission timeout | `TCP_RTO_MIN_US` of 20 ms | in effect, stalls unchanged; removed |
| BBR's pacing and its 200 ms probe | cubic | unchanged; removed |
| removing old checkpoint files (stalls seemed to follow checkpoints) | no checkpoints | unchanged |
| a stalled process or virtual machine | a 20 ms timer that logs lateness | never late by 50 ms on any node |
| bursts at the end of a depth | 40 KB frames and small tasks | unchanged |

Nearly all retransmissions were acknowledged as duplicates, so the packets were late and not lost.
The cause is below the product's sockets, probably in the tunnel. Fewer links per node gave fewer
stalls, which is why the cost model charges 1 ms per link. `hedged-frames.md` has the remedy.
With it, costs of 0.3 ms per link and 14 ns per byte (fewer stages) were still no better: 8.6 to 8.7 s
against 8.1 to 8.5 s on 64 machines, and 20.6 s (one run, three members retired) against 17.5 s on 600.

## What limits the 600-machine time

Search is about a quarter of it. The rest is the barrier: the slowest of 600 shared-host machines
takes about twice the mean at each depth, and any link's stall stops everyone. Removing that needs
members that run a depth ahead on ranges whose inputs are complete; see `lookahead.md`.

## The width is too large for medium depths

Later runs of `sliding-step-40g` with four stages took 24.6 to 27.1 s on other machines, with 9.3 to
12.2 s of exchange, so the 22.5 s above was a good run, and the gain of four stages is not established.

`sliding-step-2g` takes 11.5 s on 600 machines and 8.0 s on 64: search falls from 3.3 to 0.8 s, but
exchange rises from about 2 to 8.5 s. The width rule (40,000 positions per thread, widening fourfold)
ignores the stalls. A later timeline gave a fixed cost per round of 8, 15, 22 and 40 ms at widths of 24, 75,
225 and 600, about 1.55 ms times the square root, and 130 ns per position. Their sum is least at a width
proportional to the frontier to the power of 2/3, which is now the rule. Its gain was not measured apart.

## Thin depths

A thread switch costs more than a depth of 100 positions, so one worker runs consecutive thin depths
in a loop. `parking-deep` (3,115 depths) takes 0.16 to 0.2 s on any cluster size.

## 1,000 processes

On an idle 32-core machine, `sliding-step-2g` on 1,000 node processes took 48 s and 8.5 bytes per position.
An earlier run, on 20 cores shared with builds, was cancelled at its 90 s timeout with 98.8% counted.
