# One read error during a replay paused or failed a job

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** If every node got a read error during a replay, or in a spilled run, the job paused for 30 s. On a single node it failed.

**Cause.** A member took each `StorageError` for a failure to spill, and left the job.

**Fix.** `read_position_file` tries a read three times, and marks its error. A member counts that as a read error, drops the entries that
can be the cause, and stays. Only [errors that recur](unreadable-only-node.md) become a storage failure.

**Failed attempt.** The node went on accepting copies, so the others refilled its disk and a dozen replays in a row failed on them. After two
errors it now refuses copies until the search has resumed.

**Cost.** A member whose spilled runs are unreadable causes two recoveries before it leaves, instead of one. A bad sector is read three times.

**Tests.** `RecoveryTest.ReadErrorsDuringAReplayDoNotPauseTheJob`, `SingleFailedReadsCauseNoRecovery`, `JobSurvivesRepeatedPeriodsOfReadErrors` and
`CopiesToAnUnreadableDiskDoNotFailEachReplay`.
