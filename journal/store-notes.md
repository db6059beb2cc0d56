# A store cannot vouch for itself

## Problem

Release 0.4.1 kept its mark in the store, and tried to recognize copies by inode, birth time, a renewed file and an
extended attribute. A volume that is rolled back as a whole keeps all of those. With three nodes, one rolled back and one
that had missed a job, complete jobs got 404 or ran again. A `cp -a` did the same where files have no birth time.

## The rule

A store counts toward a start without the others only if a note outside its volume matches its content.
`docs/job-records.md` has the rule, and `docs/guarantees.md` its cost.

The note holds the root digest and the digest of the boot records, which the replica has anyway. A write counter was
the alternative, but it needs one more page per transaction, and does not notice a lost row. The note is written twice:
before the sync with the old and the new digests, and after it with only the new ones. With one write, a crash between
sync and note would count as a reboot, and a busy node spends most of its time in that sync.

## Where the note lives

These were compared by their documented behavior. Only the keyring was built.

| place | why not |
| --- | --- |
| `/dev/shm`, System V memory | logind removes both when the user's last session ends, which a crash of a node under ssh causes. Other users can take the name. |
| `/run`, `/run/user/UID` | The first needs root or systemd, and the second ends with the session. |
| A file in `/var/tmp` with the kernel's boot ID | It can be on the restored volume, and the systemd unit makes that directory private to one start. |
| The user's kernel keyring | Chosen. Its costs: Docker's default filter refuses it, kernels before 5.3 drop it with the user's last process, and other programs share its quota of 200 keys. |

A timeout would not bound the use of that quota, and removing the notes of missing directories fails across mount
namespaces. So a new note evicts the least recently used ones, and a running node refreshes its own.

## What the model showed

- Half of an even cluster's stores are too few: with 4 nodes, a stale note and one other marked store miss both nodes
  that know the later process. The marked quorum is now a majority.
- A process without a note raises its store number, which no later boot of the old store can outrank. That voids stale
  notes, and made 0.4.1's extra comparison of boot records unnecessary. For the same reason the note names the data
  directory: a second process on an exact copy must not inherit the mark.
- The relay to absent nodes only served old marked stores, and is gone.
- `cluster recover` must expire. Otherwise a node applies it after the named node has returned and stored new jobs.
- Two wrong guesses, both about stale notes. One that is left during the bootstrap is not always outranked, because
  its successor is marked by the bootstrap itself. Nor is one whose successor became ready by `cluster recover`, until the
  named nodes have caught up again. Each needs a move to another host and a return to the abandoned directory
  without a reboot. Dropping the mark of an empty store would close the first, but then a crash during a first start
  would need all nodes.

## Speed

A write no longer replaces `jobs.db-origin`, and adds two calls of `add_key`. One client submitted `small-parking` with
`force` and `wait` for 4 s to three nodes on four cores of a busy machine. Alternating runs gave 164, 163 and 218 jobs/s
for 0.4.1, and 189, 188 and 267 for the build with this change, which also had the other changes up to then.

## Symbolic links

`jobs.db-location` also led to the log beside a link's previous target. A linked store now runs a checkpoint after each
transaction, so that log never holds the only copy of an acknowledged record. A store of 0.4.1 can still have such a log. Calling that an old disk
was wrong: with the links of all three nodes changed after a crash, 0.4.1 kept all nine jobs of a fixture, and this release
listed none. So a node reads `jobs.db-location` until it has merged that target, and then removes the file. Releases
before 0.4.1 recorded no target.

## Format version 4

Release 0.4.1 takes a claim record for damage, and would salvage the store. The new version makes it refuse the store
instead. That also ends the stale notes of a downgrade.
