# Partial cuts stalled a job for up to two minutes

**Found by** a model that ran `PartialCutTest` on thousands of seeds: up to 3% of the cuts of 9 to 36 nodes, and a quarter of those of 81, took [25 to 130 s](test-loosened-simulations.md).

| cause | fix |
| --- | --- |
| A link check covered a node's row and column. Each exclusion changed the slots, so the check repeated up to four times, and the cover blamed healthy ends for lack of data. | Up to 128 nodes check all links at once, which verifies every subset. More nodes do so once the grid's check has found a failed link between two that reply. |
| Any byte from a suspected peer counted as a false suspicion, so cut links doubled every timeout up to 10 s. | Only the answer to a ping that was overdue at the report raises the backoff. A cut link loses its pings, and a congested or paused peer answers them. |
| The first recovery after a silence checked no links, and neither did each new driver. Every further failed link cost an attempt. | Up to 128 nodes check their links after any silence. A crash still causes no check. |
| Joins and the trace's queries were relayed by the excluded nodes, and waited 500 ms at each. | A driver that has found a partial cut calls its members directly. |

Simulated seconds from the cut to the result, for silent cuts:

| cut | seeds | with the first two fixes: median, longest | with all four |
| --- | --- | --- | --- |
| 4 of 9 | 100 | 7, 29 | 4, 20 |
| 15 of 36 | 20 | 7, 37 | 4, 12 |
| 35 of 81 | 12, then 16 | 12, 47 | 5, 5 |

**Cost.** A check among 128 nodes opens 8,128 connections. A node that pauses for 1.5 to 3 s during a recovery from a silence is now excluded, where its late reply used to count.

**What remains.** In about 1% of the cuts of nine nodes, hedged frames pass every failed link, so no attempt fails and no link is checked. The search then advances, but took up to 29 s.
The likely cause is a detour of 500 ms in each of the trace's queries. Congestion was not measured again.

**Tests.** `PartialCutTest` and `simulation_wide_partial_cut` require 25 s of every seed again. `PeerHealthTest.DoesNotBackOffForAPeerWhoseLinksLosePings`.
