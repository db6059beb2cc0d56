# A second cluster from a restored `cluster.toml`

## Problem

[The check of resizing](resize-check.md) left one case. An earlier `cluster.toml` is put back on the old nodes, as a configuration
management tool would do, and they reach no node that knows of the resize. With one store from before the resize, or with an empty
majority on rebooted hosts, they served as a second cluster. The simulator shows it with 0 to 3 of 3 stores wiped.

## No founding step keeps the documented starts

The plan was a token that `cluster init` creates, that an empty store needs, and that the first start consumes. Release 0.4.1 documents
`cluster init`, a copy of the directory to each host, and one service per host, with no command afterwards. The unit has
`ProtectSystem=strict`, and a Kubernetes secret is read-only, so the first start can write only to its data directory. A wipe undoes
that. The wiped node then has exactly the input of a first start.

| option | outcome |
| --- | --- |
| A token file that the node deletes | It stays in every read-only copy, and returns with a restored directory. It does nothing against an old store. |
| A command that founds the running nodes | It would close the empty case, but every script that starts services or pods would wait forever. |
| A token that expires | A cluster that is started a month after its `init` would not start, and safety would rest on clocks. |
| An empty file, whose name has the joint epoch, beside `cluster.toml` | Chosen. Only a resized cluster has one, so no start of 0.4.1 changes. |

## The marker

Putting files back replaces files, but deletes none. The epoch is therefore in the name, and the highest one counts. The name also has the
cluster's ID, because `/etc/neroli` can be reused. The command already waited for the joint file on a majority of the old nodes, and now
waits for both files.

A node with a marker and an earlier file still starts, because its store or a peer can teach it the epoch. Until then it neither
bootstraps nor finishes a catch-up. One comparison closes both cases. A marker with a lost newest file and lost stores needs the operator,
and the log says what to remove.

`spec/epoch_marker.pml` has 190,744 states for three old nodes, and a counterexample for each of five omitted rules. One is easy to miss: a
process reads the markers only at its start, so it may confirm them only once it knows the joint epoch.

## What remains

- If a majority of the old hosts is without a marker again, and has an earlier `cluster.toml`, nothing on them differs from a restore or a first
  start. Replacing a Kubernetes secret by its earlier version does that. The keyring's note still stops empty nodes until a reboot.
- `cluster up` in a directory whose copy has run the nodes elsewhere (`known_bug_up_after_copied_config`) is unchanged, for the same reason: the
  original directory is byte for byte that of a cluster that has not run since. The keyring could reveal the other store, but only to the
  same user on the same host until a reboot, and it would refuse `up` after a test of a second process. It was not built.
