# A search kept returning to a revoked machine

**Found by** a model that fixed other bugs, when a change of timing made a simulation test fail.

**Symptom.** A share shrank while the search was widening. The width then alternated between 4 and 5 for good, so the
loss of another job's machine caused a recovery.

**Cause.** Until a share's delay has passed, the driver limits the width to the current one. That lags two rounds behind
the limit, so the limit rose again, and each narrow round restarted the delay.

**Fix.** The limit rises only with the share.

**Cost.** None.

**Test.** `ShareTrackerTest`.
