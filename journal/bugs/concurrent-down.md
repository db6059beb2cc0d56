# Concurrent `cluster down` commands failed

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** The nodes stopped, but one of several commands could exit with 1 for a missing pid file.

**Cause.** A command checked or read the pid file, and then opened it again, after another had removed it. Over ssh, a command likewise
checked a process, and then ran its `/proc/PID/exe`.

**Fix.** Each step opens the file once, and takes a missing one for a stopped node. A remote stop fails only if its process still runs.

**Tests.** `test_down_tolerates_the_removal_of_a_pid_file_that_it_reads` in `tests/cli/launch_test.py`, and
`test_down_tolerates_a_node_that_ends_just_before_its_stop` in `tests/cli/ssh_test.py`.
