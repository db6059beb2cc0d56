# One inaccessible data directory kept `cluster up` from starting any node

**Found by** a model that tested the fixes of 0.4.0 before their release.

**Cause.** The search for job stores let its exception end the command.

**Fix.** Only that node fails.

**Cost.** None.

**Test.** `test_inaccessible_data_directory_leaves_the_other_nodes_running` in `tests/cli/launch_test.py`.
