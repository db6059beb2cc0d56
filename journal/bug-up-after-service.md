# `cluster up` started a job store that was older than the service's

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** Nodes ran under `cluster up`, then under systemd, and then under `up` again. They were healthy, and the jobs of the services
got 404. `neroli node` with another `--data-dir` in place of systemd had the same effect.

**Cause.** `up` looked for other data only for a node without a job store. It also took a failed ssh session of that search for
"no data", and started the node.

**First fix.** A node with a store fails to start if the service's directory or `node-ID.has-jobs` is newer than the store. The other nodes
start. A host whose search fails counts as failed for the rest of the command.

The ssh user cannot read a service's `identity`, and the unit lets the node write nowhere else, so there is no marker with the cluster's
ID. The directory's modification time is readable, and each start and stop changes it. An unreadable directory is ignored while its
service runs: that service is another cluster's, or holds the node's port. A stop writes the store, so `restart` passes the check.

**Cost.** Two more ssh sessions per host in `up` and `restart`. If an unreadable service of another cluster has stopped since the node
with its ID last ran, `up` needs `"has_started": false` once.

A model that tested the fix found that it refused a copy made by `tar`, missed the marker on an ssh host, and advised replacing the only
store by the directory of a service that had failed before it created one. These are corrected.

**Tests.** `test_up_refuses_an_outdated_store` and the tests after it in `tests/cli/service_data_test.py`, and
`test_up_refuses_a_store_that_is_older_than_the_job_marker` in `tests/cli/launch_test.py`.

## Modification times hid the order

**Found by** models that tested the first fix.

**Symptom.** After `cp -r` of the cluster directory, a query that checkpointed the old store, or a service whose `jobs.db` was a link, `up`
started the old store again. It also refused beside the empty, unreadable directory of a service that had never started.

**Cause.** The order of two modification times does not show which directory ran last.

**Fix.** Other data causes a refusal unless the node's directory shows that it supersedes that data:

- `neroli node` writes one random ID into `node-ID.has-jobs` and into its data directory. The two must be equal.
  `"has_started": false` removes the marker.
- After a start and before a stop, the launcher saves the size and modification time of the service's directory, database and log, as far
  as it may read them, in `service-stamp`. They must be unchanged, or the two stores must have equal bytes. Each start of a node touches its directory.

An unreadable directory without subdirectories whose modification time is its birth time was never used, and is ignored.

**Rejected.** The link count alone, which shows `positions/`: an operator may delete that to free space.

**Cost.** `"has_started": false` is needed once after a copy of an unreadable directory, an exchange of the two directories, or a `down` by
0.4.0 beside an obsolete one. Hosts need `cmp`.

**What remains.** An unreadable service directory that has changed while the node was stopped is refused even if it is another cluster's,
or its service failed after it wrote `identity`: nothing readable distinguishes those from a service with jobs
(`known_bug_unreadable_service`). A service of 0.4.0 that
starts after a crash and crashes again may not change an unreadable directory that was declared obsolete before.

**Tests.** `test_up_refuses_an_outdated_store_with_a_later_modification_time` and the two tests after it in `tests/cli/service_data_test.py`,
and `test_up_refuses_an_outdated_store_that_is_newer_than_the_job_marker` in `tests/cli/launch_test.py`.
