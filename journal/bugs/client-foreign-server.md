# Another server on a node's port ended the failover

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** If a web server had taken a stopped node's port on loopback, `status` could exit with 2 for an existing job.

**Cause.** Any status such as 404 counted as the cluster's final answer.

**Fix.** It does only with a node's error body. Without one, 400 and 413 are final from most nodes, because a proxy can send them for the request itself.

Any success counted too, so `status` printed the other server's JSON, and `import` exited with 0 without an effect. Each request now
checks the members that its reply must have, and otherwise goes to the next node.

**Rejected.** A response header with the cluster ID: nodes of 0.4.0 send none, and an export from them must work.

**Tests.** `test_error_of_another_server_is_retried`, `test_success_of_another_server_is_retried` and
`test_bad_request_without_an_error_body_is_final_only_from_most_nodes` in `tests/cli/failover_test.py`.
