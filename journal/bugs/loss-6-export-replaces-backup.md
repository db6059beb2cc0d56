# LOSS-6: `export` emptied a backup that it could not read

**Found by** a model that tested 0.4.0.

**Symptom.** `export` from an empty cluster replaced another user's backup by an empty one, with exit status 0.

**Cause.** The check for jobs in the old file took every error for "no jobs".

**Fix.** An empty backup replaces only a file that is empty, or a complete backup without records. That also protects a backup of a later version, and one whose start is damaged.

A model that tested 0.4.1 replaced `cluster.toml` by its own export. `export` now refuses the cluster's configuration and credentials as
its output (`test_export_replaces_no_file_of_the_cluster` in `tests/cli/failover_test.py`).

**Cost.** None.

**Test.** `cli_backup`: `test_empty_backup_replaces_no_file_that_may_hold_jobs`.
