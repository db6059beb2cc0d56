# `chmod -R` on a running node kept a majority from starting

**Found by** a model that tested the [detection of old disks](loss-8-old-disks.md) before its release.

**Symptom.** After `chmod -R` on one running node's data directory and a later stop of all three nodes, that node and one other answered 503 until the third ran.

**Cause.** The status change time of `jobs.db-origin` was compared only when the store was opened, so the next start took the store for a copy.

**Fix.** Each scrub, and the close, records a new time if the stamps of the database and the log are unchanged. It writes the last record's version from memory, because a restore can already have replaced `jobs.db-meta`. The same change on a stopped node still looks like a restore.

**Cost.** Four system calls per 250 ms.

**Tests.** `SqliteRecordStoreTest.KeepsItsReplicaStateIfPermissionsChangeWhileItIsOpen`; `DirectoryThatIsRestoredWhileOpenLosesItsReplicaState` checks that a restore is still detected.

## The same change on a stopped node

**Cause.** Nothing in a file's status tells `chmod` from `cp -a` over it: both change only the status change time.

**Fix.** The first fix is gone, and the status change time with it. Each transaction replaces `jobs.db-origin` by a new file whose modification time is a checksum of its own inode and birth time. A restore gives the current inode an earlier one's time, and `chmod` changes neither. One rename updates both, so no crash leaves them in disagreement.

**Rejected.** Recording the mode and the owner: a `chown -R` to the same owner changes neither, and one after a restore would hide it. A counter in the file's name: copying or deleting a running node's directory would meet vanished files.

**Cost.** One new inode and a rename per transaction, without a sync. A volume without free inodes fails writes. Without birth times, a reused inode can hide a restore.

**Tests.** `SqliteRecordStoreTest.KeepsItsReplicaStateIfPermissionsOrLinksChangeAfterACrash`; `test_majority_starts_after_a_change_of_permissions` in `tests/cli/store_damage_test.py`.
