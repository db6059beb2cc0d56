# Operator's commands that an interruption or an old node blocked

**Found by** a model that tested the operator's tools: the first row on real processes, the others by reading. The second and third were reproduced with a SIGKILL at each rename in turn.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| After 0.5.0's `resize` was killed before it wrote `cluster.toml`, `restart` and `resize` each demanded the other. | `restart` refused a file one epoch behind. | It accepts that for an upgrade, as `up` does. | `test_restart_upgrades_the_nodes_of_a_resize_that_has_not_reached_the_file` |
| A killed first `up` or `init` could not be repeated, or its cluster waited for `bootstrap`. | Its `secret` looked like an operator's, and `launch.json` followed `cluster.toml`. | `cluster.toml.staged` is written first and renamed last, under the directory's lock. | `test_up_that_has_written_only_some_files_can_be_repeated` |
| After a killed `rotate certificate`, its repetition refused the new key beside the old certificate. | That looked like an operator's key. | The new certificate is staged before the key, and identifies it. No node can start from those files until the repetition. | `test_rotation_that_has_replaced_only_the_key_can_be_repeated` |
| A host's power failure could empty the copied files, or undo a rotation or an epoch marker. Only the missing calls were observed. | The ssh launcher synced nothing. | It syncs the files before their renames, and the directories after them. | `test_copy_syncs_each_file_before_its_rename_and_the_directory_after_it` |
| `delete` exited with 2 if it first reached a node of 0.4.1. | "no route" was final. | It counts once most nodes say so, like a refused token. | `test_node_of_an_earlier_release_that_lacks_the_route_is_skipped` |
| The Kubernetes guide had no way to rotate the secret. | Its loop waits for a pod that cannot join the others. | The guide deletes all pods at once. | `install_kubernetes` |

**Cost.** Each copy to a host waits for a sync of the program.
