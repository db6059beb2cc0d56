# Long polls of disconnected clients keep a node at 503

**Found by** a model that tested the operator's tools of 0.4.1 before its release.

**Symptom.** After 112 clients of `?wait=60` have disconnected from a node with 128 MiB, it answers 503 for up to 60 s.

**Cause.** A session does not watch its socket while the handler has its request.

**Fix.** The request's disconnect token, which only `generate` used, also ends a wait in `JobWaiters`. The request then gets its ordinary reply.

**Rejected.** Evicting such sessions at the limit would not end their waits, and the limit of requests is all that bounds their memory.
Ending the wait only after a refusal would refuse one innocent request each time.

**Cost.** The server cannot tell a closed connection from a half-closed one, so the client of the latter gets its reply within 250 ms,
whatever the job's state. A client that vanishes without closing counts until its `wait` ends.

**Test.** `test_long_polls_end_with_their_connections` in `tests/http/blocking_client_test.py`.
