# `cluster restart` beside `cluster up` killed a healthy node

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** `restart` waited for 75 s, and then sent SIGKILL to a node that had got no SIGTERM.

**Cause.** It signalled once, and then waited for the pid file's lock, which a process of the concurrent `up` had taken between two polls.

**Fix.** Each poll signals a process that it has not seen before. With only that, the script showed a second race: the stop removed
the pid file of a starting node, which no later command could stop. It now removes only a file that it can lock.

**Tests.** `test_process_that_replaces_a_stopping_node_gets_sigterm` and `test_down_keeps_the_pid_file_of_a_starting_node` in `tests/cli/launch_test.py`.
