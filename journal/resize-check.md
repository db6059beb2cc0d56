# An independent check of `cluster resize`

A model that wrote none of [the feature](resizing.md) read it against `spec/resize.pml`, and aimed faults at it.

## Promises and results

All runs were on 3 to 12 cores of a machine with a load average of about 70 to 150 on 32.

| promise | check | result |
| --- | --- | --- |
| The guarantees hold while a minority of both sets is faulty. | 12 runs of real nodes in network namespaces, each with its own files and `--no-launch`: 32 resizes among 1 to 7 nodes, with 64 kills, pauses, partitions, wipes, old disks or restarts of all nodes, aimed at the phases. The history checker read 16,237 requests. | No violation. In two runs, it counted the harness's own probes of removed nodes as failed final reads. |
| The same, in the simulator | 1,500 seeds of `ResizeFaultTest`, and 80 from 26 to 37 nodes, where gathers have relays | No violation |
| Searches, packs and workers continue. | A search of 2 billion positions, two workers and a pack per change, through 3, 7, 3, three new nodes, 1, 4, two new nodes and 5 | Exact. No recovery without faults; 3.3% repeated with a kill in each change. |
| A repetition finishes a change. | The command killed; two commands on one directory and on two; a reboot of all hosts without two nodes in each phase, then `cluster recover` | Finished, or exit status 3 with the next step |
| A node can miss resizes. | Down through two, which replaced all its peers; started with its first file | Caught up |
| No request waits over 2 s. | `resize_scale.py 9 64 9`, three runs; a job from its first request to its result | At most 1.68, 1.28 and 0.83 s |
| The procedures of 0.4.1 work. | Upgraded and resized; then a replaced disk, an edited address, a restored directory, `has_started`, an import | They work. A client of 0.4.1 rejects a file that has `may_bootstrap`. |
| Removed nodes form no second cluster. | Below | **Broken** with `--no-launch` |

## A second cluster, by following the manual

Under systemd, the nodes keep the file of `cluster init`. The manual says to delete a removed node's data directory, and that deletes
its marker too. At the next start, three removed nodes were healthy as a second cluster: with empty disks, and also beside one old disk.

Such nodes have the same input as a first start or a restore, so some state outside the data directory must differ.

| option | outcome |
| --- | --- |
| The node edits its `cluster.toml`, or leaves a marker beside its data directory. | The unit's `ProtectSystem=strict` forbids both, and a Kubernetes secret is read-only. |
| The nodes refuse a start with a majority of empty stores. | It breaks the documented restore from one directory. |
| A majority of the old nodes must have the file of `joining`. | It forbids a bootstrap, but that phase has the old quorum, so one old disk still restores the old cluster. |
| A majority must have the file of `joint`. | Chosen. Every old majority then has a node that demands the new nodes too. It costs one more run of the command with `--no-launch`. |

The command checks this in the joint phase, because only until then is an old majority known to run. A node reads its file at the
request, so no reload is needed.

`ResizeFaultTest` had protected the disks of removed nodes, and of a former sole node. With the joint file, its budget is that of the
guarantees. Without the file, one of 200 seeds (131) then loses a job.

A copy of the first file that is put back defeats any file. For that case, a node that stops after a resize leaves a note in the kernel
keyring, which forbids a bootstrap in epoch 0 until the host reboots. It does not forbid a start, because a deliberate restore must
work. What remains is an earlier file together with a store from before the resize, which is a restore, or with a rebooted host.
[Epoch markers](epoch-markers.md) later closed both.

## Changed tests

No existing model or fault test lost strictness through resizing. Deletion exempts only jobs whose deletion was requested, with one
exception: the history checker accepted any 410 from an isolated node, also for a deletion that only that node had received. The
deletion must now precede the isolation.
