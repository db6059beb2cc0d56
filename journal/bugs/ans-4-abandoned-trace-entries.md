# The trace read the entries of an abandoned attempt

**Found by** a model that tested 0.4.0.

**Symptom.** One cut-off of the driver led to "the trace layers admit no path", and the search went back, once to depth 0.

**Cause.** The cut-off driver's trace entries covered all prefixes, in positions. Searched as matrices they held no key, but made the lookup complete before the right answers arrived.

**Fix.** A trace query names the [history](ans-1-mixed-attempts.md) of its layer, and a node searches only entries that have it.

**Cost.** None.

**Test.** `DivergedAttemptsTest.TraceUsesNoEntriesOfAnAbandonedAttempt`.

With routine checkpoints, the simulated case also passes without the rule, so `SearchLogTest.ListsOnlyTheTraceEntriesOfOneHistory` guards it.
