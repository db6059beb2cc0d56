# `generate --config` failed on a healthy majority

**Found by** two models that tested 0.5.0 and its first fixes.

**Symptom.** With more threads than the nodes' memory or queues admit, the command exited with 3 after a minute, and printed no card. Two paused nodes of five
cost 66 s, and could end the pack with a false cause. An attempt with hundreds of pieces outlasted `--max-seconds` and the request's timeout.

**Cause.** Each thread judged the cluster by its own requests, which could not be cancelled. One timeout of 33 s had to allow for a long attempt, and to detect a hung node.

**Fix.** `ClusterAttemptRunner` shares one state among the threads. A request that has waited 1 s probes its node's `/healthz`, and all threads skip a silent node for 15 s.
A stop request closes the connection, which ends the node's attempt too. The cluster is unavailable only if no thread has made progress, and the cards found so far are printed.

A model that tried the fix dropped the established connections silently, as a NAT does. The probes, on new connections, still succeeded, so the attempts waited.
An attempt is now repeated after 30 s, doubled each time.

**Rejected.** Idle threads that repeat the unfinished attempts: one thread has none, and they double the work at the end of each round.

**Cost.** One probe per second and busy node. A paused node costs 4 s.

**Tests.** The three `test_cluster_*` tests of threads, memory and paused nodes in `generate_test.py`.
