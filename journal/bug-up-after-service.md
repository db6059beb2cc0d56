# `cluster up` started a job store that was older than the service's

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** Nodes ran under `cluster up`, then under systemd, and then under `up` again. They were healthy, and the jobs of the services
got 404. `neroli node` with another `--data-dir` in place of systemd had the same effect.

**Cause.** `up` looked for other data only for a node without a job store. It also took a failed ssh session of that search for
"no data", and started the node.

**Fix.** A node with a store fails to start if the service's directory or `node-ID.has-jobs` is newer than the store. The other nodes
start. A host whose search fails counts as failed for the rest of the command.

The ssh user cannot read a service's `identity`, and the unit lets the node write nowhere else, so there is no marker with the cluster's
ID. The directory's modification time is readable, and each start and stop changes it. An unreadable directory is ignored while its
service runs: that service is another cluster's, or holds the node's port. A stop writes the store, so `restart` passes the check.

**Cost.** Two more ssh sessions per host in `up` and `restart`. If an unreadable service of another cluster has stopped since the node
with its ID last ran, `up` needs `"has_started": false` once.

A model that tested the fix found that it refused a copy made by `tar`, missed the marker on an ssh host, and advised replacing the only
store by the directory of a service that had failed before it created one. These are corrected.

**Still open.** A copy of the cluster directory that resets modification times hides the service's data: `known_bug_up_after_service`.
So can a query that checkpoints the old store, a service whose `jobs.db` is a symbolic link, a clock that was set back, a unit with another data directory, and a service of 0.4.0 that started after a crash.

**Tests.** `test_up_refuses_an_outdated_store` and the tests after it in `tests/cli/service_data_test.py`, and
`test_up_refuses_a_store_that_is_older_than_the_job_marker` in `tests/cli/launch_test.py`.
