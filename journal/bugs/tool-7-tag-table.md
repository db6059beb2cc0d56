# A tag's table missed later jobs

**Found by** a model that tested 0.4.0.

**Symptom.** An open table said "1 of 1 complete" for 302 jobs, and its Cancel left jobs running.

**Cause.** The table listed its jobs once, and Cancel took the rows that it showed.

**Fix.** The table lists its jobs every 5 s. Cancel lists all unfinished jobs of the filter after the confirmation.

**Cost.** An open table keeps reading up to 2,000 jobs every 5 s.

**Tests.** `test_table_of_a_tag_lists_later_jobs` and `test_cancel_includes_jobs_that_the_table_does_not_show_yet` in `tests/page/table_test.py`.
