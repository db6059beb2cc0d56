# Long polls of disconnected clients keep a node at 503

**Found by** a model that tested the operator's tools of 0.4.1 before its release.

**Symptom.** After 112 clients of `?wait=60` have disconnected from a node with 128 MiB, it answers 503 for up to 60 s.

**Cause.** A session does not watch its socket while the handler has its request.

**Open.** No fix was built. The server cannot tell a closed connection from a half-closed one, whose client gets its reply today.
Evicting such sessions at the limit would not end their waits in `JobService`, and the limit of requests is all that bounds the
memory of those. A fix needs a way to end a wait early.

**Tests.** `known_bug_abandoned_long_polls` is an expected failure.
