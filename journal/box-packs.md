# Packs from one box, and on a cluster

**Problem.** Asked for 24 variants, `generate --from` printed 5 and exited with 0, and four had pieces that the box lacks.
Lots had no walls, no limit on cars or trucks, no exact move counts, and could repeat an earlier season.

## Attempts and rounds

An attempt is a walk of a few seconds, and a pure function of its description. A round gives each missing card a sequence of
attempts, and takes the successful one with the least index. Threads run later ones ahead and cancel them, so the thread count
cannot change a pack.

| way to use a cluster | why, or why not |
| --- | --- |
| A job per candidate, with `hardest_start` | Not built. A candidate takes under a millisecond, and a pack would store 100,000 replicated jobs. |
| A new kind of job | Not built. It needs records, recovery and a protocol for work that is cheap to repeat. |
| **One stateless route that runs an attempt** | The client's failover repeats the request on another node. Workers have no HTTP, so they stay idle. |

The route has its own threads, because an attempt in the compute pool would stall a search's round for seconds.

## Lots

Walls are one more thing that a mutation adds or removes. A loss was accepted with 0.6 per move; it now is with
(new / old) to the power S, which needs no scale. Best move count of a walk of 20 million units of work (1 s), 6×6 with 1 or 2 walls,
41 to 48 walks per row, standard error 0.8 to 1.0:

| S | position limit | mutations of a goal position | mean | maximum |
| ---: | ---: | ---: | ---: | ---: |
| **18** | **10,000** | | 39.5 | 50 |
| 12 | 10,000 | | 39.0 | 49 |
| 26 | 10,000 | | 36.3 | 48 |
| 18 | 4,000 | | 37.8 | 54 |
| 18 | 10,000 | 60% | 38.0 | 53 |
| 12 | 4,000 | 60% | 39.0 | 54 |

Only S = 26 differs beyond the noise. Mutating goal positions, which keeps every candidate solvable, gained nothing. Nine of these 267 walks
reached 50. With the attempt's limit of 80 million, seed 1 found a lot of the known maximum, 60 moves, in its 18th attempt and 63 CPU seconds, and
three of 58 on the way. That was luck: seeds 2 to 4 found no 60 in 170 CPU seconds each.

The profile is flat: no function has 7%. A hash search on bitboards was estimated at 2 to 3 times the speed, and not written.

## Trays

A box has few hard components, so one search per card would find the same ones again. Attempts instead return every kind of component that
they visit. The pack takes the hardest, and then for each target the easiest component that reaches it.

| step | result for 24 cards |
| --- | --- |
| The walk of the lots, from Huarong Dao | 1 card. Every neighbor loses over 40 of 93 moves, and was never accepted. |
| Acceptance by ratio, with S from 0 to 8 | 24 cards. On a 5×5 tray with 11 pieces, 21 had 5 to 12 moves: loose trays are large and easy, and took the work. |
| Walks from a random filling of the goal, most with at most 0 or 1 absent pieces | That tray's cards have 11 to 110 moves, 12 of them at least 14, in 105 CPU seconds. Huarong Dao takes 78. |
| Positions with `carry` or `push` count 12 times | `forklift.json` had not finished one attempt in 60 s. It now has 11 cards after 8 s. |

**What is left.** That 5×5 tray has only 6 cards above 20 moves. The likely cause is that its components with one absent piece exceed
2 million positions; a card needs its whole component for its ID.

## What an independent test found

A model that had written none of this tried 14 other boxes. Move counts, trays, shapes and exclusions were right.

| fault | cause | change |
| --- | --- | --- |
| Daisy's cards had blockers in the yard, behind a gate that only the target passes. | A piece was added on any allowed cell. | It is added only on cells that are connected to its start in the design. Pennant then had 16 cards of 5 to 78 moves in 53 CPU seconds. |
| A slow machine could print another tray pack, with status 0 (found by reading). | The minute without a new card could end a round whose rest changes the pack. | Each attempt of a round that has found a card restarts the minute. |
| A node continued an attempt after its client had left. | The server did not watch a waiting connection. | It polls for `POLLRDHUP`. A wait for readability would fire at once on a TLS alert. |
| `--from` without `--count` exited with 1, unlike 0.4.1. | Huarong Dao has 3 longer variants, and the default count is 10. | Only an explicit count is a request. |

Not fixed:

- The hardest cards of a box are missing if they exceed the [limit of a card](bugs/box-beyond-card-limit.md).
- With 200 distinct pieces on 32×32 cells, an attempt had not ended after 12 s. The node peaked at 132 of 256 MiB, and stopped in 0.04 s.
- A node with 128 MiB refuses every attempt, and one with 256 MiB runs one at a time, because each reserves 64 MiB.
