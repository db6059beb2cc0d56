# Two procedures left a departed machine's files unmentioned

**Found by** a model that tested the operator's tools after 0.5.0.

**Symptom.** `delete` exited with 0 beside the old disk of a node that had been replaced under its ID. It also did so beside an absent worker, after `resize` had advised `--forget-absent` for a removed node.

**Cause.** The manual did not say to erase the old disk, and the advice did not say that the option forgets workers too.

**Fix.** Both now do. No code changed: to the cluster, a replaced disk looks like one that was wiped, and naming it after each wipe would block every deletion until an operator answers.

**Test.** None.
