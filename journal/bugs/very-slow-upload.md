# An upload timed out although it was advancing

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** At 150 kbit/s, `submit` and `import` of 1,000 jobs exited with 3.

**Cause.** The whole request had one deadline in the client, and its body one in the node.

**Fix.** The client renews its deadline during a request [as during a reply](client-slow-reply.md). `TCP_NOTSENT_LOWAT` makes its
writes complete at the speed of the link. The node extends the time for a body [as for a reply](slow-download.md).

**Cost.** If a slow upload times out, the client makes one more pass over the nodes before it reports an outage.

**Failed attempt.** Requiring 256 KiB in 30 s, as for a reply: the parallel requests of an `import` share the link. A body needs 32 KiB.

**Limit.** Below 9 kbit/s per request, or while the node refuses other requests, a body still has 30 s. A proxy that buffers the request hides its progress from the client.

With heavy packet loss, the client can abandon and repeat the parallel requests of an `import` before it accepts their speed.

**Tests.** `test_upload_that_keeps_advancing_has_no_timeout` in `tests/cli/slow_client_test.py`, and `SlowTransferTest` in `http_server_test.cc`.

## The client missed an early response

**Found by** a model that tested that fix.

**Symptom.** At 1 Mbit/s, `submit` of 1,000 jobs with a wrong token exited with 3 and "Broken pipe" instead of 2. A change of the token
during a `submit` failed the remaining rows.

**Cause.** A node sends 401, 413, 421 or 503 after the header, and closes the connection 2 s later. The client read only after its last
write. Before `TCP_NOTSENT_LOWAT`, the socket buffer had hidden this at 1 Mbit/s, but not at 300 kbit/s.

**Fix.** After `EPIPE` or `ECONNRESET` in a write, the client reads the response and closes the connection.

**Cost.** If there is no response, the message names the read's error instead of the write's.

**Test.** `HttpConnectionTest.ReadsAnEarlyResponseAfterAWriteError`, with and without TLS.
