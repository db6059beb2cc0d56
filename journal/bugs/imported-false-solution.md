# A running job showed an imported solution as proven

**Found by** a model that read the code, and reproduced on three processes.

**Symptom.** An edited backup had a solution record of 104 moves for a running Fifteen Puzzle, which needs at most 80. `import` exited with 0, and the job showed it as its `proven_solution`. No later job reused it, because an import clears `is_reusable`.

**Cause.** A solution record has an ID of its own, so the import added it without reading its job.

**Fix.** The import reads the job, and refuses a new solution record if that job is unfinished or has another puzzle. A failed or cancelled job takes it after the [check of all nodes](ans-11-imported-false-result.md#an-import-into-a-cancelled-job). `neroli import` sends the solution records first, so a job that the same backup adds keeps its solution.

**Cost.** `import` reads a backup with solution records once more. A client of `/v1/records` must send a solution record before or with its unfinished job.

**Tests.** `ResultReuseTest.ImportRefusesASolutionOfAnUnfinishedJobOrOfAnotherPuzzle`; `test_import_adds_a_solution_only_with_its_unfinished_job` in `tests/cli/solution_test.py`.

## A job that is added after its solution record

**Found by** a model that tested the operator's tools.

**Symptom.** An edited backup was imported into an empty cluster. Its running job showed the solution of another puzzle, or a legal one of 37 moves, and later the searched one of 35.

**Fix.** A job shows no solution record with another puzzle (`ResultReuseTest.ImportedJobShowsNoSolutionOfAnotherPuzzle`).

**Still open.** The longer solution (`ResultReuseTest.SolutionOfAnImportedUnfinishedJobNeverChanges`, an expected failure). Only a search distinguishes it from the solution of a correct backup, so any rule shows both or neither. Showing neither would withhold the proven solutions of all restored running jobs, possibly for days.

## Release 0.5.0: only its own proof

**Fix.** An import marks each solution record that it adds, and each job that it adds as failed or cancelled. A marked solution is shown only on a marked job. Any other job has or had a search in this cluster, and shows only what that proves, also after it is cancelled. The hidden record stays in the store and in exports, and a searched one outranks it.

**Rejected.** Hiding the solution of a job that had ended before the backup: no search would ever prove it again, so a restore would lose it, while the same backup's complete jobs show their equally unsearched solutions. Hiding every solution that lacks the searched bit: 0.4.0 wrote its own without it. Deciding by the job's current state: a cancellation would reveal the imported solution, and the driver's last write could then replace it.

**Found on the way.** A node answers a committed complete record without a round. One that had missed the searched solution would have kept answering with the hidden one, so reads of solution records now always take a round. The job's own record needs that round anyway. A quarantined solution record would outrank a searched one, so an import skips it.

**Deleted.** The refusal of a solution for an unfinished job, the check of all nodes for solutions, and the [three passes](import-drops-solution.md) of `neroli import`.

**Remains.** A solution that 0.4.1 has already imported cannot be told from one that 0.4.0 has proven, and stays visible. If it is false and its job is still unfinished at the upgrade, the search replaces it.

**Tests.** In `ResultReuseTest`: `SolutionOfAnImportedUnfinishedJobNeverChanges`, `JobOfThisClusterShowsNoImportedSolution`, `JobThatIsImportedAsEndedKeepsItsSolution`, `ExportHasTheImportedSolutionThatAJobDoesNotShow` and `SolutionThatAnEarlierReleaseHasStoredStaysProven`.
