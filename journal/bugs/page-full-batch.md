# The page never submitted the end of a pack of large puzzles

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** **Solve all** failed at every attempt for a pack whose canonical forms exceed 8 MiB.

**Cause.** A node refuses the entries behind that size with 429. The page gave up at the first such entry, and each retry sent the whole pack again.

**Fix.** The page continues with the first refused entry, and gives up only if a request makes no progress.

**Test.** `test_pack_that_fills_a_batch_is_submitted_in_parts` in `tests/page/action_test.py`.
