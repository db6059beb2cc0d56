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

## Other machines' threads, and a suspended driver

**Found by** models that tested those fixes. Twelve jobs on three nodes failed at 2.2 times their solo time, and so did a
job whose driver was stopped by SIGSTOP.

**Cause.** All wall time counted unless the driver knew of a wait. It knew neither the waits of other members nor its own
suspension, and a successor inherited the rounds' times with their waits.

**Fix.** Only time that is known to be search counts. While a round runs, that is the time in which the driver runs a task
of the job or of its analysis. An ended round counts in full, less the longest wait that a member reports and the delays of
a timer on the driver. That sum is a counter of the search, which a successor inherits. Every round runs a task, so a search
that advances still reaches its limit.

**Cost.** If the driver has little of the work, the job fails only at the end of the depth. Up to 250 ms of each suspension
count. The pauses of a recovery no longer do. Tasks that run beside those of other jobs, on fewer cores, count in full.

**Tests.** `JobProgressTest.WaitingForAThreadOfAnotherMemberIsNoSearchTime`, `SuspensionOfTheDriverIsNoSearchTime`,
`ASuccessorInheritsTheSearchTimeWithoutTheWaits` and `ADistributedSearchFailsAtItsTimeLimit`.

## The solution trace

**Found by** a model that tested that fix. With `solution_only` and `max_seconds=2`, a job completed after up to 8.7 s.

**Cause.** The trace runs outside the rounds, and recorded no task time.

**Fix.** Its tasks on the driver count. Its waits for the lookups of other nodes, and the planning of a recovery, do not.

**Test.** `test_solution_trace_counts_toward_max_seconds` in `tests/cli/solve_process_test.py`.

## A successor checked the limit too late

**Found by** the same model, as a lead. After a driver's loss at 10 s, a job with `max_seconds=24` failed at 32 s.

**Cause.** The successor set its timer to the whole limit before it had learned the earlier drivers' search time.

**Fix.** It checks at least every 500 ms.

**Test.** `JobProgressTest.ASuccessorFailsAtTheTimeLimitOfTheWholeSearch`.
