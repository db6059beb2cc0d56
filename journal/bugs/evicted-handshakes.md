# A burst of TLS clients is disconnected at the limit of requests

**Found by** a model that tested the clients of 0.4.1 before its release.

**Symptom.** With seven eighths of the connections busy, a burst of more than one eighth further clients loses some connections
without a reply, also for `/healthz`.

**Cause.** At the limit, a new connection replaces the oldest one that serves no authorized request. That includes connections in
their handshake.

**Open.** No fix was built. During a handshake, nothing tells a client with a token from one without. If the node stopped
accepting while handshakes have a grace period, a client without a token could block it with one connection per slot and period,
far fewer than today. Further connections would exceed the budgets for memory and descriptors.

**Tests.** `known_bug_evicted_handshakes` is an expected failure.
