# `cluster restart` did not upgrade 0.3.0 after `token` was replaced

**Found by** a model that reviewed the cluster commands before 0.4.1.

**Symptom.** The command upgraded nothing, and exited with 3.

**Cause.** A node shows its wire protocol only to a client with its token, and 0.3.0 cannot reload one. `restart` therefore
tried a rolling restart, and saw no healthy majority.

**Fix.** If a process has no SIGHUP handler and no node accepts the token, all nodes restart at once.

**Cost.** None.

**Test.** `test_restart_upgrades_a_release_that_can_load_no_new_token` in `tests/cli/launch_test.py`.
