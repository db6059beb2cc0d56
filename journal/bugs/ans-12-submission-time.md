# ANS-12: `submitted_at` changed

**Found by** a model that tested 0.4.0, from a limit that the docs named.

**Symptom.** After an import, or after concurrent submissions while the coordinator was paused, a job showed another `submitted_at`, and a paged list missed it.

**Cause.** An imported record replaced the stored one if its version was higher. Without the coordinator, each submitter read that the job was absent, and wrote its own record.

**Fix.** An import keeps the submission time of a stored job, and claims a new one. A majority chooses the time of a new job by single-decree Paxos.

The first fix left two cases, which the simulator then reproduced:

| case | cause | fix |
| --- | --- | --- |
| The other nodes restart while the winning submitter is cut off between its claim and its write, or it is away for 10 minutes. | Votes are in memory, and expired. | A new process copies the votes of its neighbors before it votes. A vote expires only on a node with more than 5,000. |
| Above 32 nodes, the coordinator is cut off together with one submitter. | There, the coordinator chose the record while it answered. | That path is deleted. |

**Rejected.** Syncing each vote: a disk can be lost too, so the votes would also have to be copied. A request for a vote that is delayed beyond a whole restart of another voter is not covered; excluding that takes a third round.

**Cost.** A new job with a key takes three rounds in place of one round trip to the coordinator, on a grid too. Each start of a node sends one message to each neighbor.

**Tests.** `StableListingTest.ConcurrentSubmissionsShowOneSubmissionTimeWhileTheCoordinatorIsPaused`, `SubmissionTimeSurvivesARollingRestartWhileItsProposerIsCutOff`, `GridShowsOneSubmissionTimeIfOnlyOneSubmitterReachesTheCoordinator` and `ResultReuseTest.ImportKeepsTheSubmissionAndTheProvenSolutionOfACancelledJob`.

## A crash of all nodes during a keyed submission

**Found by** a model that tested the unreleased 0.4.1.

**Symptom.** Only the accepting node had stored 200 keyed submissions that reused a result. The client repeated them without that node. When it returned, `submitted_at` of 110 complete jobs changed.

**Cause.** The crash lost the votes, so the repetition got a new time, and the digest decided between the two records.

**Fix.** The generation of a reused result has the second of its submission, so the repetition outranks the earlier record. `StableListingTest.SubmissionTimeOfAReusedResultSurvivesACrashOfAllNodes` tests it.

**Still open.** The same for a job that is unfinished when the node returns (`SubmissionTimeOfAnUnfinishedJobSurvivesACrashOfAllNodes`, an expected failure), whose generation counts its drivers, and for a reused result if the clocks differ by more than the outage. Both need synced votes, which is a new store format. That was not attempted.

Release 0.5.0 [closes both](submission-time-after-crash.md), and deletes this fix and the copying of votes.
