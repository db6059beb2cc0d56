# Who owns a position, and how the load stays even

Baseline: tag `baseline`, commit `1cb62d58f593fcedf5a4e2fbf490ec1d5eef3ec2`, the first version that
ran the job from submission to result under `bench/run`.

Unless stated otherwise, figures are single runs on one-core virtual machines with a tunnelled
network. Identical runs of `sliding-step-2g` on 64 of them took 9.2 to 11.0 s, so a difference in
time of under 15% means nothing here. Imbalance and bytes repeat within a few percent.

## Problem

The starting design hashed an abstraction of the position (counts of pieces in rectangles) to
partitions, chose the features from a sample, and chose them again as the frontier grew. Every new
choice would reshuffle and re-sort two whole depths, and every successor would pay for a feature
update and a scatter.

## Decision: ranges of the sorted key

Keys put the rarely moving pieces in their top bits (`key-layout.md`). An owner holds ranges of the
top word. That is the same idea as the abstraction, with three simplifications:

- Runs are already sorted, so cutting or moving a range needs no sort.
- There are no features to choose. Where the top pieces never move (`sliding-skewed`), the cuts fall
  deeper in the key by themselves.
- Threads, cache blocks and nodes all divide work the same way.

The hashed abstraction was not built; the comparison is with the design's estimates.

| workload, owners | design's estimate, bytes/position | ranges, with relays, without checkpoints |
| --- | --- | --- |
| `sliding-step-2g`, 8 | | 0.33 |
| `sliding-step-2g`, 64, mesh | | 0.70 |
| `sliding-step-40g`, 600, two to four hops | 0.8 to 6.4 per hop | 1.5 to 2.2 |
| `parking-slide-2g`, 64 | 23 per hop, on 600 | 1.5 to 2.5, with the pruning of `omitted-successors.md` |

The price is correlation: neighboring keys reach their peak at the same depth, so a range's load
changes by tens of percent per depth and balancing must run at every depth.

One contiguous range per node was rejected on paper: a 2% shift of the load in the first half of the
key space moves every boundary by several nodes, so nearly all data would move at every depth.

## Balancing without a coordinator

A member that is above its target offers ranges in its end-of-depth report. All members see all
offers and assign them by the same integer rule. The ranges travel with the next depth's ordinary
output, so there is no migration round; the cost is a lag of two depths.

`sliding-step-2g`, 64 machines. Imbalance here is the sum of each depth's busiest node over the sum
of its mean, in positions.

| change, by itself | imbalance | waiting for the slowest node |
| --- | --- | --- |
| equal targets, current load | 1.33 | 3.6 s |
| equal targets, load plus twice its last change | **1.13** | 3.3 s |
| that, with tolerance 2% and ranges of 1/16 | 1.12 | 3.1 s |
| that, with tolerance 2% and ranges of 1/32 (measured with speed weights) | no gain | bytes 2.0 to 2.6 |
| targets by measured speed, slow average | 1.6 to 1.7 | 2.4 to 2.8 s |
| targets by the last depth's speed alone | 1.7 | 4.4 s, and 35% more bytes |
| speed estimate that follows slowdowns 4 or 10 times faster than speedups | 1.7 to 2.0 | 2.4 to 3.0 s |
| slow average, capped at 1.1 times the median (chosen) | **1.2** | 2.8 s |

Wrong guess: that the waiting was bad balance. With positions balanced to 1.13, the slowest machine
of a depth still took 1.9 times the mean, and it was a different machine every few depths. Speed
weights recover only the persistent part of that. The asymmetric estimate gained nothing and was
not kept. The cap costs no measurable time and keeps memory even.

With nine busy loops on one of the 64 machines the job took 8.3 s, against 7.8 to 8.2 s. That node
was the slowest at one sampled depth, just after it joined. Its real slowdown was not measured.

## Fast-growing frontiers

`sliding-skewed` and parking grow by 15 to 60% per depth in places, and the two-depth lag shows.
64 local processes with equal targets:

| variant | `sliding-skewed` | `parking-slide-70m` |
| --- | --- | --- |
| trend from depths d-1 and d-2, ranges of 1/8 | 1.42 | 2.14 |
| trend from depth d and d-2, weight 1 (free of parity effects) | 1.46 to 1.59 | 1.98 to 2.02 |
| the same, weight 1.5 | 1.38 | 1.88 |
| no merging of light ranges | 1.43 | 2.19 |
| ranges of 1/16 (chosen) | 1.35 | 1.98 |
| ranges of 1/16 and the other trend | 1.34 | 1.91 |

Those figures weight a depth by its mean per node, so the few depths in which the search widens from
1 to 8 nodes count as much as wide ones. The reported statistic now weights a depth by its
positions. The guess that this would lower it was wrong: `sliding-skewed` on 64 machines gave 1.44
to 1.52 before that change and the finer ranges, and 1.40 to 1.48 after both. The excess is in the
wide depths, and its cause is not isolated.

Not tried: work stealing inside a depth. A block's input is about 5 bytes per position, which costs
as much CPU to send and receive on these machines as to search.
