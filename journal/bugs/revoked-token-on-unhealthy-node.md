# A revoked token kept access on unhealthy nodes

**Found by** a model that tested 0.5.0.

**Symptom.** A node with a full disk and old files served `POST /v1/batch/get` to a revoked token, even for jobs that were submitted after the revocation. A cut-off node served it stored results.

**Cause.** An unhealthy node skipped the read of the revocation for the requests that can be answered without a majority. It took "unhealthy" for "no majority", and a batch read also uses a majority if there is one.

**Fix.** No route skips the read. `spec/revocation.pml` now asserts the property for every node, and has a counterexample with the skip.

**Rejected.** Skipping it only if the read fails, or only for `/metrics` and `/v1/cluster`: a node without a majority cannot tell a valid token from a revoked one, so either keeps some access.

**Cost.** Without a majority, only the main token is served. Other tokens get 503 for stored results, checks and metrics, and Prometheus then reports the node as down rather than unhealthy. `/healthz` needs no token.

**Test.** `test_only_the_main_token_is_served_without_a_majority` in `tests/http/roles_test.py`, which replaces one that asserted the skip.
