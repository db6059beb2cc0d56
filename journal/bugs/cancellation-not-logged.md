# A cancellation that got 503 took effect without a log line

**Found by** a model that tested the operator's tools of the unreleased 0.4.1.

**Symptom.** While two disks stalled, `neroli cancel` got 503, retried and succeeded, and no log named its token. A later request without effect was logged as the canceller.

**Cause.** Both routes logged only on success, although a failed write can take effect. The route for one job logged whenever the job's state was `cancelled`.

**Fix.** Both routes log the request before they act, and "is cancelled" only for the jobs whose cancellation this request has written.

**Cost.** One more log line per job, and at most one more read in the route for one job.

**Test.** `test_log_has_failed_cancellations_and_only_the_effective_token` in `tests/cli/cluster_test.py`.
