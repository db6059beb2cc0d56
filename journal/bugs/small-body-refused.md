# A full node refused the smallest request bodies

**Found by** CI on busy cores: `request_isolation_test` got 503 for a batch of 230 KB on a node of 64 MiB.

**Symptom.** While searches used all of a node's memory, every request with a body got 503, even a batch that reads or cancels jobs.

**Cause.** A step charges memory that it has already allocated, so it can overdraw the accountant. Small replies were
exempt from the accountant's refusal, but request bodies were not.

**Fix.** Bodies that total at most 512 KiB are charged without a grant.

**Cost.** A full node can hold 512 KiB more.

**Test.** `HttpServerTest.AcceptsABoundedTotalOfBodiesWhileTheAccountantIsFull`.
