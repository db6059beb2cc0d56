# The page's job list stopped after its cursor expired

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** A later page of a sorted list showed an error and was never updated again.

**Cause.** Polling ends at a 400, which is the status of an [expired cursor](expired-list-cursor.md).

**Fix.** The list returns to its first page.

**Test.** `test_job_list_returns_to_its_first_page_if_the_cursor_is_rejected` in `tests/page/table_test.py`.
