# ANS-12: `submitted_at` changed

**Found by** a model that tested 0.4.0, from a limit that the docs named.

**Symptom.** After an import, or after concurrent submissions while the coordinator was paused, a job showed another `submitted_at`, and a paged list missed it.

**Cause.** An imported record replaced the stored one if its version was higher. Without the coordinator, each submitter read that the job was absent, and wrote its own record.

**Fix.** An import keeps the submission time of a stored job, and claims a new one. A majority chooses the time of a new job by single-decree Paxos: always with up to 32 nodes, and on a grid when the coordinator does not answer.

**Not fixed.** Votes are in memory, so a restart of a voter while the winning submitter is paused between its claim and its write can allow a second time. On a grid, a submission that the coordinator has answered can differ from one that it has not.

**Cost.** With up to 32 nodes, a new job with a key takes two rounds in place of one round trip to the coordinator.

**Tests.** `StableListingTest.ConcurrentSubmissionsShowOneSubmissionTimeWhileTheCoordinatorIsPaused` and `ResultReuseTest.ImportKeepsTheSubmissionAndTheProvenSolutionOfAnUnfinishedJob`.
