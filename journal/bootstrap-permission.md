# When may empty stores serve?

## Problem

In 0.5.0, an empty majority started a cluster unless `cluster.toml` forbade it, and all nodes together became ready whatever
their stores held. The launcher tried to guess whether that was intended, from `has_started`, file names, a marker of 0.4.1 and
unreadable directories. The coordinator added two timeouts for a restored node that might still load. Testers passed each guess:
a changed address, a copied file, a service, an earlier secret. One of the timeouts kept a new cluster at 503 beside a hung store.

## The rule

- **A store is established from its first mark.** All nodes together are ready only if the established stores intersect every
  majority. That is ⌈N/2⌉, so two nodes still survive the loss of one disk. The flag is in the store, because an empty store merges
  the others' records in its first attempt, and would then look like any other.
- **A bootstrap needs a permission,** which a node ends before it stores its first record. A confirmed job is on a majority, all of
  which have ended it, so the others can establish fewer than ⌈N/2⌉ stores. Read-only files cannot record that end, so they give no
  permission, and the operator runs `cluster bootstrap` once.

`ANY_WIPES` in `spec/catch_up.pml` wipes any nodes at any time; without either rule, a node becomes ready without the job.

## Options

| option | why not |
| --- | --- |
| Every first start needs `cluster bootstrap`. | It is the only rule without an exception, but it breaks `cluster init` followed by `neroli node`, which every harness uses. |
| A first start needs all nodes, and no command. | Three pods with lost volumes would still serve an empty cluster. |
| The permission expires an hour after `cluster init`. | It depends on clocks, and fails in that hour. |
| The permission is a file that the first node deletes. | Copying the new cluster's files over the directory would restore it. A marker outlasts that. |
| The node writes `may_bootstrap = false`. | It needs the directory's lock, and duplicates the key of an operator who follows the manual of 0.5.0. |
| The permission ends when a node is ready. | It needs a sync on the event thread, and a cluster without jobs has nothing to lose. |

What remains is a writable copy of the new cluster's files, on hosts that have neither a store nor a note. Nothing distinguishes that from a first start.

## What it replaced

`must_wait_for_live_nodes` with its two timeouts, the rule for `*.corrupt` files at a start of all nodes, the note of a resize, the order
in which `up` started nodes, and the launcher's "possible" stores. `up` still refuses a second store that it can prove, because that one can be newer
than a store that is not empty. A directory of an earlier release counts as used.

## Cost

The first start under systemd or Kubernetes takes one more command, and so does the loss of most stores. The first job of a process syncs
one directory. A new cluster without a minority is ready after 3 s instead of 9 s.

The [wait for a node that loads a restored store](bugs/founding-beside-a-loading-store.md) is gone, with `RESTORED_STORE` and four tests. Empty nodes without a permission
still answer 503. Those with one, and marked nodes without jobs, answer 404 until the load ends; the jobs of both sides are then merged. `CatchUpTest.*RestoredStore*` tests the three cases.

A wrong guess in the model: with the permission, omitting the boot records or the bootstrap's majority had no counterexample. Both rules still
protect a replaced host that gets the new cluster's files, so `WIPES` now restores the permission.

The first version could also stall a first start: seed 2380 wiped a marked node after the first boot record, so the others were neither empty nor
established. The model had missed it, because its liveness property had been weakened along with the rule. Now only a cluster
with a job may wait, and a node with a permission becomes marked once it has merged all nodes and found no job. Counting such a node in any case would also
cover a job that arrives just after that wipe, but replaced hosts with a new cluster's files would then outvote the last store.
