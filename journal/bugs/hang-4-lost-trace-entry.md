# An interrupted handover lost trace entries for good

**Found by** a model that tested 0.4.0.

**Symptom.** A worker died during a handover. Every later attempt ended with "a trace entry is lost", until the job got its earlier machines back.

**Cause.** A leaving node recorded a copy when it ended the round, which its receiver might not end. It never sent the entry again, while its own listing kept the planner from replaying it.

**Fix.** The plan names the intervals of each trace layer that no staying member lists, and the leaving nodes send those. This also covers a copy that its receiver has later removed as damaged, which confirming each copy would not.

**Cost.** Those intervals are part of a handover's plan.

**Test.** `PlannedStopTest.InterruptedHandoverCopiesTheTraceEntriesAgain`.

With routine checkpoints, the simulated case also passes without the rule, so `ReplayPlanTest.HandsOverTheTraceEntriesThatOnlyALeavingNodeHas` guards it.
