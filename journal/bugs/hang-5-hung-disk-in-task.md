# A hung disk went unnoticed

**Found by** a model that tested 0.4.0; another found the second and third case.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| A disk hung during a spill, and jobs stalled for good. | The probe was empty work on the file thread, while tasks spill on the compute threads. | The file system lists its operations in progress, and one that lasts 15 s is a hang. | `DiskWatchdogTest`, `PosixFileSystemTest.ReportsAnOperationOfAnotherThreadWhileItRuns` |
| The same on the worker of a single node | The probe ran only with several nodes, and workers did not count. | Workers always probe. | `ReplayTest.WorkerOfASingleNodeDetectsItsHungDisk` |
| A hang at the end of a search delayed the job by 190 s. | The driver of an ended search ignored failures, so only the timeouts of its trace queries remained. | It recovers from a hung disk, whose node also answers trace queries at once. | `ReplayTest.HungDiskDelaysTheTraceOfAnEndedSearchOnlyUntilItIsDetected` |

**Failed attempt.** The first fix let the probe write and sync a file. A tester then blocked only reads, which that missed.

**Cost.** A few short locks per file operation.
