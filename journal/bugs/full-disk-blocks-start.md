# After a reboot, one full disk kept the cluster at 503, and nothing named it

**Found by** a model that tested the operator's procedures of 0.5.0.

**Symptom.** All three nodes ran after a power loss, one with a full disk. Every request got 503, no message named that node, and
`cluster recover --without 2` refused it as running.

**Cause.** A start without notes needs every node to sync the boot records. Only dead nodes were reported as awaited.

**Fix.** The 503 and `cluster status` also name the nodes that the last replica query lacked, and `cluster recover` accepts those.

**What remains.** The cluster still waits for that command, as it does beside a dead node. Counting a store that is only readable would
end that, but it needs a new rule for fencing, which was not modeled.

**Test.** `CatchUpTest.NodesNameALiveNodeWhoseStoreFailsWrites`.
