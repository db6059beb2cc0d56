# Empty nodes founded a cluster while a restored node loaded its store

**Found by** a model that tested the operator's tools of the unreleased 0.4.1.

**Symptom.** After the documented restore of one data directory with 600,000 jobs, `cluster up` exited with 0, all nodes were healthy, restored jobs got 404 and an export was empty. Replacing the restored node's disk 45 s later lost most jobs.

**Cause.** A relay treated every node without a summary as absent. A node that loads or reloads its store has none. One that opens or salvages its store at a start did not even run its event loop. Marked stores without a job, which remain when empty nodes ran before the restore, had the same fault.

**Fix.** While no store of a survey has a job, the relay counts only if every live node has shown a store without jobs (`must_wait_for_live_nodes`). A hung store without jobs still shows that. The record executor opens the store, and after 500 ms the node starts its protocols beside it; HTTP still starts after the open. `cluster up` is unchanged: a node that answers HTTP is live.

**Cost.** A cluster without any job does not start beside a running node whose store cannot be loaded, until about 20 s after that node is stopped (the expected failure `CatchUpTest.NewClusterStartsBesideAStoreThatNeverLoads`). After such a restore, requests get 503 until a majority has the jobs. A restored node is absent if the others have not seen it within 3 s, or have then lost it for 10 s.

**Tests.** `RESTORED_STORE` in `spec/catch_up.pml`; `CatchUpTest.EmptyStoresWaitForALiveNodeThatLoadsItsStore` and the four tests after it; `test_node_is_live_while_it_opens_its_store` in `tests/cli/node_start_test.py`.

## The restored node crashed during its load

**Found by** a model that tested the fix above.

**Symptom.** The empty nodes founded a cluster 0.4 s after the crash and answered 404, although the node was back within 2 s.

**Cause.** Only live nodes were awaited, and the 3 s for absent nodes had passed during the load.

**Fix.** A node that dies before it is ready is awaited for `kUnreadyNodeRestartTimeout`, 10 s. Every node tracks that deadline, because the restored node can be the coordinator.

**Cost.** A cluster without jobs that loses an unready node starts up to 10 s later.

**Test.** `CatchUpTest.EmptyStoresWaitForALoadingNodeThatRestartsOrPauses`.

## An empty node restarted during that crash

**Found by** a model that tested the fix above.

**Symptom.** The restored node was killed while it opened its store, an empty node restarted, and the job got 404 3.6 s later.

**Cause.** The deadline is in memory, so a coordinator that started after the crash did not know it.

**Fix.** A new process gives every node a deadline of 9 s. It applies only to surveys with boot records, since no other makes a node ready.

**Failed attempt.** Applying it to the founders' marks too. Beside a silent node, a new cluster then took over 15 s (`NewClusterStartsWithASilentMinority`). A deadline of 10 s broke `MemberLimitTest.AnOversizedJobFailsIfTheAbsentNodeNeverReturns`, which submits 10 s after such a start.

**Cost.** A cluster without jobs that starts without a minority is ready after 9 s instead of 3 s. A restored node that stays down for longer is still absent: to empty nodes, it equals a node that never existed.

**Tests.** `RESTORED_NODE_CRASHES` in `spec/catch_up.pml`; `CatchUpTest.RestartedEmptyNodesWaitForALoadingNodeThatHasCrashed`. The former expected failure on real processes showed no 404 in 8 rounds.

## The wait was removed, and restored for stores with jobs

**Found by** a model that checked the changed fault tests after 0.5.0.

**Symptom.** The [fix for a store that never loads](../bootstrap-permission.md) had removed the whole wait, so the 404 returned.

**Cause.** Both versions treated all loading stores alike, although a store shows before its open whether it has jobs.

**Fix.** A node whose `jobs.db-meta` names a record, or whose `jobs.db` exceeds 256 KiB, answers a replica query with `has_unloaded_jobs`. While no source has
a job, it is not absent until 10 s after its last such answer. A store without jobs delays nobody, however long it hangs.

**Rejected.** Waiting while the load advances: a stall of a restored store would give 404, and 503 is the right answer then.

**Cost.** Nodes without jobs wait for a hung store that has some, until it is stopped or named in `cluster recover`. They do not wait if that node crashes and the
coordinator changes too, or if the disk hangs before those two reads.

**Tests.** `RESTORED_STORE` in `spec/catch_up.pml`; `CatchUpTest.*GetTheJobsOfARestoredStoreOnceItHasLoaded`, which require the wait again, and
`NewClusterStartsBesideAStoreThatNeverLoads`; `RestoredStoreTest` of `tests/cli/slow_store_test.py`. Seed 3377 passes.
