# `delete` succeeded while a damaged store's log held the job

**Found by** a model that tested the operator's tools after 0.5.0.

**Symptom.** After `rm *.corrupt`, as the message advised, `delete` exited with 0, and `jobs.db.corrupt-wal` still had the whole job.

**Cause.** The check matched only names that end with `.corrupt`, and only beside the database, not beside a symbolic link to it.

**Fix.** It matches `*.corrupt*` beside the database and each link, and the messages name that pattern.

**Test.** `test_command_names_a_node_until_its_corrupt_files_are_removed`.
