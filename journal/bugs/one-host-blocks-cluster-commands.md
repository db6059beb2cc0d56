# One faulty host blocked `cluster` commands

**Found by** testing models.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Beside a node that had missed the upgrade, no token could be revoked, and `restart --id` refused that node. | Any node with another wire protocol ended these commands. | They proceed if a majority runs the program's protocol. |
| With one of five hosts lost, `restart` left the later nodes as they were. | It returned after any failed batch. | It continues if the batch had an unreachable node, and its other nodes run again. |
| A damaged `launch.json` on a host kept its nodes from stopping and reloading. | Every command read the file. | `down` and `reload` do not read it with `--this-host`. |
| A host's hung disk held `rotate token`, and through its lock `revoke-token`, for 30 minutes. | The first write was part of the copy, whose timeout allows for a slow link. | A write with a timeout of 30 s precedes the copy. A disk that hangs only after it still costs the longer one. |

**Unchanged.** `up` still refuses beside a node of another protocol, which could never become healthy. Its error names `restart --id`.

**Cost.** One more probe per batch of a restart, and one more ssh connection per copy.

**Tests.** `cli_launch`: `test_old_node_beside_an_upgraded_majority_blocks_no_revocation` and `test_restart_continues_only_after_a_node_that_was_already_down`; `cli_ssh`: `test_damaged_settings_of_a_host_block_no_command` and `test_host_whose_writes_hang_fails_before_the_copy`.
