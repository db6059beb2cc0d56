# A step ran intervals twice, from a cache and from its lookahead

**Found by** seed 477 of `simulate_cluster --combined`, once the simulator had the [log's thresholds](../logging-and-leaving.md). One of 1,040 seeds failed.

**Symptom.** A member's run checksum differed without any damage. That ends the attempt and rejects its step, so it costs time but no result.

**Cause.** Attempts of two drivers shared a node, and so its `StepCache`. The newer one cached tasks of a step that the older one had begun as a lookahead.
The older one then took both the cached results and its own, for the same intervals. Within one attempt, a step with cached results has no lookahead.

**Fix.** A step with a lookahead discards the cached results.

**Cost.** None.

**Test.** `StepCacheTest.ResultsOfAnotherAttemptDoNotRepeatALookahead`. The seed passes, but any change of timing redraws it.
