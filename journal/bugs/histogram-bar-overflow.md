# The bars of a text histogram overflowed

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** Rows with over 5 × 10^17 positions had bars that were too short. The counts were right.

**Cause.** The count was multiplied by the width in 64 bits.

**Fix.** The product has 128 bits.

**Test.** `test_histogram_bars_are_proportional_to_the_largest_counts` in `tests/cli/solve_test.py`.
