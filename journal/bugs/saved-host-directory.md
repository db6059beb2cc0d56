# `cluster up` moved a saved copy of a host's directory

**Found by** a model that tested the fixes of 0.4.0 before their release.

**Symptom.** A node without data took that of `HOST.bak`.

**Cause.** Every subdirectory of the remote directory counted as a [previous host name](loss-4-empty-start.md).

**Fix.** One counts only if its own `cluster.toml` has a host of that name.

**Cost.** None.

**Test.** `test_replacement_leaves_a_saved_copy_of_its_directory` in `tests/cli/ssh_test.py`.
