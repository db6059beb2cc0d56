# A slow link made a healthy cluster unavailable

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** At 1 Mbit/s, `export` and `jobs --limit 0` exited with 3 while the reply was still arriving.

**Cause.** One deadline covered the request and the whole reply.

**Fix.** Every 16 KiB of a body renew the deadline. A slower trickle still times out.

**Test.** `test_reply_that_keeps_arriving_has_no_timeout` in `tests/cli/failover_test.py`.
