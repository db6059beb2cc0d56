# A resize got stuck, or guessed at nodes that it had not added

**Found by** models that tested the resizes of 0.5.0.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| Restarted nodes waited 90 s, until `cluster resize` gave up on them. | `neroli node` took the directory's lock at every start, and the resize held it. | It takes the lock only to record another `data_dir`. | `test_node_starts_while_a_command_holds_the_directory` |
| After an edit of a joining node's `machine`, each repetition failed with "node ID has been used". | The cluster compared all fields, to keep two commands from giving one ID to two nodes. | It compares the addresses, and the command sends those that the cluster has. | `test_edited_new_nodes_finish_their_resize` |
| After the loss of every store during a resize, no node became ready. | Only a stable configuration could bootstrap. | `cluster bootstrap` works in any phase. | `test_cluster_starts_empty_after_the_loss_of_all_stores_during_a_resize` |
| In a copy from before a resize, the advised repetition guessed the added nodes' `data_dir`, so that `up` started them empty. It also signed a second certificate for them. | The cluster's configuration has neither. | The command refuses unknown nodes, unless they join in the epoch after the file's, as after its own interruption. | `test_directory_from_before_a_resize_changes_nothing` |

**Cost.** An outdated directory needs a copy of the new files.

**What remains.** Two directories that both run one unfinished resize can still choose different directories and certificates for its joining nodes.
