# ANS-11: an edited backup gave new jobs a false result

**Found by** a model that tested 0.4.0, from a limit that the docs named.

**Symptom.** After the import of a record with false counts, a false "unsolvable" or a longer solution, new jobs reused it. Imported into the cluster that had the true result, it turned that job into `failed`.

**Cause.** Reuse did not ask where a result came from, and an import merged records as if a driver had written them.

**Fix.** Only a driver of this cluster marks a record reusable; export and import clear the mark. An import reads its jobs from a majority first, changes nothing in a complete job, and refuses another result or one that contradicts a `proven_solution`.

A tester, also a model, then broke the first fix by importing while a client repeated the same keys. An import now claims its new jobs like a submission, and leaves an unfinished job of another submission to its search. It refuses the backup's result for such a job, because another tester found that `import` counted the discarded result as restored.

A false record of the very submission that an earlier import left unfinished could still quarantine that job, if its search ended in the same few milliseconds. A searched result now [outranks](upgrade-quarantines-job.md) an imported one. The import checks the committed record again, and refuses its own if it has lost.

A reviewing model noted that a reader could still see the false result, and then the searched one. An import now refuses a result for every unfinished job, whichever submission it is from (`FalseResultThatIsImportedAsTheSearchEndsIsNeverShown`). A repeated import is unaffected, because a backup has each job in one state.

**Cost.** After an upgrade or a restore, the first job of each puzzle searches again. An import takes four more rounds. The import of a newer backup after an older one names each job that is still being searched again, and exits with 1. The job takes its result once it is cancelled and the import is repeated.

**Tests.** `ResultReuseTest` and `cli_backup`. Two tests asserted the old behavior: `solution_test.py` now expects reuse before the export and a search after the import, and the simulator writes its conflicting results below the import.

## An import into a cancelled job

**Found by** a model that reviewed the fixes above.

**Symptom.** A cancelled or failed job showed a false imported result, and later the result of a driver that had been cut off or down.

**Cause.** The import's read of a majority cannot see a result that only a minority holds, or that a driver still has to write.

**Fix.** Before such a job takes a result or a solution, every node confirms that it has stored the job's end, and neither holds nor still writes one (`Scheduler::accepts_import`).

**Rejected.** An imported result that outranks the searched one: a search that commits between the import's read and its write then changes from true to false. No import into an existing job: a result that took days could be restored only into a new cluster.

**Cost.** One more round. While a node is down, `import` names each such job, restores the others and exits with 1. A node that is lost for good must first be replaced by an empty one.

**Tests.** `ResultThatIsImportedIntoACancelledJobNeverChanges`, `ImportIntoACancelledJobSucceedsOnlyIfNoSearchedResultFollows` and `SolutionThatIsImportedIntoACancelledJobNeverChanges` in `ResultReuseTest`. The setups of two tests imported into a cancelled job beside a partition, and now write their records directly.
