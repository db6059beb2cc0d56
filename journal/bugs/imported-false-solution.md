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
