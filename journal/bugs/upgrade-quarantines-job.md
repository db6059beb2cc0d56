# An upgrade quarantined a complete job

**Found by** a model that tested the fixes for 0.4.0.

**Symptom.** The last node of 0.4.0 to stop finished a job, and stored the result only on its own disk. After the upgrade, the other nodes searched again and reported the job as complete. When that node returned, the job turned into `failed`.

**Cause.** Release 0.4.1 corrects `component_id`, and a merge took any two different results for faulty hardware. A wrong result of 0.4.0 would have destroyed the right one in the same way.

**Fix.** A result that the cluster has searched with 0.4.1, and each copy of it, has the highest bit in its generation. It outranks a result without that bit, and the two are not compared. Export and import clear the bit. The older result was never committed, since the job would not have been searched again, so no client has seen it.

**Cost.** None.

**Test.** `ResultReuseTest.ResultOfAnEarlierReleaseThatArrivesLateQuarantinesNoJob`.
