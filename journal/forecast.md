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

## Memory and disk

**Problem.** A search of hours could fill every disk before anything said that it would not fit.

**The widest depth.** It holds 0.1 to 17% of the positions in 36 histograms of over 100 million. With the true total, this many were estimated within a factor of 2:

| model | 0.1% found | 1% | 10% | 25% |
| --- | ---: | ---: | ---: | ---: |
| 4% of the total | 26 | 26 | 26 | 28 |
| The peak of the logistic curve: the growth rate times the total, over 4 | 21 | 34 | 36 | 36 |
| Over 5 | 27 | 35 | 33 | 36 |
| Over 6 | 33 | 35 | 31 | 36 |

The divisor therefore falls from 6 to 4 as the first tenth is found. It was chosen on the same histograms.

**The bytes.** Peak memory per position of the widest depth is 0.3 bytes for `parking-slide-140g` and 9 for `tray-2-2-piece`, so a running job measures what its steps write.
With twice that as the peak, the forecast over the true peak was, on two threads:

| design | 1% found | 10% | 25% | 50% | 80% |
| --- | ---: | ---: | ---: | ---: | ---: |
| `parking-slide-30g` | 51 | 0.85 | 1.24 | 1.10 | 0.67 |
| `parking-slide-140g` | 0.32 | 2.18 | 0.73 | 0.70 | 0.42 |
| `greyhound-bus` | 0.48 | 0.67 | 0.84 | 0.93 | 0.92 |
| `sliding-step-2g` | 1.01 | 0.55 | 0.69 | 0.66 | 0.63 |
| `distinct-mixed` | 0.07 | 0.77 | 0.67 | 0.56 | 0.53 |
| `tray-3-1-step` | 0.15 | 0.33 | 0.62 | 0.58 | 0.59 |

The factor is now 2.5. For `gatehouse-slide`, twice the bytes gave 147 GiB within 30 s, at 0.03% of its positions; it takes 75. The disk forecast assumes checkpoints as large as the
memory, as measured for `sliding-step-40g` on four nodes, and was not checked further.

**A warning, not a failure.** Errors of 50 times occur early, and the placement count can be a million times too high. A failure would also cost a design that is too
large to count its proven solution.

**`check`** has no search to measure, so it has three pairs of constants. On one thread:

| designs | bytes per position | ns per position | constants |
| --- | --- | --- | --- |
| Three lots of over a billion | 0.016 to 0.18 | 0.3 to 2.4 | 0.03 and 1 |
| Six sliding designs of over a billion; `gatehouse-slide` on 32 threads | 0.10 to 0.26; 0.2 | 2.7 to 15; 28 | 0.2 and 15 |
| Carried or pushed pieces, from [their speeds](rule-speed.md) | Not measured | 70 to 770 | 0.5 and 300 |

Three smaller sliding designs that stay with single positions took 37 to 128 ns, which `check` does not foresee.

## The figures of a running job

A running job's figure is no bound. It starts from the count without that margin, and lowers it once the depths stop growing exponentially. The time
left follows from it and the recent speed. It is a rough estimate, and can be wrong by a factor of 2 or more. During a stall, it is unknown.
The peak memory and disk follow from it and the measured bytes per position. If they exceed what the job's machines have, the job warns after 5 s,
with the capacity that it needs. It continues, because the forecast can be too high.
