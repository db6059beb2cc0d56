# A slow link made a healthy cluster unavailable

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** At 1 Mbit/s, `export` and `jobs --limit 0` exited with 3 while the reply was still arriving.

**Cause.** One deadline covered the request and the whole reply.

**Fix.** Every 128 KiB of a body renew the deadline. A slower reply still times out.

**Failed attempt.** With 16 KiB, a client stayed on one node of 100 kbit/s although the others were fast.

**Tests.** `test_reply_that_keeps_arriving_has_no_timeout` and `test_node_whose_reply_is_too_slow_is_left` in `tests/cli/failover_test.py`.
