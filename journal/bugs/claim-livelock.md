# Concurrent claims preempted each other

Simulation seed 2324 failed without any fault: one of 30 healthy nodes answered "cannot reach 16 of the 30 nodes".
A log of every ballot showed about 20 submissions of one job. A promised ballot needed another 150 ms to read, write
and confirm, but each loser waited at most 200 ms, so nearly every ballot was preempted. After 3 s a submission gave up.

The first guess was a slow disk and two competitors. Tests with five submissions and slow stores or links did not fail on
the old code, which refuted it: the number of competitors matters. The table counts the seeds, of 10, in which any of 30
concurrent submissions was refused.

| one-way delay | 10 ms | 20 ms | 30 ms | 50 ms |
| --- | --- | --- | --- | --- |
| Before | 0 | 10 | 10 | 10 |
| The backoff starts at the lost ballot's duration, and grows fourfold up to 1.5 s. | 0 | 1 | 2 | 10 |
| Also, the submission whose time is claimed retries at once, and the others wait 500 ms more. | 0 | 0 | 0 | 8 |

A waiting submission keeps reading, so it sees the winner's record as early as before. Only timing changed, so
`spec/claims.pml` is unchanged. With 40 ms or more, 30 simultaneous submissions of one key can still get a 503, whose
message wrongly blames the network.

## One competitor repeats its ballot

**Cause of the rest.** A ballot needs about six round trips without a competitor, and 30 random delays within 1.5 s leave no such gap. The
timeout of 3 s also took contention for an outage.

**Fix.** Every node sees every request for a promise, so it knows the highest ballot of each job without a further message. Only that ballot's
request repeats it; the others read until it has been silent for 500 ms and eight reads. The timeout grows with the duration of a read. The random backoff is gone.
No seed now has a refusal at 20, 50 or 100 ms, on 30 nodes or on 3. Again only timing changed.

**Rejected.** A longer timeout alone: clients give up and retry first, which adds competitors. Ordering ballots of one term, as plain Paxos does: a claim record has only its term.

**Cost.** If the winner dies during its ballot, a competing request waits 500 ms.

**Test.** `ConcurrentSubmissionTest.AllSubmissionsOfOneJobSucceedOnASlowNetwork`.
