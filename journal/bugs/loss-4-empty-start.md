# LOSS-4: `cluster up` started a used directory as an empty cluster

**Found by** a model that tested 0.4.0.

**Symptom.** After the documented change of addresses, after a mistyped `--remote-dir`, or with `up --id` on an edited
node list of 0.3.0, `up` exited with 0 and the healthy cluster answered 404 for every job.

**Cause.** A node's remote path contains its host name, so a new address or another `--remote-dir` selected an empty
directory. Nothing recorded that the cluster had run, and empty nodes found a cluster.

**Fix.** Each ssh command first lists the host's nodes under every host name (`remote_nodes.cc`), and `up` moves a node's
data from its previous name. That needs no record, so it also works for directories of earlier releases. `launch.json`
records `has_started`. In such a directory, nodes with a job store start first, and one without starts only beside a running
node (`cluster_start.cc`). A new `--remote-dir` is stored only if it has a majority of the stores.

**Failed attempts.** A model that tested the first fix found that it moved the directory of a node that still ran on another
machine of a shared file system, and that only `up` set `has_started`. Now every `cluster` command that sees a running node sets it.
A directory whose nodes only systemd has run, unseen by any such command, still counts as new.

**Cost.** Two more ssh sessions per host and start. Hosts need `flock`. A replaced node cannot be the first to start. An ssh directory that
an earlier release initialized but never started counts as used, and needs `"has_started": false`.

**Tests.** `UsedDirectoryTest` of `tests/cli/launch_test.py`; the tests of new addresses and of the remote directory in
`tests/cli/ssh_test.py`.

## Nodes that no `cluster` command has seen

**Fix.** A new directory has `"has_started": null`. While it does, `up` looks for evidence: `/var/lib/neroli/ID` on each
node's host, which systemd leaves, and the file `node-ID.started`, which `neroli node` leaves beside a `cluster.toml` if it
uses another data directory. That file counts unless a majority has one and no node has left `node-ID.has-jobs`. A service's directory that the ssh user may not search counts as this cluster's, and
`"has_started": false` overrides both.

**Failed attempts.** With `node-ID.started` alone, `up` refused although no job existed, which the script of SEC-4 showed.
With a file only at the first job, it missed the jobs that a majority on other machines had accepted. A further
marker can make a directory count as unused again, so a command that sees a running node always sets `has_started`.

**Rejected.** Refusing every `up` after `init`, which is a documented sequence.

**What remains.** A supervisor of the operator's own, with a copy of the directory and another data path, leaves no
evidence that `up` could find.

**Cost.** Two more ssh sessions per host in the first start after `init`. Hosts need `grep`.

**Tests.** `tests/cli/service_data_test.py`; the `test_up_*` cases of `ServiceTest` in `tests/cli/launch_test.py`.
