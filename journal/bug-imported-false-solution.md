# A running job showed an imported solution as proven

**Found by** a model that read the code, and reproduced on three processes.

**Symptom.** An edited backup had a solution record of 104 moves for a running Fifteen Puzzle, which needs at most 80. `import` exited with 0, and the job showed it as its `proven_solution`. No later job reused it, because an import clears `is_reusable`.

**Cause.** A solution record has an ID of its own, so the import added it without reading its job.

**Fix.** The import reads the job, and refuses a new solution record if that job is unfinished or has another puzzle. A failed or cancelled job takes it after the [check of all nodes](bug-ans-11-imported-false-result.md#an-import-into-a-cancelled-job). `neroli import` sends the solution records first, so a job that the same backup adds keeps its solution.

**Cost.** `import` reads a backup with solution records once more. A client of `/v1/records` must send a solution record before or with its unfinished job.

**What remains.** A job that is added or submitted after its solution record shows that solution, which is replayed but not searched again, until its own search has one. Hiding it would withhold the solutions of every correct backup.

**Tests.** `ResultReuseTest.ImportRefusesASolutionOfAnUnfinishedJobOrOfAnotherPuzzle`; `test_import_adds_a_solution_only_with_its_unfinished_job` in `tests/cli/solution_test.py`.
