# Concurrent jobs on open boards exceeded `--memory`

**Found by** a model that tested 0.4.0.

**Symptom.** 40 jobs with very many moves per position took 137 of 128 MiB.

**Cause.** A heap profile showed mostly the scratch memory of steppers. Idle ones beyond the memory plan were charged,
but nothing could evict them.

**Fix.** Partial. The accountant evicts idle steppers, and a batch has fewer successors, because a stepper took three
times its limit. Four runs then peaked at 122 to 129 MiB. The task lists of concurrent rounds, about 3 MB each, are
still not charged. Keeping no surplus stepper at all changed nothing.

**Cost.** A search creates its stepper again after an eviction.

**Tests.** `StepperPoolTest.EvictsIdleSteppersBeyondTheMemoryPlan`.

## The forecast's arrays

**Found by** a model that measured the margins of the tests.

**Symptom.** `cli_limits` failed now and then on busy cores: three open boards of 32 × 32 cells took up to 67 of 64 MiB.

**Cause.** A heap profile showed 8 MiB of arrays for each job's placement count, of which two can run at once.

**Fix.** The groups share the arrays of their last member, and an anchor takes 2 bytes, which leaves 2.5 MiB. The median
peak fell from 58 to 55 MiB. Evicting runs before the count changed nothing.

**Tests.** `PieceGroupsTest.ArraysOfTheMostPiecesOnTheLargestBoardTakeUnder3MiB`.

**The task lists.** The expected failure showed once in three runs, at 129 MiB. A heap profile gave the task lists 25 MB:
every task had the size of a completion task with its inline result. That result is now behind a pointer. Six runs then
peaked at 108 to 115 MiB. That margin is too small for a test on loaded machines, so `RoundTaskTest` bounds the size.
