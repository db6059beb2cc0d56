# Another server on a node's port ended the failover

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** If a web server had taken a stopped node's port on loopback, `status` could exit with 2 for an existing job.

**Cause.** Any status such as 404 counted as the cluster's final answer.

**Fix.** It does only with a node's error body. Statuses 400 and 413 stay final, because a proxy can send them for the request itself.

A success whose body is not JSON is retried too.

**Open.** Another server's success with a JSON body counts as the reply: `known_bug_foreign_json_reply`.

**Test.** `test_error_of_another_server_is_retried` in `tests/cli/failover_test.py`.
