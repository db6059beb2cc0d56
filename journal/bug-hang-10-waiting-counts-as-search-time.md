# A cut-off driver failed a waiting job for `max_seconds`

**Found by** a model that tested 0.4.0.

**Symptom.** A driver was cut off before its first share. It searched nothing, yet failed the job after `max_seconds`,
and that failure ended the job after the cut had healed.

**Cause.** The search time stops only while a job has a waiting reason, and a search that the coordinator had not yet
answered had none.

**Fix.** That search has a waiting reason too.

**Cost.** A large job can show as `queued` until the coordinator's first answer arrives.

**Test.** `JobProgressTest.WaitingForTheCoordinatorIsNoSearchTime`.

## Waiting for a thread

**Found by** a model that tested the fix of the table budget. A job with forced matrices and `max_seconds=4` failed at
depth 0 beside another job.

**Cause.** With little spare memory, the tasks of two jobs do not run beside each other. The first step waited almost 4 s
behind the other job's table construction, and that counted as search time.

**Fix.** The driver measures the time in which the job has queued tasks and no running one, and subtracts it.

**Cost.** On a shared node, `max_seconds` allows more wall time.

**Test.** `JobProgressTest.WaitingForAThreadIsNoSearchTime`.

## A pause after a lookahead

**Found by** a model that tested 0.4.1 before its release. A low-priority job failed for `max_seconds` as it resumed.

**Cause.** After a lookahead, a round's time starts at the end of the previous round, and so included the pause.

**Fix.** Resuming or joining moves that time. It costs nothing.

**Test.** `JobProgressTest.PauseAfterALookaheadIsNoSearchTime`.
