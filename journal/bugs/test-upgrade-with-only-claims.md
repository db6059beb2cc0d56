# The simulator upgraded a store that release 0.3.0 cannot have written

**Found by** CI, whose search for a missing probe reached seed 3633. A model changed the fault, and [another checked it](../changed-fault-tests-check.md).

**Symptom.** `simulate_cluster 3633` timed out. After a simulated upgrade of three nodes and the loss of one disk, all nodes waited for the operator.

**Cause.** The fault gives all stores the format of 0.3.0, which lacks the flag `is_established`. A node then infers that flag from its job records, so the fault requires a record in every store.
It counted claim records, which 0.3.0 does not have. One store had only such a record, and correctly counted as empty. With the lost disk, that was a majority, which the fault budget forbids.

**Fix.** The fault requires a job record in every store. The product, the limits and the random draws are unchanged.

**Cost.** None.

**Test.** `simulate_cluster 3633`. The probe `fault.upgrade` is still reached.
