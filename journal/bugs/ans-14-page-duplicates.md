# A tag's table marked the original as the duplicate

**Found by** a model that tested 0.4.0.

**Symptom.** In a tag's table, the first puzzle of a pack was a duplicate of its later copy.

**Cause.** `markDuplicates` went by row order, and a list is newest first.

**Fix.** It goes by the order of submission. `submitted_at` cannot give that, because the jobs of a batch share a millisecond, so it comes from the node's default order.

**Cost.** A sorted table of analyzed jobs lists them twice.

**Tests.** `test_later_job_is_the_duplicate_in_every_order` in `tests/page/table_test.py`.
