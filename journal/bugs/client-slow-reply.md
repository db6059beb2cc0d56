# A slow link made a healthy cluster unavailable

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** At 1 Mbit/s, `export` and `jobs --limit 0` exited with 3 while the reply was still arriving.

**Cause.** One deadline covered the request and the whole reply.

**Fix.** Every 128 KiB of a body renew the deadline. That left links of 200 kbit/s or less failing. So if a pass over the nodes finds only
slower replies, 4 KiB suffice in the next, and in all later requests if most nodes were that slow.

**Cost.** On such a link, a command loses one pass, about 15 s with three nodes.

**Failed attempts.** With 16 KiB, a client stayed on one node of 100 kbit/s although the others were fast. A node that allowed 30 s for
each 128 KiB, instead of each part of a reply, let one reader at 8 kB/s hold the queue of large replies for minutes. The waiting requests
then took all its connections.

**Tests.** `test_reply_that_keeps_arriving_has_no_timeout` and `test_node_whose_reply_is_too_slow_is_left` in `tests/cli/failover_test.py`,
and `test_slow_replies_are_read_if_no_node_is_faster` in `tests/cli/slow_client_test.py`.

**Later fixes.** [Slow downloads](slow-download.md) and [slow uploads](very-slow-upload.md).
