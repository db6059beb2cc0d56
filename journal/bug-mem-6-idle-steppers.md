# Concurrent jobs on open boards exceeded `--memory`

**Found by** a model that tested 0.4.0.

**Symptom.** 40 jobs with very many moves per position took 137 of 128 MiB.

**Cause.** A heap profile showed mostly the scratch memory of steppers. Idle ones beyond the memory plan were charged,
but nothing could evict them.

**Fix.** The accountant evicts them.

**Cost.** A search creates its stepper again after an eviction.

**Tests.** `StepperPoolTest.EvictsIdleSteppersBeyondTheMemoryPlan`.
