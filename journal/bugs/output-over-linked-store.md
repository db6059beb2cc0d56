# An output replaced the target of a linked `jobs.db`

**Found by** a model that tested the [check of outputs](output-over-cluster-file.md).

**Symptom.** `hints --output TARGET` replaced the database that a node's `jobs.db` linked to, and exited with 0.

**Cause.** The check recognized a store only by its name and the `identity` beside it. A link's target needs neither.

**Fix.** It also refuses a file with a valid `-meta` file beside it, and that store's other files.

**Limit.** A target has no `-meta` file until a node of 0.4.1 has opened it there.

**Test.** `test_export_replaces_no_file_of_a_linked_store` in `tests/cli/backup_test.py`.
