# The last rows of a pack counted as single jobs

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** The last 5 puzzles of a pack of 1,005 kept a later single job queued.

**Cause.** A node recognizes a pack by more than 8 entries in one request, and the client sent 1,000 and 5.

**Fix.** The last chunk of a pack has over 100 rows, and the client leaves at least 9 entries for the last request of a chunk.
Keys and order are unchanged.

**Limit.** A request still has up to 8 entries if only those are retried, fit or are valid in their chunk.

**Tests.** `test_last_batch_of_a_pack_has_more_than_eight_entries` in `failover_test.py`.
