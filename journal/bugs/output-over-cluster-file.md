# `export`, `hints` and `render` replaced files of a cluster

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** `export DATA_DIRECTORY/identity` and `hints -o DIR/token` replaced those files, and exited with 0.

**Cause.** The check of an output knew only the files that `--config` names. No configuration names a data directory, `hints` has no
`--config`, and `render` needs none.

**Fix.** The same check also examines each ancestor of the output, before and after it resolves links. It refuses the files of a
`cluster.toml` there, with its nodes' logs, pid files and markers, and a node's own names in a directory with an `identity`.
Other names stay writable in both. `render` now also checks an image path whose file is empty or unreadable.

**Cost.** None.

**Limit.** Only `--config` shows a configuration with another name, or a credential outside the directory of its `cluster.toml`.

**Tests.** `test_export_replaces_no_file_of_a_node` in `tests/cli/backup_test.py`, and
`test_no_output_replaces_a_file_of_a_cluster_without_config` in `tests/cli/design_output_test.py`.
