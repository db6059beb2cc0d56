# A test reached the cluster of another test

**Found by** CI, in `test_nonce_without_a_node_count`.

**Symptom.** `export` reported a wrong token instead of a changed set of nodes.

**Cause.** The test lists six nodes that never run, and its own three accept its token. So the 401 came from a concurrent test,
whose cluster had selected one of their free ports. Several tests that start clusters lacked the lock `loopback_ports`.

**Fix.** That test reserves the ports. Every Python test also runs in its own network namespace if the user may create one,
as in CI.

**Rejected.** The lock for all tests: its holders already take most of the time of `scripts/test`.

**Test.** None: the change is in the tests.
