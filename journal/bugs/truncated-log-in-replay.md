# A log file that was truncated in a replay counted as no read error

**Found by** a model that compared docs/recovery.md with the code.

**Symptom.** In the simulation, a node whose reads were all short stayed in the job, and failed one replay after another. With one restart of
another node, the job had 3 to 5 recoveries. All results were exact.

**Cause.** While a replay loaded, only a failed read counted toward the node's two read errors. A truncated or corrupt file did not.

**Fix.** It counts once per attempt, however many tasks read that file. The same eight runs then had 3 recoveries each.

**Cost.** A node with two damaged log files can now leave the job, as one with two damaged spill files does.

**Not reproduced.** That one damaged file counts twice: in 156 simulated runs that each zeroed one log file, no node was excluded, before or after the fix.

**Limit.** A corrupt entry that only a copy reads is removed, and not counted.

**Test.** `RecoveryTest.TruncatedLogFilesInAReplayCountAsReadErrors`.
