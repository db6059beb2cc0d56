# A planned stop discarded the outcome of a finished search

**Found by** a model that tested the operator's procedures with `cluster restart`.

**Symptom.** A driver got SIGTERM in the last depths of a distributed search, about 1 in 10 such stops. A successor then counted a recovery and
repeated up to 15% of the expansions (P51). All results were exact.

**Cause.** The search ended before its handover. The driver removed the job and its log, `PlannedStop` found nothing to wait for, and the process exited
before the scheduler had validated and committed the outcome. A signal just after the end of the search had the same effect.

**Fix.** The stop also waits for the commit of each outcome of a search that has had a share, until 3 s after that search's end. Small jobs are
not awaited, as before, so a long queue cannot prolong the stop.

**Cost.** Such a stop takes as long as the commit, and up to 3 s longer without a majority. If the commit takes longer, a successor recovers as before.

**Tests.** `PlannedStopTest.DriverStoresTheOutcomeOfASearchThatEndsDuringItsStop` and `DriverStoresTheOutcomeOfASearchThatHasJustEnded` failed
without the fix. `OutcomeThatCannotBeStoredDelaysTheStopByAtMostThreeSeconds` checks the timeout.
