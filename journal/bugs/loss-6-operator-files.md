# LOSS-6: `cluster` commands overwrote a key, and another cluster's files

**Found by** a model that tested 0.4.0.

**Symptom.** `rotate certificate` overwrote an operator's key that was named `http.key`. With a shared `--remote-dir`, `up`
overwrote another cluster's configuration and credentials, and `down` stopped that cluster.

**Cause.** The first command recognized an own certificate only by its file name. The others never checked whose directory
they used.

**Fix.** `rotate certificate` changes nothing unless `cluster.toml` uses the default files and those are absent or a pair that
neroli generated. Each ssh command reads the `identity` files of the host's nodes. `up` refuses a directory with a node of
another cluster before it starts anything, and `down` and `reload` act only on their own cluster's processes.

**Cost.** One more ssh session per host and command.

**Tests.** `OwnCertificateTest` of `tests/cli/revocation_test.py`, and
`test_second_cluster_leaves_a_shared_remote_directory_alone` of `tests/cli/ssh_test.py`.
