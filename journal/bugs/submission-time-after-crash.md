# `submitted_at` changed after a crash of all nodes

**Found by** a model that tested 0.4.1; it was left open in [ANS-12](ans-12-submission-time.md).

**Symptom.** One node stored a keyed submission, all nodes crashed, and the client repeated it without that node. When the node returned, the digest decided between two records with different times.

**Cause.** The Paxos that chose the time kept its votes in memory, and a new process could copy them only from running ones.

**Fix.** The accepted value is now a *claim record*: a record with the job's ID, the state "absent" and the term as its generation. It is written through the ordinary replication, so it gets the confirmation round, catch-up and anti-entropy without new code, and the job's first record replaces it. Promises stay in memory. One *term record* for the whole cluster is committed before any ballot uses a term, and a new process refuses all terms up to it, which covers every promise that it can have lost. A ballot is: promise, read, write the claim, confirm the promise. `spec/claims.pml` verifies 3 nodes, 2 proposers, 2 terms and any number of restarts (2.4 million states). It has a counterexample without the term record, without the refusal after a restart, and without the confirmation. With 3 terms it did not finish within the 35 s that it was given.

**Deleted.** Copying votes from neighbors, the limit on old votes, the submission's second in the generation of a reused result, and the driver's adoption of another submission's time.

| option | why not |
| --- | --- |
| The earliest or the latest time wins a merge. | A record that one absent node holds can have either. |
| Sync only the accepted value, and keep the old ballots. | After a crash, a new ballot can be lower than one that only an absent node has accepted. |
| Promise and accepted value in one record, merged field by field. | Catch-up fetches only higher versions. A node that lost its disk could take a bare promise, and skip the value that it had accepted. |
| A promise record per job. | Two more syncs in place of one, and a second row per job for good. |
| The submitted record as the accepted value, which needs no further sync. | Every read that writes a record back, and every change of driver, would have to run a ballot. |

None of these was built.

**Cost.** One more sync and two more rounds for a new job with a key, and one more sync for a process's first. The table has three alternating runs of each build, with all nodes and the client on three cores of a machine that was overloaded by other work. A request is `small-parking` with `force`, a new key and `wait`; a batch has 1,000 such keyed jobs, timed until they are accepted.

| nodes | median latency, 0.4.1 | now | jobs/s of 16 clients, 0.4.1 | now | jobs/s in batches, 0.4.1 | now |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 4.0 to 7.7 ms | 6.1 to 7.9 ms | 425 to 470 | 386 to 479 | 3,320 to 4,019 | 3,444 to 4,019 |
| 3 | 7.6 to 10.7 ms | 12.7 to 15.0 ms | 460 to 506 | 429 to 451 | 3,090 to 4,228 | 3,257 to 3,736 |
| 9 | 10.9 to 17.7 ms | 21.1 to 33.3 ms | 191 to 251 | 171 to 208 | 2,731 to 3,019 | 2,589 to 2,896 |

Release 0.4.1 takes a claim record for damage. Started on such stores, three nodes of 0.4.1 salvaged them and kept the job. The job store therefore has version 4, which it refuses.

**Not covered.** As before, the promises of a superseded process count. The read and the write of a ballot do exclude it.

**Tests.** In `StableListingTest`: `SubmissionTimeOfAnUnfinishedJobSurvivesACrashOfAllNodes`, `SubmissionTimeSurvivesRepeatedCrashesOfAllNodesDuringItsClaims`, `EachClaimAfterACrashOfAllNodesHasAHigherTerm` and `ClaimOfARefusedSubmissionIsNoJob`.
