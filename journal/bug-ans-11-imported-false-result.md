# ANS-11: an edited backup gave new jobs a false result

**Found by** a model that tested 0.4.0, from a limit that the docs named.

**Symptom.** After the import of a record with false counts, a false "unsolvable" or a longer solution, new jobs reused it. Imported into the cluster that had the true result, it turned that job into `failed`.

**Cause.** Reuse did not ask where a result came from, and an import merged records as if a driver had written them.

**Fix.** Only a driver of this cluster marks a record reusable; export and import clear the mark. An import reads its jobs from a majority first, changes nothing in a complete job, and refuses another result or one that contradicts a `proven_solution`.

A tester, also a model, then broke the first fix by importing while a client repeated the same keys. An import now claims its new jobs like a submission, and leaves an unfinished job of another submission to its search. It refuses the backup's result for such a job, because another tester found that `import` counted the discarded result as restored.

A false record of the very submission that an earlier import left unfinished could still quarantine that job, if its search ended in the same few milliseconds. A searched result now [outranks](bug-upgrade-quarantines-job.md) an imported one. The import checks the committed record again, and refuses its own if it has lost.

A reviewing model noted that a reader could still see the false result, and then the searched one. An import now refuses a result for every unfinished job, whichever submission it is from (`FalseResultThatIsImportedAsTheSearchEndsIsNeverShown`). A repeated import is unaffected, because a backup has each job in one state.

**Still open.** A cancelled or failed job takes an imported result. If that is false, and a driver that is cut off or down has finished the search, the searched result later replaces it (`ResultThatIsImportedIntoACancelledJobNeverChanges`, an expected failure). These fixes were rejected:

| fix | objection |
| --- | --- |
| The imported result outranks the searched one. | A search that commits between the import's read and its write then changes from true to false. |
| No existing job takes an imported result. | A job is never deleted, so after an older backup, a result that took days could be restored only into a new cluster. |
| The import asks all nodes. | It fails once a node is lost for good. |

**Cost.** After an upgrade or a restore, the first job of each puzzle searches again. An import takes four more rounds. The import of a newer backup after an older one names each job that is still being searched again, and exits with 1. The job takes its result once it is cancelled and the import is repeated.

**Tests.** `ResultReuseTest` and `cli_backup`. Two tests asserted the old behavior: `solution_test.py` now expects reuse before the export and a search after the import, and the simulator writes its conflicting results below the import.
