# A directory from before a resize omitted the added nodes

**Found by** a model that tested the launcher of 0.5.0.

**Symptom.** `cluster rotate token` from a second operator's copy exited with 0, and the added nodes still accepted the old token. `down`, `restart`,
`up` and the other credential commands had the same gap, and over ssh they replaced the hosts' `cluster.toml` by the old one.

**Cause.** A command took the file's nodes for all nodes, although every reply has the node's epoch and list.

**Fix.** These commands exit with 2, before any change, if a node has a later epoch with a node that the file lacks. If no node is healthy, the epoch markers on
the hosts decide. `up` and `down` with `--id` claim nothing about other nodes, and still run. The credential commands and `up` check again at their end.

At first `up` also refused a file that an interrupted resize had left one epoch behind, while `resize` needed the stopped nodes. It now starts them before it fails.

**Cost.** One more request per node, and one more ssh connection per host while no node is healthy.

**What remains.** A copy of a local cluster's directory cannot learn of a resize while all of the nodes that it lists are stopped.

**Test.** `test_directory_from_before_a_resize_changes_nothing`.
