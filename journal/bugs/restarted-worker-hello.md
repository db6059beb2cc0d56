# A restarted worker warned of wrong peer addresses

**Found by** a model that tested 0.4.0.

**Symptom.** It logged "unexpected hello ...: check the peer addresses".

**Cause.** A worker takes a new ID at each start, and its peers dial the old ID at its address until the next roster.

**Fix.** A worker closes a hello for another worker without a warning.

**Cost.** None.

**Test.** `TcpNetworkTest.DialOfTheWorkerThatHadTheAddressIsNoRejection`.
