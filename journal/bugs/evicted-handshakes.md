# A burst of TLS clients is disconnected at the limit of requests

**Found by** a model that tested the clients of 0.4.1 before its release.

**Symptom.** With seven eighths of the connections busy, a burst of more than one eighth further clients loses some connections
without a reply, also for `/healthz`.

**Cause.** At the limit, a new connection replaces the oldest one that serves no authorized request. That includes connections in
their handshake.

**Fix.** While every replaceable connection is younger than 1 s and has had no response, further ones stay in the kernel's backlog.
Once one has waited for 1 s, counted by the kernel from its TCP handshake, it replaces the oldest as before. A burst thus has 1 s to pass.

**Rejected.** A grace period alone: a client without a token could block the node with one connection per slot and period.
With the bound on the wait, a flood evicts at the same rate as before, only 1 s later.

**Cost.** During a flood, a new connection waits up to 1 s. Open connections do not.

**Tests.** `HttpServerTest.BurstOfConnectionsEvictsNoneThatAwaitsItsFirstResponse`, and `EvictsIdleConnectionsButNotRequestsInProgress` for the bound.
The script that showed the bug got replies for all of its 60 TLS clients.
