# Overlapping the depths

Figures are from one-core virtual machines with a tunnelled network.

## Problem

With a barrier per depth, members searched for a quarter to a third of the time and waited for the rest. A log
of every member's time per depth on 64 machines showed that the slowest took 1.5 to 2.5 times the mean with
an ordinary share, and that a machine stayed slow for 0.4 to 1 s. Moving ranges takes three depths, so
balancing cannot follow that.

## Options

| option | verdict |
| --- | --- |
| Run the next depth speculatively, and repeat the tasks that get late candidates. | Not built: it expands positions twice without a fault. |
| Start a range when all ranges that can send to it have finished. | Not built: a range has dozens of neighbors, so a few slow members block most ranges. |
| Steal tasks inside a depth. | Not built: sending a task's input costs about as much as searching it. |
| Expand the accepted keys early, and the late candidates in a second pass. | Chosen. |

The second pass reuses the depth step unchanged, with the expanded positions in the role of depth d-2. It
decodes three depths again, which is the price. Before building it, I replayed the log in a model:

| cost of the two passes, in plain steps | 64 machines, depths 76 to 160 | resampled to 576 |
| --- | ---: | ---: |
| barrier | 7.1 s | 10.9 s |
| 0.85 + 0.25, in 1 or 4 parts | 5.3, 5.1 s | 7.8, 7.5 s |
| 0.80 + 0.40, in 1 or 4 parts | 5.9, 5.5 s | 8.6, 8.2 s |

## Gain by itself

Each pair ran on the same machines, minutes apart, with `min_lookahead_key_count` as the switch.

| workload, machines | without | with |
| --- | --- | --- |
| `sliding-step-40g`, 600 | 22.6 s (one run) | 17.3 and 17.7 s |
| `sliding-step-2g`, 64 (four runs each, alternating in pairs) | 8.4 to 9.7 s | 8.1 to 8.5 s |
| `parking-slide-2g`, 64 | 6.3 to 6.6 s | 5.7 to 6.2 s |
| `sliding-piece-2g`, 64 | 7.0 to 7.5 s | 7.0 to 7.6 s: **no gain** |

The prediction for the 600 machines, with hedged frames, was 17 to 19 s. The gain on 64 is well below the
model's 25%. A member that is slow for several depths uses up its lead in the first, and then sets the pace.
Without parity the second pass also rewrites the accepted runs, which seems to cancel the gain for `piece`
on 64 machines; it was not measured on 600.

| variant, `sliding-step-2g` on 64 machines | result | kept |
| --- | --- | --- |
| 1 step per worker, not 3 | 8.6 against 8.1 to 8.5 s | no |
| a threshold of 5,000 accepted keys, not 50,000 | 8.4 s | no |
| 6 steps and 15,000 keys (later kernels) | 5.2 to 5.5 against 5.2 to 5.8 s | no |
| checkpoints written after the report, in the time of the lookahead | 5.4 to 5.8 s | no |
| no speed weight above the median, instead of 1.1 times | 5.2 to 5.5 s; imbalance 1.15, not 1.21 | yes |

`split_run` now copies the chunks that keep one owner, because the second pass splits all early output. That
was not measured by itself.

## Memory

The first condition was "the run store is not over its limit". A spilling node falls below its limit at times,
and a completion task then read millions of late candidates at once: `parking-slide-2g` peaked at 86 MiB with
`--memory 64MiB`. The promise check found that. The lookahead now needs a store without spilled runs that is
half free.

## What remains

At the widest depth of `sliding-step-40g` a member worked for 155 ms of a 250 ms round. A lead of several
depths would absorb a whole slow period, but late candidates would then need a pass per depth of lead.

With the later kernels I predicted 13 to 15 s for `sliding-step-40g` on 600 machines, and measured 13.3 to 14.4 s.
For `tiles-2x7-44g` I predicted 14 to 17 s and measured 24.7 to 26.5 s, no better than before. I had scaled the
sliding design's gain, but tiles omit no successors: 0.71 per position cross the network, 6.5 bytes with relays and
checkpoints. Omitting the back move and cheaper checkpoints are the things to try there.

## The rules of both representations

With bit matrices, a waiting member runs the bands whose input is complete. Moves are reversible, so only the owners of a band and of its products'
targets can send to it. An end marker **seals** the members whose reports it carries. A relay that awaits its last few
markers sends **watermarks**, which seal the others. The digests of round d+1 would reveal a band that ran too early.

With single positions, it expands the accepted runs, which are already final, if its output of the round would fit in those steps.
In round d+1, a **completion** task runs the depth step on the same intervals for the candidates that arrived
later, with the expanded positions among the older ones. Its successors become candidates, because the first
step may have found them too. Unless parity rules it out, a late position can be among the first step's
successors, and is removed from them. The task then routes the output of both steps. Each position is still expanded once.
