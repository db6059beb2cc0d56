# One paused node made `import` over 25 times as slow

**Found by** a model that tested the operator's tools after 0.5.0.

**Symptom.** With one of three nodes paused, an import of 60,000 jobs was unfinished after 280 s, instead of taking 6 to 11 s.

**Cause.** Each batch had a new client with a new random order of the nodes, so a third of the batches waited about 27 s for the silent one.

**Fix.** The batches share at most four clients, each of which stays with the node that has answered.

**Cost.** None. The first batch of a client can still wait once.

**Test.** `test_import_keeps_its_connections_between_batches` in `tests/cli/failover_test.py`.
