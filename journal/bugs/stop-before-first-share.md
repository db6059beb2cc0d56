# A planned stop abandons a job that waits for its first share

**Found by** a model that tested rolling restarts beside packs of large jobs. The bug is open.

**Symptom.** Such a job counts a recovery, and repeats the depths before its pause: 1 to 10% of the expansions in those runs (P51). All results were exact.

**Cause.** `JobDriver::handle_leave` treats a search that has never had a machine as small, also while it is paused and after an earlier handover.
Its frontier has just reached 140,000 positions per thread, or 2 million, unless its tables need a share.

**Not attempted.** Handing these jobs over too. Each handover runs about three steps, and a node can drive over 64 paused jobs. That already makes
[a stop with many jobs](stop-with-many-jobs.md) take a minute and exceed `--memory`, and a stop that times out repeats far more work.

**Test.** `PlannedStopTest.JobThatWaitsForItsFirstShareStartsAgain` is an expected failure.
