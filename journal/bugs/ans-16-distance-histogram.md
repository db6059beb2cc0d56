# The unfinished distance histogram was no prefix of the final one

**Found by** a model that tested 0.4.0.

**Symptom.** With labels, `unfinished_distance_histogram` showed counts that later grew.

**Cause.** Labels count a position several steps after its depth. The driver removed the unfinished depths from the
first search's histogram, but not from the second's.

**Fix.** It removes them from the histogram of whichever search is running. That costs nothing.

**Test.** `JobProgressTest.UnfinishedDistanceHistogramOfLabelsIsAPrefixOfTheFinalOne`.
