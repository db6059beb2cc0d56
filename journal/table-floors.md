# Floors for anonymous cells, and the forecast for Climb Pro 24

## Problem

Anonymous cells give Climb Pro 24 a bound of 42 moves, against a known solution of 227, because they form new pieces for each move. Every 6 more moves halve
the search. Keeping another piece multiplies the table by 40, and saves 12%. All figures are single runs on loaded machines.

## Decision

A search in which a cell becomes part of a piece when it first moves is too slow per query. So it runs once per placement of the goal's piece, in the order of the table's own search,
and each floor prunes the searches behind it. A prototype, whose budget was per entry, gave these bounds of the start:

| design | no floors | 30,000 states | 300,000 | 1,000,000 |
| --- | ---: | ---: | ---: | ---: |
| Climb Pro 24 (7, 10 and 67 CPU s) | 42 | 47 | | 49 |
| Climb 15 Fall | 31 | 39 | 41 | |
| Random trays 5 and 7 | 33, 32 | 35, 34 | 36, 34 | |
| Shark | 28 | 28 | 28 | |

| option | result |
| --- | --- |
| Requiring that the remaining pieces tile the anonymous cells | 48 instead of 47, for 900 CPU s instead of 10. Removed. |
| Verifying each entry for 1 or 2 depths after its column's floor | 47 and 48, with 2 and 14 times the states. Removed. |
| Floors at level 0 | The first table cost 1.5 times as much, and `auto` changed its method one probe later. |

**Wrong guess:** that floors would add 30 moves. A floor is the best case of all arrangements, and the four rows nearest the goal take only 17 moves at best.
The rest of the 227 depends on the position.

Decoding keys took about 37% of a bounded search of this tray. With vectors it takes 20%.

## Forecast

One run of 540 s on 32 threads, with default settings, gave the interval 154 to 244. It stayed exhaustive for 425 s, which led to the
last rules of [the choice of the method](bounded-search.md). Its bound was 49, and a position took about 360 ns of one thread.

| limit | positions | time |
| ---: | ---: | --- |
| 145 | 750 million | 8.5 s |
| 153 | 1.9 billion | 25 s, with a beam search |
| 174, extrapolated at 12% per move | 21 billion | 240 s; 370 to 900 s with the earlier limits and the overshoot of the last |
| 227, extrapolated at 10 to 12.5% | 2 to 12 trillion | 220 to 1,200 core-hours; 1.5 times that with the earlier limits |

A later run with the new rules had 32 threads on four cores, and `--max-seconds 430`. It became bounded after 246 CPU s, and its three levels took 12, 42 and 104 CPU s, with a beam search in the first.
After the limit 147 (1.07 billion positions, 39 s), it chose the final limit 161, and refuted it with 4.8 billion positions in 176 s and 6.3 GB. The interval was 162 to 244.
That run planned for 80% of the remaining time. The share is now 70%, because the tables and the beam of the same round are not yet part of the job's time; they took 33 s.

On 32 idle cores, one run with `--solution-only --max-seconds 860` and default settings then gave **181 to 241**, in 25,900 CPU s.

| not built | reason |
| --- | --- |
| Omitted successors with floors | The generator of this tray omits none under `piece`, whatever the bound. |
| A lower bound from a running search | It is the depth plus the least bound of the frontier. Most of the work is done about 49 depths before the limit, where that should still be below the previous limit. Not measured. |
| A table of covered cells per rank field in the decoder | Decoding takes 23% with AVX2. A count of the instructions suggests a gain of 5 to 9% in all, which is less than one move. |

The widest depth would have about a tenth of the positions. The run's peak of 61 GiB suggests roughly 12 bytes for each, or 2.5 to 15 TB.
The proof therefore does not fit in 300 core-hours.

## The algorithm

When the search first reaches a column, at depth d, it defers those entries and searches forward from them with the move limit d. In that *piece search*, an anonymous cell
becomes part of a piece when it first moves. The piece then keeps its shape, and no shape has more pieces than the puzzle. The entries of smaller depths prune it. If it ends without a goal, the entries
wait for depth d + 1. Otherwise, or when the column has used its budget of states, d is the floor. Each floor thus prunes the searches of the columns behind it.

Level 0 has no floors. Higher levels compute them on its table, with larger budgets, and apply them to their own. Floors make a bound inconsistent, so only the `piece` metric has
them, which gains least from omitted successors. They need at most 64 tracked cells and 15 anonymous shapes.
