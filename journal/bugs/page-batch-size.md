# The page could not submit a pack of large boards

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** "Solve all" for 1,000 lots of 32 × 32 cells failed with "exceeds the limit of 4194304 bytes".

**Cause.** The page limited a batch only by its number of entries.

**Fix.** It halves a batch until the body is within the limit.

**Test.** `test_pack_that_exceeds_the_body_limit_is_submitted_in_parts` in `action_test.py`.
