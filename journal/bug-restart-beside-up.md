# `cluster restart` beside `cluster up` killed a healthy node

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** `restart` waited for 75 s, and then sent SIGKILL to a node that had got no SIGTERM.

**Cause.** It signalled once, and then waited for the pid file's lock, which a process of the concurrent `up` had taken between two polls.

**Fix.** Each poll signals a process that it has not seen before.

**Test.** `test_process_that_replaces_a_stopping_node_gets_sigterm` in `tests/cli/launch_test.py`.
