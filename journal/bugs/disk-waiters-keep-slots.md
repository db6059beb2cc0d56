# Jobs that waited for disk space delayed small jobs

**Found by** a model that tested the core before the release.

**Symptom.** Beside ten large jobs that could not spill, Huarong Dao took 11 to 18 s instead of 20 ms (P68).

**Cause.** A job that waits for its next retry releases its share. The scheduler then took it for a small job, which holds a search slot.

**Fix.** It releases its slot too.

**Cost.** More large jobs start while the disks are full, within the same memory budget for searches.

**Test.** `RecoveryTest.JobsThatWaitForDiskSpaceHoldNoSearchSlot`.
