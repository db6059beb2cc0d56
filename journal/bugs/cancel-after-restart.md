# A job that was cancelled just after a restart at depth 0 had no progress

**Found by** a model that tested 0.4.1 before its release. The simulation reproduces it.

**Symptom.** The job had shown 30 depths, and none after its cancellation.

**Cause.** The restart replaced the driver's state, whose histogram is then empty until a compute thread has run the first depth.

**Fix.** Until then, the driver reports the progress before the restart. A failed job gets it from the same function.

**Test.** `JobProgressTest.ACancellationKeepsTheProgressBeforeARestartAtDepthZero`.
