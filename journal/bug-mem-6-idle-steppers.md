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
