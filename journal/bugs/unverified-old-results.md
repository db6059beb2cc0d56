# Results that this cluster has not proven

**Found by** a model that listed the documented limits of 0.5.0.

## Results of 0.4.0 had no mark

**Symptom.** A search of 0.4.0 could [mix two attempts](ans-1-mixed-attempts.md) in a recovery. Such a job stayed `complete` like any other, and only the changelog said which to distrust.

**Fix.** A job has `result_warning` if its statistics have a recovery, and its record shows no search by 0.4.1 or later. Copies have their source's statistics, so they get it too. `jobs`, `status` and `result`
print it, and it survives a backup. A restored result of 0.4.1 with a recovery gets it needlessly, because that release's export keeps nothing that tells it from 0.4.0.

**Why the result is not corrected.** Only a new search can tell a wrong count from a right one (see below). Repeating such searches at the upgrade could occupy the cluster for days, and a result would then change or vanish,
which clients are promised never to see. Most of them are right. The other wrong results of 0.4.0 solved a misread file, which the record does not have.

**Test.** `JobJsonTest.WarnsOfAResultThatRelease040MayHaveRecovered`.

## A backup's counts, optimum and `proven_solution`: no fix

An import verifies each record's checksum, replays every solution, and checks the counts against each other and against any result that the cluster has. Accidental damage is therefore refused. What passes is a
consistent false record with a recomputed checksum, which only an admin can import. It is never reused, and replaces no searched result.

| way to detect it | why it fails |
| --- | --- |
| A short proof in the backup | Solving sliding-block puzzles and parking lots is PSPACE-complete, so "unsolvable" and "no shorter solution" have no short certificate unless NP equals PSPACE. The layers of the search are a certificate, of the size of the search. Existing backups have none. |
| A signature | A backup exists for the loss of everything else, so a new cluster has no key of the old one; a key inside the backup protects nothing. Existing backups are unsigned, and must still import. |
| Searching again | It takes as long as all the searches that the backup was made to save. The result could not be shown meanwhile, or would change. |
| Searching only the small ones again | The large results, which matter, stay as they are, and restoring a pack would take as long as solving it. |

None was built. A user who distrusts a result submits its puzzle with a new key, which always searches.
