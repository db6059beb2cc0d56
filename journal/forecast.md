# The forecast

**Problem.** Nothing said whether a design has 10^9 positions or 10^15, or how long a job would still run.

## The placement count

A scan over the cells counts the placements, after gridlocked pieces are confined and lanes are ordered. Beyond a
budget of states, it samples them. On 67 puzzles of up to 32×32, `check` took 0.01 to 0.48 s, mostly under 0.1 s.
For `climb-24-pro` it gives 2.0e16, and the exact count is 1.876e16. The bit matrices' word graph counts
placements too, but only exactly, up to 64 cells and without the order in a lane; it could not be used here.

The count exceeds the reachable positions more than threefold on 13 of 51 workloads, by up to 3e7. Huarong Dao has
65,880 placements and 25,955 positions, so `check` first tries a short search. That makes it 0.57 ms per 6×6 lot
instead of 0.12. A job counts once, after 0.5 s, with a quarter of the budget.

## The histogram's growth

The number of those 51 histograms whose remaining positions were estimated within a factor of 2, by the share of the
positions found. The parameters were chosen on the same histograms.

| model | 2% | 10% | 25% | 50% | 80% |
| --- | ---: | ---: | ---: | ---: | ---: |
| The placement count alone | 26 | 26 | 26 | 23 | 16 |
| Regression on the growth rates, weighted toward 25% | 0 | 23 | 47 | 39 | 19 |
| Nearly constant prior, and the count only in strictly exponential growth | 10 | 12 | 45 | 27 | 18 |
| **Logistic curve, and the count in exponential growth** | 13 | 15 | 36 | 41 | 42 |

The regression wins at a quarter because it learned to answer "three times as many" nearly always. It would tell
the designer of a 10^15 puzzle that the end is near, so it was rejected.

The growth ratio lags by one window. Correcting that everywhere lowered 36 to 32. It is corrected only after the
widest depth, where the uncorrected remainder of an exact logistic curve was 2.5 times too high.

## The time left

The speed is that of the last half of the positions. On 24 new random designs (18 sliding and 6 parking, 85 to 480
million positions), on one thread of a busy machine, with single positions as records:

| share found | within 2× | within 1.3× |
| ---: | ---: | ---: |
| 25% | 23 | 17 |
| 50% | 24 | 22 |
| 75% | 23 | 16 |

These designs are easier than the workloads. They were selected by a placement count of 80 to 500 million and a
search of over 2 s, and each count was within 11% of the truth. Clusters and the other representations were not measured.
