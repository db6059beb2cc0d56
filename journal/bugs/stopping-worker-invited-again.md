# A stopping worker exited while an attempt used it

**Found by** a model that tested the operator's procedures, and sent SIGTERM to groups of workers during two or four large jobs.

**Symptom.** Drivers logged `attempt ended ... the connection failed` for a worker that had exited with status 0 (P51, P74). Some of those
jobs counted a recovery and repeated work. All results were exact.

**Cause.** `PlannedStop` never polled a job again once its driver had released the worker. The worker still lists its entries of that job, so the
next attempt, such as another worker's handover, made it a leaving member again. It exited as soon as its last other job released it.

**Fix.** Every poll includes the jobs of other drivers of which the process holds entries. It exits once all drivers release it in the same poll,
and without the former delay of 50 ms. A driver that does not reply is not polled again. Nodes use the same code.

**Cost.** A stop also waits for the handovers that overlap with it, within the same 60 s, and polls each such job every 50 ms.

**Limit.** By the code, an invitation can still arrive between a driver's last reply and the exit, which follows the slowest reply of that poll.
No run has shown it, nor have 236 simulated stops of three workers, 0 to 1 s apart. To exclude it, a released member would have to list no entries.

**Test.** `PlannedStopTest.StaggeredWorkerStopsAbortNoAttempt`. Of 61 intervals between the signals, 12 aborted an attempt before the fix, and none after it.
