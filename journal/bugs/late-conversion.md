# Waiting for the goal made trays up to 4.7 times as slow

**Found by** a model that compared 0.4.1 with 0.4.0 on 13 designs. The release's own comparison had timed three large designs, whose
goals all precede their conversion, and reported 9%.

**Cause.** The [fix for a delayed solution](hang-17-matrices-delay-solution.md) postponed a conversion until the goal was found, or until the search
had cost a quarter of the tables. It weighed the tables against the search so far, and never the wait against the whole search. Single
positions cost about five times as much, and converting a depth costs 25 expansions per position of it. The test of the choice
had its own copy of the catalog's logic, without that rule.

**Options.** Removing the rule brings the 3×5 tiles' delay of minutes back. Converting at once and finding the goal by a second search is the
job of a bounded search. Chosen: wait only while the next doubling and its conversion cost at most 1/500 of the legal positions, which is
about 1% of the time if all are reachable. The 3×5 tiles still prove a 24-move solution in 0.9 s.

| design | positions before the conversion: 0.4.1 | now | time over 0.4.0, now |
| --- | ---: | ---: | ---: |
| `tray-1-2-piece` | 14% | 0.05% | 1.08 (was 4.7) |
| `tray-2-1-step` | 10% | 0.05% | 1.10 |
| `tray-2-2-piece` | 6.4% | 0.06% | 1.08 |
| `tray-3-1-step` | 5.7% | 0.02% | 1.15 |
| `greyhound-bus` | 4.4% | 0.6% | 1.20 |
| `tiles-2x7-44g` | 1.3% | 0.04% | not timed |

The times are medians of three alternating runs of `bench/compare` with two threads. With this change alone, its 57 cases had a geometric
mean of 1.06 times the time of 0.4.0, and 16 were above 1.10, led by small keyed jobs (1.61).

**Cost.** A tray of a billion positions shows its `proven_solution` after its tables instead of before them.

**Tests.** `ConversionShareTest` replays histograms through the catalog itself. Eight of its bounds fail with the old rule.
