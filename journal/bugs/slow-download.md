# A node closed the connection of a reply that was still being read

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** `jobs --limit 0` of 500 large jobs exited with 3 at 400 kbit/s, and their `export` at 250 kbit/s.

**Cause.** Each part of a reply had 30 s, whatever its size.

**Fix.** A part gets another 30 s if the peer has acknowledged 256 KiB, no request waits in the queue that granted the part's memory, and
the node has refused none for lack of connections or body memory meanwhile. An [earlier attempt](client-slow-reply.md) lacked the last
two conditions, so one slow reader blocked others for minutes.

**Limit.** Below 70 kbit/s, or while other requests need its resources, a part still has 30 s.

**Tests.** `SlowTransferTest` in `http_server_test.cc`, and `ReplyBudgetTest.TellsAResponseWhetherRequestsWaitForItsMemory`.
