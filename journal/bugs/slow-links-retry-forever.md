# One pack on slow links kept the cluster at 503

**Found by** a model that tested 0.5.0 with rate-limited links.

**Symptom.** Three nodes with 4 Mbit/s got one batch of 3 MiB. Two minutes later, every node still answered 503. On nine nodes with 20 Mbit/s, one had sent 311 MiB.

**Cause.** An offer of 1 MiB had 3 s. It stayed in the send queues after that, and every repetition, 250 ms later, added all bytes again. Heartbeats and small requests waited behind them.

**Fix.** After an offer without a majority, the next ones carry only versions, and records follow once a majority has answered, which shows that the queues are empty and who lacks what. A timeout
reduces the offers to 64 KiB, and quick ones double that again. A single record above that size gets a timeout for 0.5 Mbit/s, and only one such batch runs at a time. Node 0 then sent 15 MiB.

**Rejected.** A timeout that grows with every offer's size: a cut-off node would take up to minutes for its 503. A backoff alone: each repetition would still time out.

**Cost.** One more round for a record above 1 MiB, and for the first large offer after an outage.

The first large batch still got 503, because a process began with offers of 1 MiB. It now begins with 64 KiB, which costs four more writes
in its first large batch. A batch can still get 503 if the links have slowed since the last quick offer, or if its gather has slow relays; its repetition succeeds.

**Test.** `ReplicationTest.PackOnSlowLinksEndsAndBlocksNoLaterRequest`.
