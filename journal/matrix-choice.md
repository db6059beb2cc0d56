# When to convert to bit matrices

Matrices are up to 14 times as fast as single positions on some designs, and half as fast on others. The number of
reachable positions decides, and it is unknown until the search ends. So a search starts with positions, and
reconsiders whenever its count has doubled.

## The break-even

44 random trays of 30 to 700 million legal positions were forced into each representation, on one core of a loaded
machine. The gain follows the **density**, the legal positions per line:

| density | 10 to 26 | 39 to 66 | 78 to 140 | 174 to 551 |
| --- | --- | --- | --- | --- |
| gain, if at least a sixth is reachable | 0.45 to 0.87 | 1.4 to 3.7 | 2.9 to 5.8 | 4.0 to 13.9 |

A line costs as much as 10 to 30 positions, more in a deeper search.

## The forecast

After `P` positions, `w` of them in the last depth, `P × (exp(e × w / P) − 1)` are assumed to remain, but no more than
are legal or than `max_positions` allows. They must exceed `b` per line, and 30 million, plus `25 w` for the conversion:
a key costs about 1 µs, and two depths and their candidates are converted.

Rules were replayed on the histograms of 78 designs. Both representations' times were measured for about 50 of them,
and modeled for the others. The score is the geometric mean of the time over that of the better representation. The
same designs chose the constants, so it is optimistic.

| rule | score | fault |
| --- | --: | --- |
| From 2^21 positions, `e` = 28, `b` = 45, at least 150 million | 1.35 | Late. `distinct-two-empty` took 9.2 s, and 1.5 s when forced. |
| From 2^17, `e` = 48, `b` = 30, at least 30 million | 1.05 | A tray of 4 million took 0.76 s instead of 0.45. With 32 threads, `sliding-step-100m`, `sliding-skewed` and `untuned-sliding-7x6` took 1.5 to 2 times as long as in 0.3.0, although none lost on one core. |
| **From 2^17, `e` = 28, `b` = 45, at least 30 million** | 1.10 | None of the 78 loses in the replay. Seven miss a gain of 1.3 to 1.8, and `distinct-mixed` and `sliding-step-2g` convert late. |

The wrong guess was that waiting makes the forecast safer. The growth at 2^17 positions predicts as well as at 2^21.

## Searches that stop early

The first rule ignored `max_positions`. Early depths touch many blocks with few positions each, so they pay for most
tables. With the second rule, `sliding-step-40g` took 10.7 s to 40 million positions instead of 2.4 s, and the 3×5
tiles took 49 s to 5 million instead of 0.3 s. The limit now bounds the forecast.

A `solution_only` search is assumed to end at twice its count, so it converts only if it is long and thin. A whole
search of a huge design still builds its tables early, which delays its `proven_solution`, and `max_seconds` is ignored.

## Gates

[Weighted positions](weighted-positions.md) cannot be converted, and matrices beat them on large trays: 8.1 s against
27 s at 669 million positions, and 23 s against 35 s on `solomon`. A search therefore starts unweighted if its legal
positions are three times the break-even. If it then never converts, it has lost the gain of the weights.

## The cost of asking

A plan takes 2 to 130 ms, and 1.8 s for `henderson-7x7`, while the search waits. It can therefore visit one graph node
per 16 positions found so far.

A larger loss looked like the plan's, but remained with positions forced: with 32 threads, `sliding-slide-30m` took
0.67 s instead of 0.32 s. Each pool thread that took a task woke another one while it held the lock, which doubled the
context switches. Without that, it takes 0.36 s, and 0.39 s with the plan.

## Nine nodes of 256 MiB

`auto` keeps positions for `sliding-step-2g` there, because the rule on caching tables compares all tables with one node's
memory. Dividing them by the machine count makes it convert. In one run each on a loaded machine, both took 28 s. Matrices
used 82 instead of 94 s of CPU, but spilled 6.1 instead of 0.2 GB, so the rule stays.

[Spilled tables](table-spill.md) have since removed that rule.

## Slow growth

After bands and packed rows, 54 designs were forced into matrices on one core, and 15 of them into positions, which take about
37 ns each. Matrices cost 3 ns per position, and 0.2 to 3 µs per line, more in a deeper search. So 45 positions per line
still hold. Of the designs with at least 135 legal positions per line, all but one gain. The lines of bands matter only far above
that density. Rules were replayed on the histograms, with 1.2 µs per position of the frontier for the conversion. The figures are
those modeled times over the better representation's, and the same designs chose the constants.

| rule for such a dense plan | `sliding-step-2g` | `greyhound-bus` | `untuned-sliding-7x6` | `untuned-sliding-wide-key` |
| --- | --: | --: | --: | --: |
| As for any other | 1.31 | 1.41 | 1.15 | 1.00 |
| No forecast, once a depth has one position per 64 lines | 1.07 | 1.05 | 1.20 | 2.9, measured |
| **A forecast of a twelfth of the break-even, and 50 million; or one position per 8 lines** | 1.07 | 1.03 | 1.15 | 1.00 |

The wrong guess was that density alone is safe: the last design reaches 2% of its placements, in 430 depths. The width rule is
for searches of about 700 depths or more, whose forecast never exceeds the conversion's cost. Only a synthetic histogram tests it.
The margin of 50 million is thin: `untuned-sliding-7x6`, which a late conversion would slow down twice, forecasts 47.

Two designs stayed at 1.4: `untuned-sliding-8x11` never converts, and Climb 15 did, until the [visits](#many-small-bands) counted. Climb 15 grows like `sliding-piece-2g`, which
gains, but reaches 37% of its placements instead of 68%.

**Plans.** `untuned-sliding-10x9` took more memory than in 0.4.0, which refused its 90 cells at once: it built a graph of 722,000 nodes
only to reject it. A plan's budget now follows the forecast too: 80 MiB instead of 131, against 73. The paths of a nearly empty board took 3.3 s, in a search
of 0.5 s, so they have a budget as well.

## Why Climb 15 is no faster

It has 5 million visits of 32,000 bands, of about 15 µs each, and of 7 µs in the last depths, with 8 positions. Even the wide
depths fill 0.3% of a matrix, so a word holds about one position, and vectors gain nothing. No function has more than 17%.

| attempt, in simultaneous runs on one core | gain |
| --- | --- |
| Prefetching all tables of a band before its visit, since 45% of `pick_lines` waits for them | 1.5%; not kept |
| Huge pages for the whole heap | 4 to 7%; not kept, as it needs an environment variable |
| Evicting only as many idle tables as new ones need | Kept. 12,000 of 44,000 builds had been repeats in the last depths. |

## Many small bands

Climb 15 took 1.3 times the CPU time of 0.4.0, and 3.3 times its memory. It converted at a forecast of 600 million, a third of
its break-even, because a large design may convert early. That discount suits tables, which are built once. Visits recur at every
depth, and each costs about 400 positions: Climb 15's widest depth has 520 positions per band, and that of `sliding-piece-2g` 2,800.

The discount of a plan that is not dense now ends at 42,000 positions per band, about 100 visits. The largest forecast of Climb 15
is 35,000 per band, and the largest early one of `distinct-mixed` 52,000. The constant lies between them, so it is fitted,
with a margin of 1.2 on each side.

A dense plan now needs 210,000 legal positions per band too. Climb 15 and `sliding-skewed` have 153,000 and 178,000, and missed the
density of 135 by less than 5%, beyond which both would have converted early. No dense workload is below 228,000. This is a
precaution: no design was found that gains from it.

| CPU seconds and MiB, one run of one thread on a loaded machine | before | after | positions | 0.4.0 |
| --- | --- | --- | --- | --- |
| Climb 15 Winter | 84, 557 | 66, 178 | 67, 138 | 65, 169 |
| Climb 15 Summer | 94, 548 | 63, 178 | 64, 140 | |
| `sliding-piece-2g`, which converts at depth 68 instead of 65 | 57, 823 | 59, 822 | | |
| `distinct-mixed`, at depth 32 instead of 29; before and after ran simultaneously | 15.5, 232 | 15.5, 232 | 31, 215 | |
| A new tray with 193,000 legal positions per band, no longer dense | 9.5, 222 | 10.0, 222 | | |
| A new tray with 141,000, which still converts | 30, 553 | 28, 554 | | |

In a replay of the workloads' histograms, only those two workloads convert at another depth, and Climb 15 Fall keeps positions too.

| rejected by the forecasts | fault |
| --- | --- |
| No discount below a forecast of 1.5 billion | `distinct-mixed` converts after 142 instead of 2 million positions. |
| The same minimum per band for dense plans | `sliding-step-2g` would need a forecast of 218 instead of 50 million. |

Climb 15 is now as fast as in 0.4.0, but no faster. With positions, its profile is flat: 13% in the duplicate filter, 10% in the
search for known keys, and no other function above 7%.

## Why `untuned-sliding-8x11` keeps positions

Its keys have two words, so a position costs 67 ns, where the rules assume 37. It takes 12.7 s with positions and 8.5 s with matrices, in
one run each. Weighting the forecast by the measured cost of a position, 1.8, would be the obvious remedy. A replay shows that it fails:

| millions of positions at the choice | 4 | 8 | 17 | 34 | 68 |
| --- | --: | --: | --: | --: | --: |
| Forecast of the rest | 21 | 23 | 30 | 33 | 64 |
| The same times 1.8, minus the conversion's cost | 30 | 31 | 38 | 38 | 75 |
| True rest | 185 | 181 | 172 | 155 | 121 |

Even a dense plan requires 50, so the search would convert at 68 million, and take about 1.35 times the best time. The fault is the forecast, which
is up to nine times too low for a search of 330 depths. A lower threshold would be one more fitted constant. It needs an estimate of the
share of the placements that are reachable, which nothing measures yet. The rule is unchanged.

## The thresholds of a conversion

A search converts when its growth predicts at least 30 million further positions, and 45 per line, or as few as 4 if far more positions are legal.
Such a design also converts, however slowly it grows, at a depth of one position per 8 lines and at least 4 million. The puzzle is reconsidered from 2^17 positions on.
If the tables take more than a few seconds, the search first looks for the goal, for up to about 1% of its whole time. After a reversion, it is reconsidered once a depth is four times as large again.
