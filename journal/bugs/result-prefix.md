# `result PREFIX --wait` failed after its wait

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** It exited with 2 if a later job had made the prefix ambiguous.

**Cause.** The request for the puzzle repeated the prefix. No other command uses a prefix in a second request.

**Fix.** It uses the resolved ID.

**Tests.** `test_result_resolves_a_prefix_only_once` in `failover_test.py`.
