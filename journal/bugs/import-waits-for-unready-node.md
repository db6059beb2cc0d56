# An import took minutes beside an unready node

**Found by** a model that tested the [check of all nodes](ans-11-imported-false-result.md#an-import-into-a-cancelled-job), which caused it.

**Symptom.** One node was live, but had lost its store's directory. An import with results for 84 cancelled jobs and 300 new jobs had restored 116 jobs after 150 s.

**Cause.** The client bisects a refused request, and each request with such a job waited 3 s for the node.

**Fix.** A node remembers which nodes made a check time out. While one of them is unready and its last refusal is less than 3 s old, the next check fails at once.

**Rejected.** Refusing whenever a node is unready: an import just after a restart would fail needlessly.

**Cost.** The first refused request still takes 3 s. An import that is repeated within 3 s does not wait for the node.

**Test.** `ResultReuseTest.OnlyTheFirstOfConsecutiveImportsWaitsForAnUnreadyNode`.
