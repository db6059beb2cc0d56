# The messages of a round on 500 machines

**Problem.** On 499 one-core machines, a wide depth took 240 ms for 30 ms of search. Traces of every member's rounds showed that a round of matrices
had 97 messages and a merged report of 120 KB per member, and that the event thread took 24 of the process's 60 ms.

Figures from real machines are single runs of the first half of a deep tray. Equal runs differ by about 1.2 s.

## What a message costs

A linear fit to 258 rounds, as processor time of the mean member:

| | per message, both ends | per byte and hop | per ms of the round |
| --- | --: | --: | --: |
| Event thread | 0.06 to 0.12 ms | 3 to 8 ns | 0.016 to 0.018 ms |
| Kernel and tunnel | 0.23 to 0.27 ms | 5 to 8 ns | 0.015 to 0.026 ms |

So a message costs as much as 30 KB, which confirms `min_direct_frame_size`. The last member of a round mostly runs at a third of its speed, so this time counts three times.

## Changes

| change | cause | gain by itself |
| --- | --- | --- |
| Beyond 100 nodes, a row has two nearly equal factors. Any number of rows can take two stages, with an incomplete last group. | 500 nodes had rows of 23, a prime. The 600 of the earlier tests had 25. | 15 markers instead of 33 with four stages. On real machines, matrices took 16.7 and 15.5 s instead of 18.5 and 18.5, although their widest depths kept two stages. |
| The work of units, link delays, processor shares and disk sizes travel only to the driver. | Every member merged them. `UnitHistory::add_round` was the event thread's largest item. | On about 130 local nodes, a member sends 5 instead of 25 KB of reports per round of matrices. |
| At most one watermark frame per 16 ms of the last round | They were 44 of the 97 messages, and also reach the slowest member. | Without any lookahead, the real run took 17.1 s instead of 18.5, and the event thread 18 instead of 25 ms per round. The limit itself was not timed. |
| Rounds of matrices on more than 32 members keep their stages up to 3.5 times the bytes. | The cost model's estimate was ten times the real bytes. | By the fit, 7 ms of a wide round. Not timed. |
| In long rounds, full frames and credits have deferred acknowledgements too. | They caused most of the 140 acknowledgements among the 370 messages of a wide round of `stairwell-piece`. | By the fit, at most 2%. Not timed; a small job has no such frames. |
| The acknowledgement tick stops while all frames are deferred. | It visited every link every 8 ms. | 7% fewer wake-ups of the event thread on 36 local nodes. |

**Costs.** A driver that takes a job over has no history of the units' work, so its first recovery weighs the lost units equally. In long rounds, a stalled full frame
is hedged only after 2 s, or together with a later marker. The frames of a link without a recent acknowledgement are never deferred, because a member that takes
another's slot uses links that can take seconds to open.

## Why the protocol stayed

The plan was a protocol in which a paused relay delays no round. I followed the critical path backward from each round's last report:

| ms, at a width of over 400 | round | the last member's own time | the hops that led to its start |
| --- | --: | --: | --: |
| Positions, 23 × 11 × 2 | 162 | 128 | 35 |
| Positions, 5 × 5 × 5 × 4 | 143 | 113 | 31 |
| Matrices, mostly 25 × 20 | 192 | 156 | 28 |

The first row is the whole tray, and the others its first half. A median hop takes 2.4 to 6 ms, and one in a thousand 30 to 110. Only the relays behind the last members are on the path,
so no route can save more than about 20 ms. The rest is the last member's work and its steal time. Without the 25 machines that had most steal time, a round's
greatest steal time falls from 100 to 140 ms to 40 to 60. Leaving those out was the larger gain.

| option | verdict |
| --- | --- |
| Markers and small data through one member per row | Not built. A member has about 100 destinations and 100 to 600 KB per round, nearly all below the size of a direct frame. One relay for 25 members would need over 100 ms. |
| A relay forwards its runs at once | Not timed. After the last report, the widest rounds took 16 to 23 ms and those with a fifth of the bytes 23, so bytes are not what the last hops wait for. |
| A second route around a paused relay | Not built. The relay's own next step would wait for the same pause. |
| Decisions that lag a step | Not built. Nearly every member receives from the last one, so it could still not finish its next step. |
| Two stages in every round | 16.7 s against 18.5 with rows of 23. That is no better than rows of 25, and has three times the markers of four stages. |
| **Wrong guess: deferred acknowledgements had brought [the stalls](hedged-frames.md) back.** | With every frame hedged, the runs took 19.1 and 18.7 s instead of 18.5 and of 15.5 to 16.7. Hardly any frame timed out. |

**What remains.** Five links of each member are still acknowledged promptly in every round, to measure its link delay. With the last senders, that is 7 of the 22 messages of a round with four stages, or about 2.5 ms.
