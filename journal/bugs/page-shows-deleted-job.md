# The page kept a job that was deleted elsewhere

**Found by** a model that tested the page of 0.5.0.

**Symptom.** The job stayed `complete`, and "Run again" stored its puzzle again.

**Cause.** The view stopped its requests when the job ended.

**Fix.** It then asks for the job's puzzle every 3 s, and once more before it submits that puzzle or its hardest start.

**Test.** `test_job_that_is_deleted_elsewhere_is_shown_as_deleted_and_not_run_again` in `tests/page/sign_out_test.py`.
