# `cluster up` started a job store that was older than the service's

[`data_dir`](../one-data-directory.md) has since replaced these fixes and their tests.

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

## Bugs that a model found by testing the stamps

The tests are in `tests/cli/service_data_test.py`.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `down` of 125 nodes on one ssh host failed with "Argument list too long". | The script repeated its functions and the `--id` list for each node. | It loops over the nodes, as does the search for services. | `test_down_fits_1000_nodes_of_a_host_into_one_argument` |
| `up` refused after a change of the locale. | `stat` prints the locale's decimal separator. | It runs with `LC_ALL=C`. | `test_service_stamp_does_not_depend_on_the_locale` |
| `up` refused after a reboot if an unreadable service directory had changed while the node ran. | Only `up` and `down` write the stamp. | A change after the node's launch and before its last job record is ignored. | `test_up_accepts_a_store_that_was_written_after_a_service_ran_beside_its_node` |
| `up` refused a copy of an unreadable service directory. | It could not compare the stores. | Equal modification times of the two directories suffice if the store has `jobs.db-origin`, which each transaction replaces. | `test_up_accepts_a_copy_of_unreadable_data_with_its_modification_time` |
| `up` started a copy taken while `neroli node` ran, and later jobs got 404. | The copy had the marker's ID. | The marker also names its directory, which must have no later record. | `test_up_refuses_a_copy_that_lacks_a_later_job_of_its_source` |
| Over ssh, a node without a store started beside its host's `node-ID.has-jobs`, and removed it. | For such a node, only the local marker was checked. | The host's marker is checked too. | `test_up_refuses_a_node_without_a_store_beside_a_marker_on_its_host` |

## Three more outdated stores

**Found by** a model that tested these fixes. 0.4.0 has the bugs too. In each, a confirmed job got 404. The first is open.

| Trigger | Cause | Test |
| --- | --- | --- |
| A data directory was copied to `node-ID` while `neroli node` ran. The source got another job, and was renamed after the stop. | The marker's ID identified a process, so the copy had it too. | `known_bug_up_after_service`, an expected failure |
| A node stopped without `down`, and a service with an unreadable directory ran. The node's old `jobs.db*` files were then moved with plain `cp`, and linked. | `has_outlived_service` took the copy's modification time for a job record written after the service ran. | `test_up_refuses_an_outdated_store_whose_files_were_copied_and_linked` |
| The same stop and service, with the clock set back into the node's last run. | The same comparison. | `test_up_refuses_an_outdated_store_after_the_clock_was_set_back` |

**Fix of the other two.** After each transaction of job records, a node that `up` has started renews its `service-stamp` beside an
unreadable directory. That replaces `has_outlived_service`.
`test_up_accepts_a_store_that_was_written_after_a_service_ran_beside_its_node` set the three times that this function compared. It now
checks that the directory's time at the last record is accepted, and an earlier or later one refused. A reviewing model found it less
strict: it no longer covers a node that could read the directory, and is next started by a user who cannot. `up` now refuses that node,
which is the cost of the fix.

**Failed attempt at the first.** `neroli node` renewed the marker's ID after each transaction. A model that tested it found four regressions,
so it was reverted:

- After a copy of the whole cluster directory, or a power loss, the marker no longer matched its source. `up` then started an outdated copy
  that it had refused before. `test_up_refuses_a_copied_cluster_directory_that_lacks_a_later_job` guards that.
- A hung cluster directory stopped every node's store. Any record of progress outside the data directory has that risk if the
  acknowledgment waits for it, and can lag behind a confirmed job if it does not.
- Moving `node-ID` under load left a false marker.
- After a kill between the two writes, `up` refused the directory that had run last.

**Rejected.** Refusing if the marker's directory is absent, which also refuses a directory that was moved to `node-ID`.

**What remains.** Beside an unreadable service directory that changed while the node ran, `up` still refuses after a reboot if the node wrote
no later record, and after the restore of a `node-ID` without the current stamp. An outdated copy goes unnoticed if its source is moved or
unreadable, or if its `jobs.db-meta` has since got a later modification time. So does a `tar` copy of a running service that is killed, if
its last transaction was in the same second as the last one in the copy.
