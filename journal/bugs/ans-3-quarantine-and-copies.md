# ANS-3: a quarantined result lived on in its copies

**Found by** a model that tested 0.4.0. The same change fixes the scheduler's part of ANS-2.

**Symptom.** Two searches of one job disagreed and the job was quarantined, but a job that had reused the wrong result passed it on to further jobs. In ANS-2, a driver committed a `hardest_start` that contradicted its own result.

**Cause.** Any complete record could be reused, a copy included. Records were validated at import and at reuse, but not when a search wrote them.

**Fix.** A driver validates each outcome and proven solution before it writes them, and fails the job if the outcome is invalid. Only such a record is marked reusable, so every copy comes straight from a search, and a quarantine ends its reuse. The solution record of a quarantined job is skipped. The validation at reuse is deleted.

At first, copies from before a quarantine stayed `complete`, although half of them would be wrong, and a node that had missed the quarantine still reused the result. A node now quarantines such a copy on a majority when it reads it, which needs no index of the copies. It also reads the original job from a majority before each reuse.

**Cost.** One replay of the solution per search, and one more round for a submission that reuses a result. The mark enters the `puzzle_hash` column, which 0.4.0 would take for corruption, so the job store has version 3 and 0.4.0 refuses it.

**Tests.** `ResultReuseTest.InvalidOutcomeFailsItsJobAndInvalidSolutionIsNotShown`, `QuarantineReachesTheCopiesOfAResult`, `NodeThatHasMissedAQuarantineDoesNotReuseTheResult` and `ReusesNeitherAQuarantinedResultNorItsCopyNorItsSolution`.
