# A revocation could not be repeated, and root's files locked the nodes out

**Found by** a model that tested the operator's tools of 0.5.0.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| After an interrupted `revoke-token`, the token still worked, and a repetition said that it did not exist. | The command writes the file first, and refused a name that was only listed as revoked. | It commits and reloads that name's revocations again. | `test_repetition_finishes_a_revocation_that_reached_only_the_file` |
| After `sudo neroli cluster add-token` in the nodes' own directory, no node started. | Files of mode 0600 were replaced as root. | A file keeps its owner, and a new one gets that of `cluster.toml`. | `test_files_keep_their_owner_under_root` |
| `cluster up --hosts FILE` refused the list that `resize` had just applied. | It compared the hosts in the order of their IDs. | It ignores the order. | `test_moves_to_other_hosts_after_a_failed_attempt` |

**Cost.** None.
