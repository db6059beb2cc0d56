# A large reply failed an analysis that fits

**Found by** a testing model.

**Symptom.** While a client read a job with a long solution, a lone `analyze` job failed with "cannot search the puzzle in one node's memory".

**Cause.** The analysis failed at its first refused reservation, although the reply held its own only briefly.

**Fix.** The accountant counts transient reservations separately. If only they prevent the grant, a local search waits for their release.

**Cost.** The wait blocks one compute thread, for at most 5 seconds at a time.

**Limit.** Replies that hold the memory for longer would still fail the analysis. One stalled download did not reproduce that.

**Tests.** `AnalysisTaskTest.WaitsForAReplyThatUsesItsMemory` and `MemoryAccountantTest.WaitsOnlyForTransientReservations`.
