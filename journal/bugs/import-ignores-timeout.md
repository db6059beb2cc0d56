# `import` retried a stopped cluster far beyond `--timeout`

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** With `--timeout 1`, `import` exited after more than 20 s, and after minutes for a large record.

**Cause.** The time that a large request may take was added to the time for retries, even if every attempt failed at once.

**Fix.** Only the attempts use that time, and not the backoff between them.

**Cost.** A large submission or import tolerates an outage of `--timeout`, and no longer.

**Test.** `test_size_of_an_import_does_not_extend_the_retries` in `tests/cli/failover_test.py`.
