# After the loss of a majority, an import outranked the confirmed records of 0.5.0

**Found by** a model that tested the operator's tools after an upgrade.

**Symptom.** Nodes 0 and 1 lost their disks, and the operator ran `bootstrap --without 2` and imported an older backup. Node 2 returned, and its tombstone of 0.5.0 was overwritten. An imported failure
or a repeated key likewise replaced its complete result.

**Cause.** A [claim version](../claims.md) of 1 says that a majority had no record, so that any record of version 0 is unconfirmed. After `recover` or `bootstrap` that does not follow.

**Fix.** Those commands leave a record, and each job that is added afterwards has `follows_store_loss`. A node that merges such a job with its own ended record of version 0 raises that one to version 1,
so the state decides, as between two records of this release. `spec/store_loss.pml` is the model.

| option, not built | why not |
| --- | --- |
| Raise each record once a majority holds it. | It rewrites every store, and misses a node that has been down since before the upgrade. A raised unfinished job would outrank the result that its driver is writing. |
| Merge as equals if the submission times are equal. | It misses a repeated key. Without any loss, a refused import of 0.5.0 could delete the job of a later import. |

**Cost.** Three bytes in the records of a recovered cluster. There, a refused write of 0.5.0 on an omitted node can end a later job: nothing tells it from a confirmed one.

**Test.** `ClaimsTest.RecordOfAnEarlierReleaseReturnsAfterTheLossOfAMajority`.
