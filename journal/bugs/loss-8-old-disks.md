# Old disks answered 404

**Found by** a model that tested 0.4.0.

**Symptom.** All three nodes stopped. One returned with an earlier copy of its data directory, together with a node that had missed a job. Both became healthy and answered 404 until the third node returned. So did two old disks.

**Cause.** An old store still had its mark, so it counted toward the half of the stores that may start without the others.

**Fix.** `jobs.db-meta` binds a store to the inode and birth time of its database and to the status change time of a file that is never written, and names the last record written. A store that was restored by copying files, also in place, or whose database or log alone went back, loses its mark. So does one of which another node knows a later boot: in a start without a minority, a process compares its boot record with a majority before it raises it. A process that is outranked before its first catch-up no longer reports a second process.

**Rejected.** Comparing the time of `jobs.db-meta` with a time inside it. A power loss can keep one without the other, and would unmark every store. Comparing boot records at every start: the further survey delayed ordinary restarts, whose catch-up does not depend on the mark. A start that loses its ready sources in its first survey therefore skips the comparison, which the model does not show.

**What remains.** A rollback of a whole volume to a time after the node's last start leaves a store that the node really had. `spec/catch_up.pml` shows that no rule can help: with `OMIT_COPY_DETECTION`, `CHECK_DISTINGUISHABLE` finds a reported job while a majority has exactly the stores of the initial state. From that state, the majority must become ready without the others, and `OMIT_MARKED_QUORUM` shows that a rule which waits breaks that promise. That counterexample has one rolled-back node beside one that missed the job (`known_bug_rolled_back_volume`); a rolled-back majority (`known_bug_rolled_back_majority`) has the same stores. Only state outside the volume could tell them apart. The job is not lost: it returns with its holder.

**Cost.** After half or more of the data directories were copied, or changed by `chown -R`, the first start needs all nodes. A start without a minority takes one more survey.

**Tests.** `SqliteRecordStoreTest.CopyKeepsItsRecordsAndLosesItsReplicaState`; `test_restored_copy_does_not_count_toward_a_majority` in `tests/cli/store_damage_test.py`; `CatchUpTest.OldStoreLosesItsMarkIfAnotherNodeKnowsALaterBootOfIt`; `COPIED_DISKS` and `OUTRANKED_DISKS` in the model.

## A comparison at every start

**Found by** a model that tested the comparison of boot records before its release.

**Symptom.** With all nodes live and the disk of the job's holder hung, a node on a volume from before its last start answered 404 for the job.

**Cause.** A process that saw all nodes or a ready quorum skipped the comparison. Its new boot record, from the wall clock, outranked the later one that would have unmarked it, and it then finished from marked stores.

**Fix.** Every process with a marked store compares first, which reverses the rejection above. `OMIT_COMPARISON_WITH_ALL_NODES` and `OMIT_COMPARISON_WITH_READY_NODES` show that each exception loses a job in the model. The changed timing made `MembershipSizeTest` lose a restarted node's first survey reply on a connection to its previous process, which stalled it for 6 s; beside a ready quorum, the first request now times out after 2 s.

**Cost.** One more survey per restart: a few milliseconds in a full mesh, and up to 0.5 ms per node in a larger cluster.

**Tests.** `CatchUpTest.OldStoreLosesItsMarkBesideALiveNodeWhoseStoreHangs` and `OldStoreLosesItsMarkInAnInterruptedRestart`.

## A database that is restored alone

**Found by** a model that tested the detection of copies before its release.

**Symptom.** A node whose directory held only a saved `jobs.db` kept its mark, and answered 404 beside a node that had missed the jobs.

**Cause.** Any store without `jobs.db-meta` was taken for one of an earlier release.

**Fix.** The file is written before the migration commits, so a store of version 3 without it is a copy.

**Cost.** A damaged `jobs.db-meta` unmarks its store.

**Test.** `SqliteRecordStoreTest.DatabaseWithoutItsMetadataLosesItsReplicaState`.

## A copy from before the upgrade

**Found by** the same model.

**Symptom.** A node on a restored store of format version 2 answered 404 beside a node that had missed the job.

**Cause.** The earlier formats do not record their file's identity, so the migration took every such store for the node's own.

**Fix.** A copy is created after every job in it was submitted. The migration therefore writes `jobs.db-meta` only if the database's birth time precedes its latest job, and any other store loses its mark like a copy of version 3.

**Cost.** The first start after the upgrade needs all nodes if half or more of the stores were copied, have no job, or were created after their latest job, as by an import.

**What remains.** The comparison needs birth times, and a clock of the accepting node that is not ahead by more than the time from the job to the copy.

**Tests.** `SqliteRecordStoreTest.StoreOfFormatVersion2ThatIsNewerThanItsJobsLosesItsReplicaState`; `test_copy_from_before_the_upgrade_does_not_count_toward_a_majority` in `tests/cli/store_damage_test.py`.
The fixtures of `tests/cli/upgrade_test.py` are copies, so its start without a minority now preloads a library that reports earlier birth times.

## A copy that overwrites the database

**Found by** a model that tested the previous fix.

**Symptom.** After the upgrade, a copy from 0.4.0 was written over `jobs.db`, and the newer files were deleted. A complete job got 404.

**Cause.** The overwritten file keeps its birth time, which precedes the copy's latest job.

**Fix.** The migration sets an extended attribute, which stays with the inode like the birth time. A store of an earlier format that has it is a copy. The attribute follows the migration's commit, so an interrupted migration keeps its mark.

That was incomplete, as another model found: `cp -a` over the directory left a `jobs.db-meta` without a last record and a `jobs.db-origin`, which still vouched for the file. The migration of a copy now clears the replica state in its own transaction.

**Cost.** After a return to 0.4.0 by such a restore, the store counts as a copy at the next upgrade.

**What remains.** A copy that overwrites the file before its migration. Take two histories: in one, node 1 stops at time T and misses a job; in the other, it stores the job, and then gets its contents of time T back. Both leave the same bytes, inode and birth time, because the earlier releases record nothing else. Only the modification and status change times differ, and an honest checkpoint, `touch` or `chown` gives those too. The first history must start without the absent minority, so the second does. A file system without extended attributes, or a restore that removes them, has the same effect after the migration.

**Tests.** `SqliteRecordStoreTest.StoreOfFormatVersion2InAMigratedFileLosesItsReplicaState` and `CopyOfFormatVersion2LosesItsReplicaStateBesideValidMetadata`; `known_bug_copy_before_upgrade` for what remains.
