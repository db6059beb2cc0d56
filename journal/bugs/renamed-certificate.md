# `cluster reload` could not apply a certificate under a new name

**Found by** a model that tested the fixes of 0.4.0 before their release.

**Symptom.** After the documented edit of `cluster.toml`, `reload`, `restart` and `status` all failed.

**Cause.** SIGHUP reloaded the paths that the node had read at its start.

**Fix.** A node first reads the paths from `cluster.toml` again, if that still describes its cluster. A worker does not.

**Cost.** None.

**Test.** `test_reload_applies_a_certificate_under_a_new_name` in `tests/cli/revocation_test.py`.
