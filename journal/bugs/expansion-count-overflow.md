# `positions_expanded` exceeded 2^63-1

**Found by** a model that fixed other bugs of 0.4.0.

**Symptom.** A lot of over 2^62 positions with `hardest_start` reported a `positions_expanded` that a signed 64-bit
integer cannot hold.

**Cause.** The limit applied to the positions of one search, but the statistic adds both searches and repeated work.

**Fix.** The statistic saturates at 2^63-1. Failing the job would discard an exact result.

**Cost.** At that value, the statistic is only a lower bound.

**Test.** `LabelSearchTest.SaturatesTheExpansionCountOfTwoSearches`.
