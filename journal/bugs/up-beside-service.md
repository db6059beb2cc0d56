# `cluster up` beside one running service started the other nodes empty

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** Of three nodes under systemd, only one ran, and it had missed 10 jobs. `up` started the other two with empty stores. All were
healthy, and the jobs got 404.

**Cause.** `up` looked for the data of systemd, and for `node-ID.has-jobs`, only before a first start without a running node.

**Fix.** It looks for both before it starts any node without a job store.

**Cost.** Two more ssh sessions for the host of such a node. A node that has moved from systemd to `up`, and then loses its disk, needs
the old directory removed, or `"has_started": false`.

**Tests.** `test_up_refuses_beside_a_running_service` in `tests/cli/service_data_test.py`, and
`test_up_does_not_replace_a_node_with_jobs_beside_a_running_one` in `tests/cli/launch_test.py`.
