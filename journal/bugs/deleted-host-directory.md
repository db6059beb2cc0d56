# No command stopped a node whose remote directory was deleted

**Found by** a model that tested the fixes of 0.4.0 before their release.

**Symptom.** The node stayed unready, and `down` and `restart` exited with 1. A deleted pid file of a local node had the same effect on both commands.

**Cause.** The pid file, which identifies the process, was in that directory, and a node creates only its own data directory again.

**Fix.** `cluster up` puts the cluster ID, node ID and port into the environment of each process. A stop also ends a process that has
that entry and holds a deleted pid file. A node that 0.4.0 started has no such entry until its restart.

**Rejected.** Matching the deleted file's path: a later cluster can have the same directory.

**Cost.** A stop scans `/proc`, with one more ssh call for a host that has a node without a known process.

**Tests.** `test_nodes_of_a_deleted_host_directory_restart_and_stop` in `tests/cli/ssh_test.py`, and `DeletedPidFileTest` in `tests/cli/launch_test.py`.
