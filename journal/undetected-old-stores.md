# Which old stores can be detected?

Release 0.5.0 documented five ways in which an old or partial store served. Three are now detected: such a store is not
[established](bootstrap-permission.md), so a minority of them catches up, and a majority waits for the operator. The rest cannot be.

## Detected

| case | evidence | cost | test |
| --- | --- | --- | --- |
| `jobs.db` was moved without its log after a crash. | There is no log, and the store lacks the last record that `jobs.db-meta` names, or that file is absent too. | A closed database that is copied alone looks the same, unless a note matches it. A majority of those needs `cluster recover`. | `test_databases_without_their_logs_do_not_serve` |
| The nodes ran on copies of their stores, and return to the originals on the same hosts. | The note now has its directory's path. It differs from this store, and that directory still has one. | None for a copy or move of a whole store, which matches the note. | `test_abandoned_stores_do_not_serve_in_place_of_their_newer_copies` |
| `tar` restores a store under a running node. | A process whose store is not established does not take that flag from files that appear. If the copy continues in a file that a salvage has set aside, the scrub sees it, and salvages that file too. | Such a restore ends with `cluster recover`. | `CatchUpTest.StoresThatAreRestoredUnderRunningNodesWaitForTheOperator`, `SqliteRecordStoreTest.SalvagesTheRestOfARestoreThatContinuesInASetAsideFile` |

The note names no path above 128 bytes, because of the keyring's quota. It is taken for another cluster's if both the secret and the node's address have changed:
clusters without a nonce share one ID. At first the secret alone decided, and a rotation hid the newer store.

Eight slow restores by `tar`, with shuffled files, lost no job even before that change: leases already cover a local disk. The change is for
network file systems, and for a copy that begins during a salvage's renames. A node that *starts* during a stalled copy without leases
can still take the partial store for a damaged one, and serves beside a majority of such stores until the copy continues.

Two options for the log were rejected. A checkpoint per transaction keeps the database whole, but doubles the syncs of every submission. A flag in the database
for "not closed" is exact, but costs two syncs at each start and stop, and a write that can fail on a full disk.

## Not detectable

Each argument gives two runs of three nodes that nodes 1 and 2 cannot tell apart. In one they must answer, and in the other they must not.

- **A host that is rolled back with its memory.** Node 2 is cut off, nodes 0 and 1 accept a job, node 0 dies, and node 1 returns to a snapshot from before the job. Nodes 1 and 2 then
  have the bytes, connections and clocks of a run in which node 1 was only paused and no job was submitted, where a connected majority must answer. Only a
  counter outside the snapshot, such as a hypervisor's generation ID, differs, and no interface for it is generally available to a process.
- **Stores that were left on earlier hosts.** Nodes 1 and 2 move, accept a job, and start again on their earlier hosts, whose notes still match. Without node 0, that equals a
  restart of two processes beside a dead node. An expiry of the notes would only shorten the window, and would end that restart too. Any node that
  has seen the later boot records voids those notes. If all nodes return after a reboot, or the newer stores are deleted, that is the documented restore.
- **`cluster recover` beside an old disk.** The job or the tombstone is only on the nodes that the operator has declared lost, so no rule can keep it. After a
  reboot, nothing shows that the disk is old either. The command says so, and a named node that returns is merged, with its deletions.
